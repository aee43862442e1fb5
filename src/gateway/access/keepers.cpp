#include "gateway/access/keepers.h"

#include <algorithm>
#include <functional>
#include <set>

#include "image/score/timestep.h"

namespace dlvr {

namespace {

// By how many those that have noted outnumber the others.
int lead_among(std::span<const Keeper> holders, Keeper::Hours up_to) {
  int lead = 0;
  for (const Keeper& holder : holders) {
    if (holder.hours <= up_to) lead += holder.has_noted ? 1 : -1;
  }
  return lead;
}

template <class Test>
size_t count_groups(std::span<const Keeper> holders, Test is_counted) {
  std::set<int> groups;
  for (const Keeper& holder : holders) {
    if (std::invoke(is_counted, holder)) groups.insert(holder.group);
  }
  return groups.size();
}

bool has_steady(std::span<const Keeper> holders) {
  return std::ranges::count(holders, Keeper::steady, &Keeper::hours) > 0;
}

}  // namespace

bool is_kept_by_enough(std::span<const Keeper> holders, size_t least_groups) {
  const size_t groups = count_groups(holders, &Keeper::has_noted);
  if (groups < std::min(least_groups, count_groups(holders, [](const Keeper&) { return true; }))) return false;
  return lead_among(holders, Keeper::asleep) > 0 ||
         (lead_among(holders, Keeper::awake) > 0 &&
          (has_steady(holders) ? lead_among(holders, Keeper::steady) > 0 : groups >= kCopies));
}

bool meets_all_keepers(std::span<const Keeper> holders) {
  return lead_among(holders, Keeper::asleep) >= 0 &&
         (has_steady(holders) ? lead_among(holders, Keeper::steady) >= 0
                              : count_groups(holders, std::not_fn(&Keeper::has_noted)) < kCopies);
}

}  // namespace dlvr
