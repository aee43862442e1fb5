#include "holder/reducing/derive_service.h"

#include "common/base/machine.h"
#include "common/net/parallel.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/tiles/coded_level.h"
#include "common/volume/cut_levels.h"
#include "holder/reducing/evaluator.h"
#include "holder/reducing/peer_cut.h"
#include "holder/store/answers.h"
#include "image/packing/block_packer.h"

namespace dlvr {
namespace {

constexpr unsigned kMostThreads = 8;
constexpr size_t kPeersAtOnce = 16;
constexpr int kMostEdge = 512;  // In voxels.

// The inputs are in memory for so many planes at a time.
constexpr int kSlabPlanes = 80;
constexpr size_t kFewestPlanes = 32;  // Or most tiles would be decoded twice.

std::vector<LevelBox> slabs_of(const LevelBox& box, int planes) {
  std::vector<LevelBox> slabs;
  for (LevelBox slab = box; slab.voxels.low[2] < box.voxels.high[2]; slab.voxels.low[2] += planes) {
    slab.voxels.high[2] = std::min(slab.voxels.low[2] + planes, box.voxels.high[2]);
    slabs.push_back(slab);
  }
  return slabs;
}

class Derivation {
 public:
  // It takes the `unreadable` blocks from peers.
  Derivation(const wire::DeriveBlocks& order, Store& store, std::set<BlockKey>& unreadable)
      : order_(order),
        store_(store),
        unreadable_(unreadable),
        geometry_(from_wire(order.geometry())),
        own_(order.inputs_size()) {
    validate(order.formula(), order.inputs_size());
    require_wire(
        order.corner() < geometry_.block_count() && order.edge() > 0 && order.edge() <= kMostEdge / geometry_.block,
        "cube");
    blocks_ = geometry_.cell_around(geometry_.block_at(order.corner()), order.edge());
    box_.voxels = geometry_.voxels_of(blocks_, 0, kUploadMargin);
    for (int input = 0; input < order.inputs_size(); ++input) {
      size_t bytes = 0;
      for (const wire::SourcedBlocks& set : order.inputs(input).blocks()) bytes += find(input, set);
      require_wire(bytes == box_.bytes(), "list of blocks");
    }
  }

  size_t memory_bytes() const { return (2 + own_.size()) * box_.bytes(); }

  // The parts in which the inputs are fetched. One, unless memory is short or a peer would send too much at once.
  std::vector<LevelBox> stages(size_t room_bytes) const {
    const size_t planes = box_.voxels.size(2), plane_bytes = memory_bytes() / planes;
    const size_t most = largest_cut_bytes_ > kMaxBoxBytes ? kMaxBoxBytes * planes / box_.bytes() : planes;
    return slabs_of(box_, static_cast<int>(std::min(std::max(room_bytes / plane_bytes, kFewestPlanes), most)));
  }

  Async<> fetch(Endpoint& endpoint, LevelBox stage, std::stop_token stop) {
    const std::function fetch_one = [&](size_t n) -> Async<> {
      PeerCut& part = cuts_[n].of_stage = cuts_[n].whole;
      part.box = stage;
      std::erase_if(part.blocks, [&](const BlockKey& key) { return stage.part_in(geometry_, key.block).bytes() == 0; });
      if (!part.blocks.empty()) cuts_[n].voxels = co_await cut_from_peers(endpoint, part, stop);
    };
    co_await for_each_index(cuts_.size(), kPeersAtOnce, fetch_one);
  }

  // Its result is worthless if it finds more of its own copies unreadable.
  void work_out(const LevelBox& stage, const Pace& pace) {
    pace();
    values_.resize(box_.voxels.count());
    std::vector<std::vector<float>> slabs(own_.size());
    for (const LevelBox& slab : slabs_of(stage, kSlabPlanes)) {
      std::vector<const float*> inputs;
      for (int input = 0; input < std::ssize(own_); ++input) {
        slabs[input].resize(slab.voxels.count());
        read(input, slab, slabs[input], pace);
        inputs.push_back(slabs[input].data());
      }
      evaluate(order_.formula(), geometry_, slab, inputs, &values_[box_.voxels.offset(slab.voxels.low)]);
      pace();
    }
    for (Cut& cut : cuts_) cut.voxels = {};
  }

  // `give_way` does not throw, so a write that has begun is finished.
  wire::MadeBlocks save(const Pace& pace, const Pace& give_way) {
    BlockBatch batch(from_wire(order_.of()), geometry_);
    batch.voxels.reserve(ample_coded_bytes(stored_bytes(geometry_, blocks_)));
    wire::MadeBlocks made;
    for (int64_t n = 0; n < blocks_.count(); ++n) {
      pace();
      const BlockId block = geometry_.block_id(blocks_.at(n));
      BlockLevels levels = cut_levels(geometry_, block, box_.voxels, values_);
      if (n + 1 == blocks_.count()) values_ = std::vector<float>();
      batch.add(block, std::move(levels));
      *made.add_blocks() = to_wire(batch.blocks.back());
    }
    put_blocks(store_, batch.put, std::as_bytes(std::span(batch.voxels)), give_way);
    made.set_room_bytes(store_.room_bytes());
    return made;
  }

 private:
  struct Cut {
    int input = 0;
    PeerCut whole, of_stage;
    Attachment voxels;
  };

  // Gives the bytes that they fill of the box.
  size_t find(int input, const wire::SourcedBlocks& set) {
    PeerCut cut{geometry_, box_, {}, {set.sources().begin(), set.sources().end()}, order_.inputs(input).grant()};
    size_t all_bytes = 0, cut_bytes = 0;
    for (const BlockKey& key : from_wire(set.blocks())) {
      require_wire(key.block < geometry_.block_count(), "block");
      const size_t bytes = box_.part_in(geometry_, key.block).bytes();
      const bool is_own = store_.has(key) && !unreadable_.contains(key);
      (is_own ? own_[input] : cut.blocks).push_back(key);
      all_bytes += bytes;
      if (!is_own) cut_bytes += bytes;
    }
    largest_cut_bytes_ = std::max(largest_cut_bytes_, cut_bytes);
    if (!cut.blocks.empty()) cuts_.push_back({input, std::move(cut)});
    return all_bytes;
  }

  void read(int input, const LevelBox& slab, std::span<float> values, const Pace& pace) {
    for (const BlockKey& key : own_[input]) {
      const IndexBox part = slab.part_in(geometry_, key.block).voxels;
      if (part.count() == 0 || unreadable_.contains(key)) continue;
      try {
        const Voxels stored = store_.read(key, 0, part);
        require_wire(stored.box.contains(part), "geometry");
        copy_overlap(stored.box, stored.values, slab.voxels, values);
      } catch (const Fault&) {
        unreadable_.insert(key);
      }
      pace();
    }
    for (const Cut& cut : cuts_) {
      if (cut.input != input) continue;
      std::span rest(reinterpret_cast<const float*>(cut.voxels.bytes().data()), cut.voxels.size() / sizeof(float));
      for (const BlockKey& key : cut.of_stage.blocks) {
        const IndexBox part = cut.of_stage.box.part_in(geometry_, key.block).voxels;
        copy_overlap(part, rest, slab.voxels, values);
        rest = rest.subspan(part.count());
      }
    }
  }

  const wire::DeriveBlocks& order_;
  Store& store_;
  std::set<BlockKey>& unreadable_;
  const Geometry geometry_;
  IndexBox blocks_;
  LevelBox box_;                            // With the margin.
  std::vector<std::vector<BlockKey>> own_;  // By input.
  std::vector<Cut> cuts_;
  size_t largest_cut_bytes_ = 0;
  std::vector<float> values_;  // Of the box.
};

}  // namespace

DeriveService::DeriveService(Node& node, Store& store, NewBlockRoom& memory, Pace pace, std::function<double()> cores)
    : node_(node), store_(store), memory_(memory), pace_(std::move(pace)), cores_(std::move(cores)) {
  node.router().serve<wire::DeriveBlocks, wire::MadeBlocks>(Role::gateway,
                                                            std::bind_front(&DeriveService::derive, this));
}

Async<Parcel<wire::MadeBlocks>> DeriveService::derive(Incoming<wire::DeriveBlocks> call) {
  if (!threads_) threads_.emplace(std::min(usable_cores(), kMostThreads));
  const Pace pace = [&] {
    pace_();
    require_not_stopped(call.stop);
  };
  std::set<BlockKey> unreadable;
  while (true) {
    Derivation derivation(call.message, store_, unreadable);
    // One fetches while another is worked out. If all began at once, they would crowd out reads and repair, and none
    // would end before the gateway took the holder for stuck.
    const auto at_once = static_cast<size_t>(std::max(std::ceil(2 * cores_()), 1.0));
    const std::shared_ptr<void> turn = co_await turns_.take(derivation.memory_bytes(), at_once);
    const std::shared_ptr<void> room = co_await memory_.take(derivation.memory_bytes());
    const size_t unreadable_before = unreadable.size();
    for (const LevelBox& stage : derivation.stages(working_bytes(node_.config()))) {
      co_await derivation.fetch(node_.endpoint(), stage, call.stop);
      const std::shared_ptr<void> excess = co_await memory_.take_excess(derivation.memory_bytes());
      const auto work_out = [&] { derivation.work_out(stage, pace); };
      co_await run_on(*threads_, work_out);
    }
    if (unreadable.size() > unreadable_before) continue;
    const std::shared_ptr<void> excess = co_await memory_.take_excess(derivation.memory_bytes());
    const auto save = [&] { return Parcel<wire::MadeBlocks>{derivation.save(pace, pace_)}; };
    co_return co_await run_on(*threads_, save);
  }
}

}  // namespace dlvr
