#include "gateway/reduce/deriving.h"

#include <spdlog/spdlog.h>

#include <stop_token>

#include "common/base/secret.h"
#include "common/net/parallel.h"
#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/derivation.pb.h"
#include "common/volume/level_box.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/reading.h"
#include "gateway/blocks/replica_writer.h"
#include "gateway/blocks/saving.h"
#include "gateway/reduce/fan_out.h"

namespace dlvr {
namespace {

constexpr size_t kFewestCubesAtOnce = 32, kMostCubesAtOnce = 1024, kHoldersAtOnce = 128;
constexpr Duration kTick = std::chrono::milliseconds(100), kListingPatience = std::chrono::seconds(5);
// A substitute must fetch all its inputs, partly from the holder that it relieves. So it is for one that is stuck, and
// never for one that is busy: those would slow each other until every holder made every cube.
constexpr Duration kPatience = std::chrono::seconds(30);

// Calls to holders share it, and may outlast the rest.
struct CubeOrder {
  wire::DeriveBlocks message;
  size_t bytes = 0;
  wire::Derived made;  // Holders confirm the fingerprints before they are recorded, so any one's word will do.
  std::string problem;
  std::set<HolderId> unfinished;
};

// On the order's own lane, so that it cannot overtake it.
void call_off(Context& context, const CubeOrder& order) {
  wire::StopDeriving message;
  message.set_id(order.message.id());
  for (const HolderId holder : order.unfinished) {
    const FleetMember* member = context.node.fleet().find(holder);
    if (member && member->connection) member->connection->send(message, Lane::bulk);
  }
}

Async<uint64_t> derive_on(Roster& roster, std::shared_ptr<CubeOrder> order, HolderId holder) {
  try {
    // It waits its turn behind the holder's other cubes. The writer sees whether those move.
    constexpr Duration kLongestCall = std::chrono::hours(1);
    order->unfinished.insert(holder);
    const auto reply = co_await roster.call<wire::Derived>(holder, order->message, Lane::bulk, kLongestCall);
    order->unfinished.erase(holder);
    order->made = reply.message;
    co_return reply.message.room_bytes();
  } catch (const Fault& fault) {
    order->problem = fault.what();
    throw;
  }
}

// By input, the holders to take its blocks from in place of those on record.
using Found = std::vector<std::map<BlockId, std::vector<HolderId>>>;

void describe(Context& context, const BlockTable& table, const IndexBox& blocks, const Found::value_type& found,
              wire::DerivationInput& input) {
  input.set_grant(context.grant(table.key(), wire::StorageGrant::READ));
  std::map<Replicas, wire::SourcedBlocks*> sets;
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const BlockId block = table.geometry().block_id(blocks.at(n));
    Replicas peers = found.contains(block) ? first_three(found.at(block)) : table.replicas()[block];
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
}

// The saved blocks that no live holder lists. Repair sees to those that have a copy left.
Async<std::set<BlockId>> blocks_without_copies(Context& context, BlockTable table) {
  std::set<BlockId> lost;
  const auto sort_by_holder = [&] {
    std::map<HolderId, wire::ConfirmBlocks> by_holder;
    for (BlockId block = 0; block < table.geometry().block_count(); ++block) {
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
    *question.mutable_geometry() = to_wire(table.geometry());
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

// A holder makes a cube in memory. So one that is placed whole may be made in parts.
int edge_to_derive(const DatasetEntry& dataset) {
  constexpr int kMostVoxels = 256;
  int edge = std::min(dataset.cluster_edge, kMostVoxels / dataset.description.geometry.block);
  while (dataset.cluster_edge % edge != 0) --edge;
  return edge;
}

class Deriver {
 public:
  Deriver(Context& context, Layouts& layouts, UploadTarget target, const wire::Formula& formula)
      : context_(context), layouts_(layouts), target_(std::move(target)), formula_(formula) {
    for (const DatasetId id : target_.dataset->description.inputs) {
      if (inputs_.emplace_back(context.catalog.directory().find(id))) continue;
      throw Fault(FaultKind::not_found, "no_such_dataset", "an input has been deleted in the meantime");
    }
  }

  // One job tells of the progress, and each of the others makes one cube at a time.
  Async<> run(std::function<Async<>(double)> tick) {
    co_await tick(0);
    const BlockTable table = co_await context_.block_table(target_.dataset, target_.timestep);
    lost_ = co_await blocks_without_copies(context_, table);
    if (lost_.empty() && table.saved_count() == table.geometry().block_count()) co_return;
    for (const DatasetPtr& input : inputs_) {
      BlockTable places = co_await saved_timestep(context_, input, target_.timestep);
      first_places_.push_back(std::move(places));
    }
    const size_t jobs = 1 + std::clamp(context_.roster.members().size(), kFewestCubesAtOnce, kMostCubesAtOnce);
    const std::function job = [&](size_t number) -> Async<> {
      const std::shared_ptr<void> end_all(nullptr, [this](void*) {
        next_ = cubes_.count();
        ended_.notify_all();
      });
      try {
        if (number > 0) co_return co_await make_cubes();
        do {
          co_await tick(1.0 * done_ / cubes_.count());
          co_await ended_.wait(Clock::now() + kTick);
        } while (next_ < cubes_.count() || under_way_ > 0);
      } catch (...) {
        failure_.request_stop();
        throw;
      }
    };
    co_await for_each_index(jobs, jobs, job);
  }

 private:
  Async<> make_cubes() {
    ++under_way_;
    const std::shared_ptr<void> leave(nullptr, [this](void*) { --under_way_; });
    for (TimeSlice slice; next_ < cubes_.count(); ++done_) {
      const CubeId cube = next_++;
      co_await make_from_any_copies(cube);
      co_await slice.yield_if_spent();
    }
  }

  Async<> make_from_any_copies(CubeId cube) {
    std::exception_ptr failure;
    try {
      const Found on_record(inputs_.size());
      co_return co_await make(cube, on_record);
    } catch (const Fault& fault) {
      if (fault.kind != FaultKind::unavailable || failure_.stop_requested()) throw;
      failure = std::current_exception();
    }
    const Found spares = co_await find_spare_inputs(cubes_.blocks_of(cube).front());
    if (failure_.stop_requested() || std::ranges::all_of(spares, [](const auto& found) { return found.empty(); }))
      std::rethrow_exception(failure);
    co_await make(cube, spares);
  }

  // Of the blocks that a holder has which was not on record at the start.
  Async<Found> find_spare_inputs(BlockId corner) {
    const IndexBox blocks = input_blocks(corner);
    Found spares;
    for (const BlockTable& table : first_places_) {
      wire::BlockSet keys;
      for (int64_t n = 0; n < blocks.count(); ++n) add_key(keys, table.key_of(table.geometry().block_id(blocks.at(n))));
      spares.push_back(co_await find_copies(context_, table.geometry(), keys));
      std::erase_if(spares.back(), [&](const auto& found) {
        return std::ranges::all_of(found.second,
                                   [&](HolderId holder) { return is_home(table.replicas()[found.first], holder); });
      });
    }
    co_return spares;
  }

  Async<> make(CubeId cube, const Found& found) {
    const std::vector<BlockId> blocks = cubes_.blocks_of(cube);
    const std::optional<Replicas> preferred = co_await holders_for(cube);
    if (!preferred) co_return;
    const auto order = std::make_shared<CubeOrder>();
    order->message = co_await message_for(blocks.front(), found);
    order->bytes = blocks.size() * block_bytes(target_.geometry());
    const auto writer =
        std::make_shared<ReplicaWriter>(context_, std::bind_front(derive_on, std::ref(context_.roster), order),
                                        order->bytes, *preferred, seed_of(target_.key(), cube), kPatience);
    const std::stop_callback on_failure(failure_.get_token(), [&] { writer->give_up(); });
    try {
      co_await writer->spread();
      call_off(context_, *order);
    } catch (const Fault& fault) {
      call_off(context_, *order);
      if (order->problem.empty()) throw;
      throw Fault(fault.kind, fault.reason, "a block could not be made on three holders: " + order->problem);
    }
    const wire::Derived& made = order->made;
    require_wire(made.fingerprints_size() == std::ssize(blocks) && made.seams_size() == std::ssize(blocks) &&
                     made.summaries().size() == sizeof(Summary) * blocks.size(),
                 "list of blocks");
    std::vector<BlockChange> changes;
    for (int n = 0; n < made.fingerprints_size(); ++n) {
      changes.push_back({.block = blocks[n],
                         .fingerprint = made.fingerprints(n),
                         .summary = Summary(),
                         .seams = from_wire(made.seams(n))});
      std::memcpy(static_cast<void*>(&*changes.back().summary), &made.summaries()[n * sizeof(Summary)],
                  sizeof(Summary));
    }
    try {
      co_await spread_and_record(context_, target_, writer, std::move(changes));
    } catch (const Fault& fault) {
      if (fault.reason != "other_content") throw;
      throw Fault(fault.kind, fault.reason,
                  "its blocks now come out with other bits than were saved, as logarithms and powers do that 0.4.0 or "
                  "earlier derived. Derive it under a new name, or delete it first.");
    }
  }

  // Nothing if it is saved, and has lost no block.
  Async<std::optional<Replicas>> holders_for(CubeId cube) {
    const std::shared_ptr<const Layout> layout = co_await layouts_.get(target_.dataset, target_.timestep);
    const BlockTable table = co_await context_.block_table(target_.dataset, target_.timestep);
    for (const BlockId block : cubes_.blocks_of(cube)) {
      if (lost_.contains(block)) co_return table.replicas()[block];
    }
    if (std::ranges::all_of(cubes_.blocks_of(cube), [&](BlockId block) { return is_saved(table.replicas()[block]); }))
      co_return std::nullopt;
    const Cubes placed(target_.geometry(), target_.dataset->cluster_edge);
    co_return layout->preferred_replicas(table, placed, placed.of(cubes_.blocks_of(cube).front()));
  }

  // A cube's, and those that its margin reaches into.
  IndexBox input_blocks(BlockId corner) const {
    const Geometry& geometry = target_.geometry();
    const IndexBox cube = geometry.cell_around(geometry.block_at(corner), edge_to_derive(*target_.dataset));
    return LevelBox{0, geometry.voxels_of(cube, 0, kUploadMargin)}.blocks(geometry);
  }

  Async<wire::DeriveBlocks> message_for(BlockId corner, const Found& found) {
    wire::DeriveBlocks message;
    *message.mutable_of() = to_wire(target_.key());
    *message.mutable_geometry() = to_wire(target_.geometry());
    *message.mutable_formula() = formula_;
    message.set_id(random_id());
    message.set_corner(corner);
    message.set_edge(edge_to_derive(*target_.dataset));
    for (size_t input = 0; input < inputs_.size(); ++input) {
      const BlockTable table = co_await saved_timestep(context_, inputs_[input], target_.timestep);
      describe(context_, table, input_blocks(corner), found[input], *message.add_inputs());
    }
    co_return message;
  }

  Context& context_;
  Layouts& layouts_;
  const UploadTarget target_;
  const wire::Formula& formula_;
  const Cubes cubes_{target_.geometry(), edge_to_derive(*target_.dataset)};
  std::vector<DatasetPtr> inputs_;
  std::vector<BlockTable> first_places_;  // By input.
  std::set<BlockId> lost_;
  CubeId next_ = 0, done_ = 0;
  int under_way_ = 0;
  Signal ended_;
  std::stop_source failure_;
};

}  // namespace

Async<> derive_timestep(Context& context, Layouts& layouts, UploadTarget target, const wire::Formula& formula,
                        std::function<Async<>(double)> tick) {
  Deriver deriver(context, layouts, std::move(target), formula);
  co_await deriver.run(std::move(tick));
}

}  // namespace dlvr
