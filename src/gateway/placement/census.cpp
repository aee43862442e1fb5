#include "gateway/placement/census.h"

#include <set>

#include "common/protocol/copy.h"

namespace dlvr {

std::map<HolderId, Holding> count_holdings(std::span<const BlockTable> block_tables) {
  std::vector<Holding> by_id(UINT16_MAX + 1);
  for (const BlockTable& block_table : block_tables) {
    const uint64_t bytes = block_bytes(block_table.packed_tree().finest_geometry());
    for (const BlockId block : block_table.saved_blocks()) {
      const Replicas& replicas = block_table.replicas()[block];
      for (const HolderId home : replicas) {
        ++by_id[home].copies;
        by_id[home].bytes += bytes;
      }
    }
  }
  std::map<HolderId, Holding> holdings;
  for (size_t id = 0; id < kNoHolder; ++id) {
    if (by_id[id].copies > 0) holdings[id] = by_id[id];
  }
  return holdings;
}

Shortage count_shortage(std::span<const BlockTable> block_tables, std::vector<Availability> holders) {
  const bool all_is_well =
      std::ranges::none_of(holders, [](const Availability& one) { return one.down || one.part_time; });
  holders.resize(UINT16_MAX + 1);
  holders[kNoHolder] = {.down = true, .part_time = true};
  Shortage shortage;
  for (const BlockTable& block_table : block_tables) {
    if (all_is_well && !block_table.has_vacancies()) continue;
    for (const BlockId block : block_table.saved_blocks()) {
      const Replicas& replicas = block_table.replicas()[block];
      const auto count = [&](bool Availability::* trait) {
        return std::ranges::count_if(replicas, [&](HolderId home) { return holders[home].*trait; });
      };
      const auto missing = count(&Availability::down);
      shortage.blocks_short += missing > 0;
      shortage.blocks_unreadable += missing == kCopies;
      shortage.blocks_short_for_now += missing > 0 && missing < kCopies && missing == count(&Availability::expected);
      shortage.blocks_without_steady_copy += !all_is_well && count(&Availability::part_time) == kCopies;
    }
  }
  return shortage;
}

std::vector<uint64_t> recorded_digests(const BlockTable& block_table, size_t holders) {
  std::vector<uint64_t> by_id(UINT16_MAX + 1);
  for (const BlockId block : block_table.saved_blocks()) {
    const Replicas& replicas = block_table.replicas()[block];
    for (const HolderId home : replicas) by_id[home] += digest_term(block, block_table.fingerprints()[block]);
  }
  return {by_id.begin(), by_id.begin() + static_cast<ptrdiff_t>(holders)};
}

std::vector<BlockId> blocks_lacking(const BlockTable& block_table, HolderId holder, std::span<const BlockKey> listed) {
  const std::set<BlockKey> present(listed.begin(), listed.end());
  std::vector<BlockId> lacking;
  for (const BlockId block : block_table.saved_blocks()) {
    if (is_home(block_table.replicas()[block], holder) && !present.contains(block_table.key_of(block)))
      lacking.push_back(block);
  }
  return lacking;
}

CopyStanding standing_of(const BlockTable* block_table, HolderId holder, const BlockKey& key) {
  if (block_table == nullptr || key.block >= block_table->replicas().size() ||
      !is_saved(block_table->replicas()[key.block])) {
    return CopyStanding::unsaved;
  }
  if (block_table->fingerprints()[key.block] != key.fingerprint) return CopyStanding::other_content;
  return is_home(block_table->replicas()[key.block], holder) ? CopyStanding::recorded : CopyStanding::spare;
}

uint64_t block_bytes(const BlockTree& tree) {
  const Geometry geometry = tree.geometry(tree.finest_tier());
  Index3 inner = geometry.grid().high;
  for (int32_t& at : inner) at = at > 2 ? 1 : 0;
  return stored_bytes(geometry, IndexBox::of(inner));
}

}  // namespace dlvr
