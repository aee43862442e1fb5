// Which holders must have noted a deletion or a revocation, so that a recovery meets one of them before it serves
// anyone. No I/O. See journal/hidden-deletions.md.
#pragma once

#include <span>

namespace dlvr {

// A holder that is not leaving. A write-off takes none away, since the catalog may forget it.
struct Keeper {
  enum Hours { steady, awake, asleep };  // The last two are of part-time holders.

  int group = 0;
  Hours hours = steady;
  bool has_noted = false;
};

// Most of all will do. Since most may be asleep, so will most of the others, if they include most steady ones, or lie
// in three groups where there are none.
// They must also lie in `least_groups`, if the holders have so many.
bool is_kept_by_enough(std::span<const Keeper> holders, size_t least_groups = 1);

// Whether those with `has_noted` include one of every set that is_kept_by_enough() accepts, whoever was asleep then.
bool meets_all_keepers(std::span<const Keeper> holders);

}  // namespace dlvr
