#include "placement/census.h"

#include <set>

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

std::map<HolderId, uint64_t> recorded_digests(const Ledger& ledger, std::span<const HolderId> holders) {
  std::vector<uint64_t> by_id(UINT16_MAX + 1);
  for (BlockId block = 0; block < ledger.homes().size(); ++block) {
    const Homes& homes = ledger.homes()[block];
    if (!is_saved(homes)) continue;
    for (const HolderId home : homes) by_id[home] += digest_term(block, ledger.fingerprints()[block]);
  }
  std::map<HolderId, uint64_t> digests;
  for (const HolderId holder : holders) digests[holder] = by_id[holder];
  return digests;
}

std::vector<BlockId> blocks_lacking(const Ledger& ledger, HolderId holder, std::span<const BlockKey> listed) {
  const std::set<BlockKey> present(listed.begin(), listed.end());
  std::vector<BlockId> lacking;
  for (BlockId block = 0; block < ledger.homes().size(); ++block) {
    if (is_home(ledger.homes()[block], holder) && !present.contains(ledger.key_of(block))) lacking.push_back(block);
  }
  return lacking;
}

CopyStanding standing_of(const Ledger* ledger, HolderId holder, const BlockKey& key) {
  if (ledger == nullptr || key.block >= ledger->homes().size() || !is_saved(ledger->homes()[key.block])) {
    return CopyStanding::unsaved;
  }
  if (ledger->fingerprints()[key.block] != key.fingerprint) return CopyStanding::other_content;
  return is_home(ledger->homes()[key.block], holder) ? CopyStanding::recorded : CopyStanding::spare;
}

uint64_t block_bytes(const Geometry& geometry) {
  Index3 inner = geometry.grid().high;
  for (int32_t& at : inner) at = at > 2 ? 1 : 0;
  return stored_bytes(geometry, IndexBox::of(inner));
}

}  // namespace dlvr
