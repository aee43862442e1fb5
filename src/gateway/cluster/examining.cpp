#include "gateway/cluster/examining.h"

#include "common/net/parallel.h"
#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/evidence.pb.h"
#include "gateway/cluster/context.h"

namespace dlvr {
namespace {

constexpr uint64_t kBytesForEachCall = 32 << 20;

// The blocks rise.
Async<> ask(Roster& roster, HolderId holder, const BlockTree& tree, std::span<const BlockKey> blocks,
            Testimonies& heard) {
  const uint64_t bytes = block_bytes(tree);
  while (!blocks.empty()) {
    const auto asked = blocks.first(std::clamp<size_t>(kBytesForEachCall / bytes, 1, blocks.size()));
    blocks = blocks.subspan(asked.size());
    wire::SummarizeBlocks request;
    *request.mutable_geometry() = to_wire(tree);
    for (const BlockKey& key : asked) add_key(*request.mutable_blocks(), key);
    const auto reply =
        co_await roster.call<wire::BlockSummaries>(holder, request, Lane::bulk, transfer_time(asked.size() * bytes));
    for (const wire::PackedBlock& message : reply.message.blocks()) {
      const PackedBlock packed = from_wire(message);
      require_wire(std::ranges::binary_search(asked, BlockKey{asked[0].of, packed.block, packed.fingerprint}), "block");
      heard.add(holder, packed);
    }
  }
}

}  // namespace

Async<Testimonies> examine_blocks(Roster& roster, BlockTree tree, std::vector<HeldBlock> blocks,
                                  std::function<void(HolderId)> on_failure) {
  Testimonies heard;
  std::set<HolderId> failed;
  while (true) {
    std::map<HolderId, std::vector<BlockKey>> by_holder;
    const auto end_of = [&](HolderId holder) {
      const size_t given = by_holder.contains(holder) ? by_holder.at(holder).size() : 0;
      return static_cast<double>(given + 1) / roster.find(holder)->speed();
    };
    TimeSlice slice;
    for (HeldBlock& block : blocks) {
      std::erase_if(block.holders, [&](HolderId holder) { return failed.contains(holder); });
      for (int wanted = heard.witnesses_wanted(block.key.block); wanted > 0 && !block.holders.empty(); --wanted) {
        const auto soonest = std::ranges::min_element(block.holders, {}, end_of);
        by_holder[*soonest].push_back(block.key);
        block.holders.erase(soonest);
      }
      co_await slice.yield_if_spent();
    }
    if (by_holder.empty()) co_return heard;
    std::vector<HolderId> holders;
    holders.reserve(by_holder.size());
    for (const auto& [holder, keys] : by_holder) holders.push_back(holder);
    const std::function ask_one = [&](size_t n) -> Async<> {
      try {
        co_await ask(roster, holders[n], tree, by_holder.at(holders[n]), heard);
      } catch (const Fault&) {
        failed.insert(holders[n]);
        if (on_failure) on_failure(holders[n]);
      }
    };
    co_await for_each_index(holders.size(), holders.size(), ask_one);
  }
}

}  // namespace dlvr
