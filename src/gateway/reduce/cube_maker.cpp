#include "gateway/reduce/cube_maker.h"

#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/reading.h"
#include "gateway/blocks/replica_writer.h"
#include "gateway/blocks/saving.h"
#include "gateway/cluster/testimonies.h"

namespace dlvr {
namespace {

constexpr size_t kFewestCubesAtOnce = 32, kMostCubesAtOnce = 1024, kHoldersAtOnce = 128;
constexpr Duration kTick = std::chrono::milliseconds(100), kListingPatience = std::chrono::seconds(5);
// A substitute must fetch all its inputs, partly from the holder that it relieves. So it is for one that is stuck, and
// never for one that is busy: those would slow each other until every holder made every cube.
constexpr Duration kPatience = std::chrono::seconds(30);

}  // namespace

wire::DerivationInput sources_of(Context& context, const BlockTable& table, std::span<const BlockId> blocks,
                                 const OtherSources& others) {
  wire::DerivationInput input;
  input.set_grant(context.grant(table.key(), wire::StorageGrant::READ));
  std::map<Replicas, wire::SourcedBlocks*> sets;
  for (size_t n = 0; n < blocks.size(); ++n) {
    const BlockId block = blocks[n];
    Replicas peers = others.contains(block) ? first_three(others.at(block)) : table.replicas()[block];
    wire::SourcedBlocks*& set = sets[peers];
    if (set == nullptr) {
      set = input.add_blocks();
      std::ranges::rotate(peers, peers.begin() + (block + n) % kCopies);
      for (const HolderId peer : peers) {
        const Roster::Member* member = context.roster.find(peer);
        if (member && !member->has_failed()) *set->add_sources() = context.roster.source(peer);
      }
    }
    add_key(*set->mutable_blocks(), table.key_of(block));
  }
  return input;
}

Async<OtherSources> find_sources(Context& context, const BlockTable& table, std::span<const BlockId> blocks) {
  wire::BlockSet keys;
  for (const BlockId block : blocks) add_key(keys, table.key_of(block));
  return find_copies(context, table.tree(), std::move(keys));
}

bool has_spare(const BlockTable& table, BlockId block, std::span<const HolderId> holders) {
  return !std::ranges::all_of(holders, [&](HolderId holder) { return is_home(table.replicas()[block], holder); });
}

Async<std::set<BlockId>> blocks_without_copies(Context& context, BlockTable table) {
  std::set<BlockId> lost;
  const auto sort_by_holder = [&] {
    std::map<HolderId, wire::ConfirmBlocks> by_holder;
    for (BlockId block = 0; block < table.block_count(); ++block) {
      if (!is_saved(table.replicas()[block])) continue;
      lost.insert(lost.end(), block);
      for (const HolderId holder : table.replicas()[block])
        add_key(*by_holder[holder].mutable_blocks(), table.key_of(block));
    }
    return std::vector<std::pair<HolderId, wire::ConfirmBlocks>>(by_holder.begin(), by_holder.end());
  };
  auto questions = co_await run_on(bulk_threads(), sort_by_holder);
  const std::function ask = [&](size_t n) -> Async<> {
    const HolderId holder = questions[n].first;
    wire::ConfirmBlocks& question = questions[n].second;
    if (!context.node.fleet().is_live(holder)) co_return;
    *question.mutable_geometry() = to_wire(table.tree());
    try {
      const auto reply = co_await context.roster.call<wire::Lacking>(holder, question, Lane::control, kListingPatience);
      const std::set<BlockId> lacking(reply.message.blocks().begin(), reply.message.blocks().end());
      for (const BlockId block : question.blocks().blocks()) {
        if (!lacking.contains(block)) lost.erase(block);
      }
    } catch (const Fault& fault) {
      spdlog::debug("a holder did not say which blocks it has: {}", fault.what());
    }
  };
  co_await for_each_index(questions.size(), kHoldersAtOnce, ask);
  co_return lost;
}

// Calls to holders share it, and may outlast the rest.
struct CubeMaker::Attempt {
  void call_off() { std::exchange(stop, {}).request_stop(); }

  Send send;
  std::vector<BlockId> blocks;
  Testimonies heard;
  std::string problem;
  std::stop_source stop;
};

CubeMaker::CubeMaker(Context& context, UploadTarget target)
    : context_(context),
      target_(std::move(target)),
      at_start_(context.catalog.replica().block_table(*target_.dataset, target_.timestep)) {}

// One job tells of the progress, and each of the others makes one cube at a time.
Async<> CubeMaker::for_each_cube(std::function<Async<>(CubeId)> make, Tick tick) {
  const size_t jobs = 1 + std::clamp(context_.roster.members().size(), kFewestCubesAtOnce, kMostCubesAtOnce);
  const std::function job = [&](size_t number) -> Async<> {
    const std::shared_ptr<void> end_all(nullptr, [this](void*) {
      next_ = pieces_.count();
      ended_.notify_all();
    });
    try {
      if (number > 0) co_return co_await make_cubes(make);
      do {
        co_await tick(1.0 * done_ / pieces_.count());
        co_await ended_.wait(Clock::now() + kTick);
      } while (next_ < pieces_.count() || under_way_ > 0);
    } catch (...) {
      failure_.request_stop();
      throw;
    }
  };
  co_await for_each_index(jobs, jobs, job);
}

Async<> CubeMaker::make_cubes(const std::function<Async<>(CubeId)>& make) {
  ++under_way_;
  const std::shared_ptr<void> leave(nullptr, [this](void*) { --under_way_; });
  for (TimeSlice slice; next_ < pieces_.count(); ++done_) {
    const CubeId cube = next_++;
    if (!pieces_.blocks_of(cube).empty()) co_await make(cube);
    co_await slice.yield_if_spent();
  }
}

Replicas CubeMaker::places_for(CubeId cube, const Layout& layout, const BlockTable& table,
                               const std::set<BlockId>& lost) const {
  const std::vector<BlockId> blocks = pieces_.blocks_of(cube);
  for (const BlockId block : blocks) {
    if (lost.contains(block)) return table.replicas()[block];
  }
  const Cubes placed(table.tree(), table.cluster_edge());
  return layout.preferred_replicas(table, placed, placed.of(blocks.front()));
}

Async<uint64_t> CubeMaker::make_on(std::shared_ptr<Attempt> attempt, HolderId holder) {
  try {
    const Parcel<wire::MadeBlocks> reply = co_await attempt->send(holder, attempt->stop.get_token());
    require_wire(std::ranges::equal(reply.message.blocks(), attempt->blocks, {}, &wire::PackedBlock::block),
                 "list of blocks");
    for (const wire::PackedBlock& block : reply.message.blocks()) attempt->heard.add(holder, from_wire(block));
    co_return reply.message.room_bytes();
  } catch (const Fault& fault) {
    attempt->problem = fault.what();
    throw;
  }
}

Async<> CubeMaker::send_and_record(CubeId cube, std::vector<BlockId> blocks, Replicas preferred, Send send) {
  const auto attempt = std::make_shared<Attempt>(Attempt{std::move(send), blocks});
  const size_t bytes = blocks.size() * block_bytes(at_start_.tree());
  const auto writer = std::make_shared<ReplicaWriter>(context_, std::bind_front(make_on, attempt), bytes, preferred,
                                                      seed_of(target_.key(), cube), kPatience);
  const std::stop_callback on_failure(failure_.get_token(), [&] { writer->give_up(); });
  try {
    co_await writer->spread();
    attempt->call_off();
  } catch (const Fault& fault) {
    attempt->call_off();
    if (attempt->problem.empty()) throw;
    throw Fault(fault.kind, fault.reason, "a block could not be made on three holders: " + attempt->problem);
  }
  std::vector<BlockChange> changes;
  for (const BlockId block : blocks) {
    const std::optional<PackedBlock> made = attempt->heard.verdict(block);
    if (!made) throw Fault(FaultKind::unavailable, "holders_differ", "no two holders made the same voxels of a block");
    changes.push_back({.block = block,
                       .fingerprint = made->fingerprint,
                       .summary = made->summary,
                       .hash = made->hash,
                       .seams = made->seams});
  }
  co_await spread_and_record(context_, target_, writer, std::move(changes));
}

}  // namespace dlvr
