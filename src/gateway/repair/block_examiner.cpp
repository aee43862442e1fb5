#include "gateway/repair/block_examiner.h"

#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/net/result_by.h"
#include "common/net/time_slice.h"
#include "gateway/cluster/examining.h"
#include "gateway/repair/retry_delays.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookAgain = 2s, kLongestRest = 1h;
constexpr size_t kPagesAtOnce = 4, kMostTimestepsAtOnce = 4;

bool lacks_facts(const BlockTable& table) { return table.lacks_hashes() || !table.unsummed_pages().empty(); }

// Those of the page's blocks that holders can now tell something new of: a hash needs two, and sums need every block.
std::vector<HeldBlock> blocks_to_read(const Roster& roster, const BlockTable& table, uint32_t page, bool needs_sums) {
  std::vector<HeldBlock> blocks;
  const BlockId first = page * kPageBlocks;
  for (BlockId block = first; block < first + page_size(table.block_count(), page); ++block) {
    if (!is_saved(table.replicas()[block])) continue;
    HeldBlock& held = blocks.emplace_back(HeldBlock{table.key_of(block)});
    std::ranges::copy_if(table.replicas()[block], std::back_inserter(held.holders),
                         [&](HolderId holder) { return roster.find(holder) && !roster.find(holder)->has_failed(); });
    if (held.holders.empty()) needs_sums = false;
  }
  std::erase_if(blocks, [&](const HeldBlock& held) {
    return !needs_sums && (held.holders.size() < 2 || table.hash_of(held.key) != kNoVoxelHash);
  });
  return blocks;
}

Async<> examine_page(Context& context, DatasetPtr dataset, const BlockTable& table, uint32_t page, bool needs_sums) {
  const std::vector<HeldBlock> blocks = blocks_to_read(context.roster, table, page, needs_sums);
  const Testimonies heard = co_await examine_blocks(context.roster, table.tree(), blocks, nullptr);
  std::vector<BlockChange> changes;
  SeamSums seams;
  for (const HeldBlock& held : blocks) {
    const std::optional<PackedBlock> packed = heard.verdict(held.key.block);
    if (!packed) continue;
    seams += packed->seams;
    if (packed->hash == kNoVoxelHash) continue;
    changes.push_back(
        {.block = packed->block, .fingerprint = packed->fingerprint, .hash = packed->hash, .adds_hash = true});
  }
  if (needs_sums && seams.blocks == page_size(table.block_count(), page))
    changes.push_back({.block = page * kPageBlocks, .seams = seams, .sums_page = true});
  if (!changes.empty()) co_await context.writer.write(dataset, table.key().timestep, std::move(changes));
}

Async<> examine_timestep(Context& context, DatasetPtr dataset, uint32_t timestep) {
  const BlockTable table = co_await context.block_table(dataset, timestep);
  const std::vector<uint32_t> unsummed = table.unsummed_pages();
  TimeSlice slice;
  const std::function examine = [&](size_t page) -> Async<> {
    co_await examine_page(context, dataset, table, page, std::ranges::binary_search(unsummed, page));
    co_await slice.yield_if_spent();
  };
  co_await for_each_index(page_count(table.block_count()), kPagesAtOnce, examine);
}

}  // namespace

BlockExaminer::BlockExaminer(Context& context) : context_(context) { spawn(context.node.loop(), run()); }

Async<> BlockExaminer::hasten(TimestepKey key, Time deadline) {
  if (under_way_.size() >= kMostTimestepsAtOnce && !under_way_.contains(key)) co_return;
  const std::function work = [this, key](size_t) { return examine(key); };
  co_await result_by(deadline, work);
}

Async<bool> BlockExaminer::examine(TimestepKey key) {
  const DatasetPtr dataset = context_.catalog.directory().find(key.dataset);
  if (!dataset) co_return true;
  const std::function work = [&]() -> Async<> {
    under_way_.insert(key);
    const std::shared_ptr<void> leave(nullptr, [&](void*) { under_way_.erase(key); });
    co_await examine_timestep(context_, dataset, key.timestep);
  };
  try {
    co_await examining_.run_or_join(key, work);
  } catch (const Fault& fault) {
    spdlog::debug("could not examine a timestep: {}", fault.what());
  }
  const BlockTable* table = context_.catalog.replica().find(key);
  if (table && lacks_facts(*table)) co_return false;
  spdlog::info("examined timestep {} of {}", key.timestep, dataset->description.name);
  co_return true;
}

Async<> BlockExaminer::run() {
  const auto may_work = [this] { return context_.directs() && !context_.catalog.directory().recovering; };
  RetryDelays<TimestepKey> failed(kLookAgain, kLongestRest);
  while (true) {
    co_await sleep_for(kLookAgain);
    const std::map<TimestepKey, BlockTable>& tables = context_.catalog.replica().block_tables();
    TimeSlice slice;
    for (auto next = tables.begin(); next != tables.end() && may_work();) {
      const TimestepKey key = next->first;
      if (!failed.is_resting(key, Clock::now()) && lacks_facts(next->second)) {
        const bool is_done = co_await examine(key);
        if (!is_done) failed.note_failure(key, Clock::now());
      }
      co_await slice.yield_if_spent();
      next = tables.upper_bound(key);
    }
    failed.forget_rested_before(Clock::now() - kLongestRest);
  }
}

}  // namespace dlvr
