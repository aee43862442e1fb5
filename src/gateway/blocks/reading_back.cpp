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

// Nothing if the holder gives no answer.
Async<std::optional<std::set<BlockId>>> try_to_read_back(Roster& roster, HolderId holder, BlockTree tree,
                                                         wire::BlockSet blocks, Duration patience) {
  wire::ReadBackBlocks request;
  *request.mutable_confirm()->mutable_geometry() = to_wire(tree);
  *request.mutable_confirm()->mutable_blocks() = std::move(blocks);
  try {
    const auto reply = co_await roster.call<wire::Lacking>(holder, std::move(request), Lane::bulk, patience);
    co_return std::set<BlockId>(reply.message.blocks().begin(), reply.message.blocks().end());
  } catch (const Fault&) {
    co_return std::nullopt;
  }
}

wire::BlockSet keys_of(const BlockTable& block_table, std::span<const BlockId> blocks) {
  wire::BlockSet keys;
  for (const BlockId block : blocks) add_key(keys, block_table.key_of(block));
  return keys;
}

// Its index still shows which of them it knows to be lost.
Async<> sort_unread(Roster& roster, HolderId holder, const BlockTable& block_table, std::span<const BlockId> unread,
                    CheckedCopies& found) {
  wire::ConfirmBlocks request;
  *request.mutable_geometry() = to_wire(block_table.tree());
  *request.mutable_blocks() = keys_of(block_table, unread);
  found.unchecked.insert(unread.begin(), unread.end());
  try {
    const auto reply = co_await roster.call<wire::Lacking>(holder, std::move(request), Lane::control, kCheckTime);
    found.lacking.insert(reply.message.blocks().begin(), reply.message.blocks().end());
  } catch (const Fault&) {
    const Roster::Member* member = roster.find(holder);
    if (!member || member->has_failed()) found.lacking.insert(unread.begin(), unread.end());
  }
}

}  // namespace

size_t blocks_for_each_call(const BlockTree& tree) {
  return std::max<size_t>(kBytesForEachCall / block_bytes(tree), 1);
}

Async<std::set<BlockId>> read_back(Roster& roster, HolderId holder, BlockTree tree, wire::BlockSet blocks,
                                   Duration patience) {
  const auto lacking = co_await try_to_read_back(roster, holder, tree, blocks, patience);
  co_return lacking.value_or(std::set<BlockId>(blocks.blocks().begin(), blocks.blocks().end()));
}

Async<CheckedCopies> check_copies_of(Context& context, BlockTable block_table, std::vector<BlockId> blocks) {
  const auto sort_by_holder = [&] {
    std::map<HolderId, std::vector<BlockId>> by_holder;
    for (const BlockId block : blocks) {
      if (!is_saved(block_table.replicas()[block])) continue;
      for (const HolderId holder : block_table.replicas()[block]) by_holder[holder].push_back(block);
    }
    return std::vector<std::pair<HolderId, std::vector<BlockId>>>(by_holder.begin(), by_holder.end());
  };
  const auto questions = co_await run_on(bulk_threads(), sort_by_holder);
  const BlockTree& tree = block_table.tree();
  const Time until = Clock::now() + kCheckTime;
  CheckedCopies found;
  const std::function ask = [&](size_t n) -> Async<> {
    std::span<const BlockId> rest = questions[n].second;
    const bool is_described = co_await context.notes.describe(questions[n].first, block_table.key().dataset);
    while (is_described && !rest.empty() && Clock::now() < until) {
      const size_t count = std::min(rest.size(), blocks_for_each_call(tree));
      wire::BlockSet batch = keys_of(block_table, rest.first(count));
      auto answer =
          co_await try_to_read_back(context.roster, questions[n].first, tree, std::move(batch), kCheckPatience);
      if (!answer) break;
      found.lacking.merge(*answer);
      rest = rest.subspan(count);
    }
    if (!rest.empty()) co_await sort_unread(context.roster, questions[n].first, block_table, rest, found);
  };
  co_await for_each_index(questions.size(), questions.size(), ask);
  std::erase_if(found.unchecked, [&](BlockId block) { return found.lacking.contains(block); });
  co_return found;
}

Async<std::set<BlockId>> lacking_copies(Context& context, BlockTable block_table, std::vector<BlockId> blocks) {
  CheckedCopies found = co_await check_copies_of(context, std::move(block_table), std::move(blocks));
  found.lacking.merge(found.unchecked);
  co_return std::move(found.lacking);
}

}  // namespace dlvr
