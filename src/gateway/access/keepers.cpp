#include "gateway/access/keepers.h"

#include <algorithm>
#include <set>

#include "image/score/timestep.h"

namespace dlvr {

bool is_kept_by_enough(std::span<const Keeper> holders) {
  const auto have_most_noted = [&](Keeper::Hours up_to) {
    int lead = 0;
    for (const Keeper& holder : holders) {
      if (holder.hours <= up_to) lead += holder.has_noted ? 1 : -1;
    }
    return lead > 0;
  };
  std::set<int> groups;
  for (const Keeper& holder : holders) {
    if (holder.has_noted) groups.insert(holder.group);
  }
  const bool has_steady = std::ranges::count(holders, Keeper::steady, &Keeper::hours) > 0;
  return have_most_noted(Keeper::asleep) ||
         (have_most_noted(Keeper::awake) && (has_steady ? have_most_noted(Keeper::steady) : groups.size() >= kCopies));
}

}  // namespace dlvr
