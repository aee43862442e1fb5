// Which holders must have noted a deletion or a revocation, so that a recovery meets one of them before it serves
// anyone. No I/O. See journal/generations.md.
#pragma once

#include <span>

namespace dlvr {

// A holder that is neither leaving nor written off.
struct Keeper {
  enum Hours { steady, awake, asleep };  // The last two are of part-time holders.

  int group = 0;
  Hours hours = steady;
  bool has_noted = false;
};

// Most of all will do. Since most may be asleep, so will most of the others, if they include most steady ones, or lie
// in three groups where there are none.
bool is_kept_by_enough(std::span<const Keeper> holders);

}  // namespace dlvr
