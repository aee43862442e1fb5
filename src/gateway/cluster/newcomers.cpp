#include "gateway/cluster/newcomers.h"

#include <set>

#include "image/score/timestep.h"

namespace dlvr {

bool is_newcomer_known(std::span<const OlderHolder> holders) {
  std::set<int> aware, unaware;
  for (const OlderHolder& holder : holders) (holder.has_noted ? aware : unaware).insert(holder.group);
  return aware.size() >= kCopies || unaware.size() < kCopies;
}

}  // namespace dlvr
