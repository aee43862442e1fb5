#include "keeper/census.h"

#include "store/copy.h"

namespace dlvr {

std::map<HolderId, Holding> count_holdings(std::span<const Ledger> ledgers) {
  std::vector<Holding> by_id(UINT16_MAX + 1);
  for (const Ledger& ledger : ledgers) {
    const uint64_t bytes = block_bytes(ledger.geometry());
    for (const Homes& homes : ledger.homes()) {
      if (!is_saved(homes)) continue;
      for (const HolderId home : homes) {
        ++by_id[home].copies;
        by_id[home].bytes += bytes;
      }
    }
  }
  std::map<HolderId, Holding> holdings;
  for (size_t id = 0; id < by_id.size(); ++id) {
    if (by_id[id].copies > 0) holdings[id] = by_id[id];
  }
  return holdings;
}

uint64_t block_bytes(const Geometry& geometry) {
  Index3 inner = geometry.grid().high;
  for (int32_t& at : inner) at = at > 2 ? 1 : 0;
  return stored_bytes(geometry, IndexBox::of(inner));
}

}  // namespace dlvr
