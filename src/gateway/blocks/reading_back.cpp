#include "gateway/blocks/reading_back.h"

#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/blocks/bulk_threads.h"

namespace dlvr {
namespace {

constexpr uint64_t kBytesForEachCall = 32 << 20;
// Loaders wait 30 s for a gateway's answer.
constexpr Duration kCheckTime = std::chrono::seconds(5), kCheckPatience = std::chrono::seconds(10);

}  // namespace

size_t blocks_for_each_call(const Geometry& geometry) {
  return std::max<size_t>(kBytesForEachCall / block_bytes(geometry), 1);
}

Async<std::set<BlockId>> read_back(Roster& roster, HolderId holder, Geometry geometry, wire::BlockSet blocks,
                                   Duration patience) {
  wire::ReadBackBlocks request;
  *request.mutable_confirm()->mutable_geometry() = to_wire(geometry);
  *request.mutable_confirm()->mutable_blocks() = blocks;
  try {
    const auto reply = co_await roster.call<wire::Lacking>(holder, std::move(request), Lane::bulk, patience);
    co_return std::set<BlockId>(reply.message.blocks().begin(), reply.message.blocks().end());
  } catch (const Fault&) {
    co_return std::set<BlockId>(blocks.blocks().begin(), blocks.blocks().end());
  }
}

Async<std::set<BlockId>> lacking_copies(Context& context, BlockTable block_table, std::vector<BlockId> blocks) {
  const auto sort_by_holder = [&] {
    std::map<HolderId, std::vector<BlockId>> by_holder;
    for (const BlockId block : blocks) {
      if (!is_saved(block_table.replicas()[block])) continue;
      for (const HolderId holder : block_table.replicas()[block]) by_holder[holder].push_back(block);
    }
    return std::vector<std::pair<HolderId, std::vector<BlockId>>>(by_holder.begin(), by_holder.end());
  };
  const auto questions = co_await run_on(bulk_threads(), sort_by_holder);
  const Geometry& geometry = block_table.geometry();
  const Time until = Clock::now() + kCheckTime;
  std::set<BlockId> lacking;
  const std::function ask = [&](size_t n) -> Async<> {
    std::span<const BlockId> rest = questions[n].second;
    const bool is_described = co_await context.notes.describe(questions[n].first, block_table.key().dataset);
    while (is_described && !rest.empty() && Clock::now() < until) {
      const size_t count = std::min(rest.size(), blocks_for_each_call(geometry));
      wire::BlockSet batch;
      for (const BlockId block : rest.first(count)) add_key(batch, block_table.key_of(block));
      std::set<BlockId> answer =
          co_await read_back(context.roster, questions[n].first, geometry, std::move(batch), kCheckPatience);
      lacking.merge(answer);
      rest = rest.subspan(count);
    }
    lacking.insert(rest.begin(), rest.end());
  };
  co_await for_each_index(questions.size(), questions.size(), ask);
  co_return lacking;
}

}  // namespace dlvr
