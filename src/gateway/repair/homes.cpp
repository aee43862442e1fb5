#include "gateway/repair/homes.h"

#include "common/net/parallel.h"
#include "common/protocol/copy.h"

namespace dlvr {
namespace {

constexpr size_t kHomesAtOnce = 64;

using Blocks = std::set<BlockId>;
// Gives those that the holder lacks.
using Question = std::function<Async<Blocks>(HolderId, wire::BlockSet)>;

Async<Blocks> ask_homes(const BlockTable& block_table, std::span<const BlockKey> copies, const Question& question) {
  std::map<HolderId, wire::BlockSet> by_home;
  for (const BlockKey& key : copies) {
    for (const HolderId home : block_table.replicas()[key.block]) add_key(by_home[home], block_table.key_of(key.block));
  }
  const std::vector<std::pair<HolderId, wire::BlockSet>> homes(by_home.begin(), by_home.end());
  Blocks lacking;
  const std::function ask = [&](size_t i) -> Async<> {
    Blocks answer = co_await question(homes[i].first, homes[i].second);
    lacking.merge(answer);
  };
  co_await for_each_index(homes.size(), kHomesAtOnce, ask);
  co_return lacking;
}

std::vector<BlockKey> take(std::vector<BlockKey>& copies, const Blocks& blocks) {
  const auto tail =
      std::ranges::stable_partition(copies, [&](const BlockKey& key) { return !blocks.contains(key.block); });
  std::vector<BlockKey> taken(tail.begin(), tail.end());
  copies.erase(tail.begin(), tail.end());
  return taken;
}

}  // namespace

Async<std::vector<BlockKey>> take_unconfirmed(Context& context, BlockTable block_table, std::vector<BlockKey>& copies) {
  const Question lists = [&](HolderId home, wire::BlockSet blocks) {
    return context.roster.lacking(home, block_table.tree(), std::move(blocks));
  };
  const Blocks lacking = co_await ask_homes(block_table, copies, lists);
  co_return take(copies, lacking);
}

Async<std::vector<BlockKey>> take_unread(Context& context, BlockTable block_table, std::vector<BlockKey>& copies,
                                         Time until) {
  const Question reads = [&](HolderId home, wire::BlockSet blocks) {
    const Duration patience = transfer_time(blocks.blocks_size() * block_bytes(block_table.tree()));
    return read_back(context.roster, home, block_table.tree(), std::move(blocks), patience);
  };
  Blocks unread;
  std::span<const BlockKey> rest = copies;
  while (!rest.empty() && Clock::now() < until) {
    const auto batch = rest.first(std::min(rest.size(), blocks_for_each_call(block_table.tree())));
    Blocks lacking = co_await ask_homes(block_table, batch, reads);
    unread.merge(lacking);
    rest = rest.subspan(batch.size());
  }
  for (const BlockKey& key : rest) unread.insert(key.block);
  co_return take(copies, unread);
}

std::vector<BlockKey> take_with_leaving_home(const Roster& roster, HolderId holder, const BlockTable& block_table,
                                             std::vector<BlockKey>& copies) {
  const bool stays = !roster.find(holder)->draining;
  const auto is_leaving = [&](HolderId home) {
    const Roster::Member* member = roster.find(home);
    return member && (stays ? member->draining : member->released);
  };
  Blocks blocks;
  for (const BlockKey& key : copies) {
    if (std::ranges::any_of(block_table.replicas()[key.block], is_leaving)) blocks.insert(key.block);
  }
  return take(copies, blocks);
}

}  // namespace dlvr
