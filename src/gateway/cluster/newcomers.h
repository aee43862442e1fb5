// A catalog that goes back forgets the holders that joined since, and learns of them only from older ones. So a holder
// is a newcomer, and takes no uploads, until enough of those have noted it. No I/O. See journal/generations.md.
#pragma once

#include <span>

namespace dlvr {

// A holder that is no newcomer, and that a recovery would wait for.
struct OlderHolder {
  int group = 0;
  bool has_noted = false;
};

// Either some in three groups have, and a recovery hears one of them. Or the others lie in under three groups, and can
// save no block without one that has.
bool is_newcomer_known(std::span<const OlderHolder> holders);

}  // namespace dlvr
