// What the catalog's records add up to for each holder. No I/O.
#pragma once

#include <map>
#include <span>

#include "catalog/records/block_table.h"

namespace dlvr {

struct Holding {
  uint64_t copies = 0;
  uint64_t bytes = 0;  // Counting every block as large as its dataset's largest.
};

std::map<HolderId, Holding> count_holdings(std::span<const BlockTable> block_tables);

struct Shortage {
  uint64_t blocks_short = 0, blocks_unreadable = 0;
  uint64_t blocks_short_for_now = 0, blocks_without_steady_copy = 0;  // See RepairStatus.
};

struct Availability {
  bool down = false, part_time = false;
  bool expected = false;  // It is down, but part-time, and within its grace period.
};

// `holders` is by id.
Shortage count_shortage(std::span<const BlockTable> block_tables, std::vector<Availability> holders);

// The digest that each holder, by id, would report for the timestep if its disk matched the record.
std::vector<uint64_t> recorded_digests(const BlockTable& block_table, size_t holders);

// The blocks that are on record for the holder, but not among `listed`.
std::vector<BlockId> blocks_lacking(const BlockTable& block_table, HolderId holder, std::span<const BlockKey> listed);

// What the record makes of a copy that a holder has.
enum class CopyStanding { recorded, spare, other_content, unsaved };

// `block table` is null if nothing of the timestep is saved.
CopyStanding standing_of(const BlockTable* block_table, HolderId holder, const BlockKey& key);

// The stored size of the largest block.
uint64_t block_bytes(const BlockTree& tree);

}  // namespace dlvr
