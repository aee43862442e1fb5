#include "gateway/repair/seam_summer.h"

#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/evidence.pb.h"
#include "gateway/repair/retry_delays.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookAgain = 2s, kLongestRest = 1h;
constexpr uint64_t kBytesForEachCall = 16 << 20;

using Sums = std::map<BlockId, SeamSums>;

// Adds those that the holder can read. It has one call at a time.
Async<> ask(Roster& roster, HolderId holder, const BlockTable& table, std::span<const BlockId> blocks, Sums& sums) {
  const uint64_t bytes = block_bytes(table.geometry());
  while (!blocks.empty()) {
    const auto asked = blocks.first(std::clamp<size_t>(kBytesForEachCall / bytes, 1, blocks.size()));
    blocks = blocks.subspan(asked.size());
    wire::SummarizeBlocks request;
    *request.mutable_geometry() = to_wire(table.geometry());
    for (const BlockId block : asked) add_key(*request.mutable_blocks(), table.key_of(block));
    const auto reply =
        co_await roster.call<wire::BlockSummaries>(holder, request, Lane::bulk, transfer_time(asked.size() * bytes));
    const wire::BlockSummaries& answer = reply.message;
    require_wire(answer.blocks_size() == answer.seams_size(), "list of sums");
    for (int n = 0; n < answer.blocks_size(); ++n) {
      require_wire(std::ranges::binary_search(asked, answer.blocks(n)) && answer.seams(n).blocks() == 1, "block");
      sums[answer.blocks(n)] = from_wire(answer.seams(n));
    }
  }
}

// Nothing if no holder gives one of its blocks.
Async<std::optional<SeamSums>> sum_page(Context& context, const BlockTable& table, uint32_t page) {
  const BlockId first = page * kPageBlocks, count = page_size(table.geometry().block_count(), page);
  Sums sums;
  for (int turn = 0; turn < kCopies; ++turn) {
    std::map<HolderId, std::vector<BlockId>> by_holder;
    for (BlockId block = first; block < first + count; ++block) {
      if (!sums.contains(block)) by_holder[table.replicas()[block][(block + turn) % kCopies]].push_back(block);
    }
    const std::vector<std::pair<HolderId, std::vector<BlockId>>> questions(by_holder.begin(), by_holder.end());
    const std::function ask_one = [&](size_t n) -> Async<> {
      const Roster::Member* member = context.roster.find(questions[n].first);
      if (!member || !member->is_live()) co_return;
      try {
        co_await ask(context.roster, questions[n].first, table, questions[n].second, sums);
      } catch (const Fault& fault) {
        spdlog::debug("a holder did not sum its blocks' margins: {}", fault.what());
      }
    };
    co_await for_each_index(questions.size(), kPageBlocks, ask_one);
  }
  if (sums.size() < count) co_return std::nullopt;
  SeamSums all;
  for (const auto& [block, seams] : sums) all += seams;
  co_return all;
}

bool may_work(const Context& context) { return context.directs() && !context.catalog.directory().recovering; }

// Gives whether it has done all the pages.
Async<bool> sum_timestep(Context& context, TimestepKey key) {
  const DatasetPtr dataset = context.catalog.directory().find(key.dataset);
  if (!dataset) co_return false;
  try {
    const BlockTable table = co_await context.block_table(dataset, key.timestep);
    const std::vector<uint32_t> pages = table.unsummed_pages();
    for (const uint32_t page : pages) {
      if (!may_work(context)) co_return false;
      const std::optional<SeamSums> seams = co_await sum_page(context, table, page);
      if (!seams) co_return false;
      const std::vector<BlockChange> changes{{.block = page * kPageBlocks, .seams = *seams, .sums_page = true}};
      const WriteHooks none;
      const std::vector<ChangeOutcome> outcomes = co_await context.writer.write(dataset, key.timestep, changes, none);
      if (outcomes.front() != ChangeOutcome::done) co_return false;
    }
  } catch (const Fault& fault) {
    spdlog::debug("could not record the sums of margins: {}", fault.what());
    co_return false;
  }
  spdlog::info("compared the margins of timestep {} of {}", key.timestep, dataset->description.name);
  co_return true;
}

}  // namespace

Async<> sum_old_seams(Context& context) {
  RetryDelays<TimestepKey> failed(kLookAgain, kLongestRest);
  while (true) {
    co_await sleep_for(kLookAgain);
    const std::map<TimestepKey, BlockTable>& tables = context.catalog.replica().block_tables();
    TimeSlice slice;
    for (auto next = tables.begin(); next != tables.end() && may_work(context);) {
      const TimestepKey key = next->first;
      if (!failed.is_resting(key, Clock::now()) && !next->second.unsummed_pages().empty()) {
        const bool is_done = co_await sum_timestep(context, key);
        if (!is_done) failed.note_failure(key, Clock::now());
      }
      co_await slice.yield_if_spent();
      next = tables.upper_bound(key);
    }
    failed.forget_rested_before(Clock::now() - kLongestRest);
  }
}

}  // namespace dlvr
