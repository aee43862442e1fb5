#include "gateway/placement/fills.h"

#include "gateway/placement/census.h"
#include "gateway/placement/placement.h"
#include "gateway/placement/together.h"

namespace dlvr {

std::map<HolderId, Fill> measure_fills(const RepairView& view) {
  // A follower counts where it is going.
  const FamilyTables families(view);
  std::vector<BlockTable> tables = view.block_tables;
  for (BlockTable& table : tables) {
    if (const BlockTable* lead = families.lead_of(table.key()); lead && table.is_complete()) table = *lead;
  }
  std::map<HolderId, Holding> holdings = count_holdings(tables);
  std::vector<Candidate> candidates;
  double total_bytes = 0;
  for (size_t id = 0; id < view.holders.size(); ++id) {
    const HolderView& holder = view.holders[id];
    if (holder.draining || holder.presence == HolderView::gone) continue;
    const auto bytes = static_cast<double>(holdings[id].bytes);
    const double room = bytes + static_cast<double>(holder.room_bytes) + 1;
    candidates.push_back({static_cast<HolderId>(id), holder.group, holder.speed, room, holder.part_time});
    total_bytes += bytes;
  }
  if (total_bytes == 0 || !spans_three_groups(candidates)) return {};
  const std::vector<double> shares = fair_shares(candidates, total_bytes / kCopies);
  std::map<HolderId, Fill> fills;
  for (size_t i = 0; i < shares.size(); ++i) {
    fills[candidates[i].id] = {static_cast<double>(holdings[candidates[i].id].bytes), shares[i]};
  }
  return fills;
}

}  // namespace dlvr
