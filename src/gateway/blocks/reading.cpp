#include "gateway/blocks/reading.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/hedged_read.h"

namespace dlvr {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(300);
constexpr Duration kSearchTimeout = std::chrono::seconds(10);
constexpr double kPatientBytesPerSecond = 8e6;
constexpr Duration kLongestSilence = std::chrono::seconds(5);  // Of a holder that is listed as live.

struct SavedBlock {
  BlockTree tree;
  BlockKey key;
  Replicas replicas;
  VoxelHash hash;
};

Async<SavedBlock> look_up(Context& context, DatasetPtr dataset, uint32_t timestep, BlockId block) {
  const BlockTree tree = co_await context.tree(dataset, timestep, FaultKind::not_found);
  require_block(tree, block);
  const BlockTable block_table = co_await context.block_table(dataset, timestep);
  if (!is_saved(block_table.replicas()[block])) {
    throw context.denial({FaultKind::not_found, "not_saved", fmt::format("block {} has not been saved", block)},
                         dataset);
  }
  co_return SavedBlock{tree, block_table.key_of(block), block_table.replicas()[block],
                       block_table.hash_of(block_table.key_of(block))};
}

std::string without_border(const BlockTree& tree, BlockId block, const Voxels& level) {
  const IndexBox own = tree.voxels_of(tree.leaf(block));
  std::string bytes(own.count() * sizeof(float), '\0');
  copy_overlap(level.box, level.values, own, {reinterpret_cast<float*>(bytes.data()), bytes.size() / sizeof(float)});
  return bytes;
}

Voxels hashed_finest_level(const BlockTree& tree, BlockId block, const VoxelHash& hash,
                           const Parcel<wire::BlockCopies>& reply) {
  if (reply.message.copies().empty()) throw Fault(FaultKind::not_found, "absent", "the holder has no such copy");
  auto bytes = reply.attachment.bytes();
  const CodedCopy copy(tree, tree.leaf(block), reply.message.copies(0), 0, kCoarsest, bytes);
  BlockLevels levels;
  VoxelHasher hasher;
  for (Level level = 0; level < kLevels; ++level) {
    copy.decode(level, levels[level]);
    hasher.add_level(levels[level].values);
  }
  hasher.require(hash);
  return std::move(levels[0]);
}

Async<std::string> read_from(Context& context, HolderId holder, BlockTree tree, BlockKey key, VoxelHash hash) {
  wire::ReadBlocks request;
  add_key(*request.mutable_blocks(), key);
  if (hash != kNoVoxelHash) request.set_coarsest(kCoarsest);
  const Duration timeout = transfer_time(block_bytes(tree));
  const auto reply = co_await context.roster.fetch<wire::BlockCopies>(holder, request, timeout);
  const auto unpack = [&] {
    return without_border(tree, key.block,
                          hash == kNoVoxelHash ? verified_level(tree, key, 0, reply.message, reply.attachment.bytes())
                                               : hashed_finest_level(tree, key.block, hash, reply));
  };
  co_return co_await run_on(bulk_threads(), unpack);
}

Async<std::string> read_from_any(Context& context, SavedBlock saved) {
  const BlockTree& tree = saved.tree;
  std::ranges::rotate(saved.replicas, saved.replicas.begin() + saved.key.block % kCopies);
  std::ranges::stable_partition(saved.replicas, [&](HolderId home) { return context.node.fleet().is_live(home); });
  const Duration patience = kPatience + from_seconds(block_bytes(tree) / kPatientBytesPerSecond);
  return hedged_read<std::string>(
      context, saved.replicas, block_bytes(tree), patience,
      [&context, saved](HolderId holder) { return read_from(context, holder, saved.tree, saved.key, saved.hash); });
}

// One that has only just fallen silent is asked again, and one that is up but does not answer leaves it unknown.
Async<bool> has_copy(Roster& roster, HolderId holder, wire::ConfirmBlocks request) {
  for (const Time give_up = Clock::now() + 2 * kLongestSilence; Clock::now() < give_up;) {
    try {
      const auto reply = co_await roster.call<wire::Lacking>(holder, request, Lane::control, give_up - Clock::now());
      const bool lacks_none = reply.message.blocks().empty();
      co_return lacks_none;
    } catch (const Fault& fault) {
      const Roster::Member* member = roster.find(holder);
      const bool is_silent = fault.reason == "holder_down" || fault.reason == "timeout";
      if (!is_silent || !member || !member->link->connection) co_return false;
      if (member->has_failed_since(Clock::now() - kLongestSilence)) co_return false;
    }
    co_await roster.changed().wait(Clock::now() + kPatience);
  }
  throw Fault(
      FaultKind::unavailable, "holder_busy",
      fmt::format("holder {} is up, but has not said whether it has the block", roster.find(holder)->link->name));
}

}  // namespace

Fault no_live_copy(BlockId block, const std::string& problem, Freshness places) {
  const Fault fault(FaultKind::unavailable, "no_live_copy",
                    fmt::format("block {} has no live copy: {}", block, problem));
  return places == Freshness::current ? fault : from_memory(fault);
}

Async<CopiesFound> ask_for_copies(Context& context, BlockTree tree, wire::BlockSet blocks, Duration patience) {
  struct Search {
    static Async<> ask(std::shared_ptr<Search> self, Roster& roster, HolderId holder) {
      try {
        const auto reply = co_await roster.call<wire::Lacking>(holder, self->request, Lane::control, kSearchTimeout);
        const std::set<BlockId> lacking(reply.message.blocks().begin(), reply.message.blocks().end());
        for (const BlockId block : self->request.blocks().blocks()) {
          if (!lacking.contains(block)) self->found.holders[block].push_back(holder);
        }
        self->found.answered.insert(holder);
      } catch (const Fault& fault) {
        spdlog::debug("holder {} did not say which blocks it has: {}", holder, fault.what());
      }
      if (--self->unanswered == 0) self->ended.notify_all();
    }

    wire::ConfirmBlocks request;
    CopiesFound found;
    size_t unanswered = 0;
    Signal ended;
  };
  const auto search = std::make_shared<Search>();
  *search->request.mutable_geometry() = to_wire(tree);
  *search->request.mutable_blocks() = std::move(blocks);
  for (const auto& [id, member] : context.roster.members()) {
    if (!member.is_live()) continue;
    ++search->unanswered;
    spawn(context.node.loop(), Search::ask(search, context.roster, id));
  }
  if (search->unanswered > 0) co_await search->ended.wait(Clock::now() + patience);
  co_return search->found;
}

Async<std::map<BlockId, std::vector<HolderId>>> find_copies(Context& context, BlockTree tree, wire::BlockSet blocks) {
  CopiesFound found = co_await ask_for_copies(context, tree, std::move(blocks), kSparesPatience);
  co_return std::move(found.holders);
}

Async<std::optional<Replicas>> find_spares(Context& context, BlockTree tree, BlockKey key, Replicas homes) {
  wire::BlockSet block;
  add_key(block, key);
  auto found = co_await find_copies(context, tree, block);
  std::vector<HolderId>& holders = found[key.block];
  std::erase_if(holders, [&](HolderId holder) { return is_home(homes, holder); });
  if (holders.empty()) co_return std::nullopt;
  co_return first_three(holders);
}

Replicas first_three(std::span<const HolderId> holders) {
  Replicas replicas{kNoHolder, kNoHolder, kNoHolder};
  std::ranges::copy(holders.first(std::min(holders.size(), replicas.size())), replicas.begin());
  return replicas;
}

Async<std::string> read_block(Context& context, DatasetPtr dataset, uint32_t timestep, BlockId block) {
  SavedBlock saved = co_await look_up(context, dataset, timestep, block);
  while (true) {
    std::string problem;
    try {
      co_return co_await read_from_any(context, saved);
    } catch (const Fault& fault) {
      problem = fault.what();
    }
    // Repair may have moved it meanwhile.
    const Replicas tried = saved.replicas;
    const Freshness places = co_await context.catalog.catch_up_unless_down();
    saved = co_await look_up(context, dataset, timestep, block);
    if (saved.replicas != tried) continue;
    const auto spares = co_await find_spares(context, saved.tree, saved.key, tried);
    if (!spares) throw no_live_copy(block, problem, places);
    saved.replicas = *spares;
    try {
      co_return co_await read_from_any(context, saved);
    } catch (const Fault&) {
      throw no_live_copy(block, problem, places);
    }
  }
}

Async<std::vector<BlockHolder>> live_holders(Context& context, DatasetPtr dataset, uint32_t timestep, BlockId block) {
  const SavedBlock saved = co_await look_up(context, dataset, timestep, block);
  wire::ConfirmBlocks request;
  *request.mutable_geometry() = to_wire(saved.tree);
  add_key(*request.mutable_blocks(), saved.key);
  std::array<bool, kCopies> confirmed{};
  const std::function ask = [&](size_t place) -> Async<> {
    confirmed[place] = co_await has_copy(context.roster, saved.replicas[place], request);
  };
  co_await for_each_index(kCopies, kCopies, ask);
  std::vector<BlockHolder> holders;
  for (int place = 0; place < kCopies; ++place) {
    if (!confirmed[place]) continue;
    const FleetMember& member = *context.roster.find(saved.replicas[place])->link;
    holders.push_back({member.name, member.group});
  }
  co_return holders;
}

}  // namespace dlvr
