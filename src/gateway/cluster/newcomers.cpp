#include "gateway/cluster/newcomers.h"

#include <set>

#include "image/score/timestep.h"

namespace dlvr {

bool is_newcomer_known(std::span<const OlderHolder> holders) {
  std::set<int> groups;
  size_t count = 0;
  for (const OlderHolder& holder : holders) {
    if (!holder.has_noted) continue;
    groups.insert(holder.group);
    ++count;
  }
  return holders.empty() || groups.size() >= kCopies || 2 * count > holders.size();
}

}  // namespace dlvr
