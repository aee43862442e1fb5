#include "holder/reducing/derive_service.h"

#include "common/base/machine.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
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

  Async<> fetch(Endpoint& endpoint, std::stop_token stop) {
    const std::function fetch_one = [&](size_t n) -> Async<> {
      cuts_[n].voxels = co_await cut_from_peers(endpoint, cuts_[n].wanted, stop);
    };
    co_await for_each_index(cuts_.size(), kPeersAtOnce, fetch_one);
  }

  // Nothing if it finds more of its own copies unreadable.
  std::optional<wire::Derived> make(const Pace& give_way, const std::stop_token& stop) {
    require_not_stopped(stop);
    const Pace pace = [&] {
      give_way();
      require_not_stopped(stop);
    };
    const size_t unreadable_before = unreadable_.size();
    std::vector<float> values(box_.voxels.count());
    std::vector<std::vector<float>> slabs(own_.size());
    for (LevelBox slab = box_; slab.voxels.low[2] < box_.voxels.high[2]; slab.voxels.low[2] += kSlabPlanes) {
      slab.voxels.high[2] = std::min(slab.voxels.low[2] + kSlabPlanes, box_.voxels.high[2]);
      std::vector<const float*> inputs;
      for (int input = 0; input < std::ssize(own_); ++input) {
        slabs[input].resize(slab.voxels.count());
        read(input, slab, slabs[input], pace);
        inputs.push_back(slabs[input].data());
      }
      evaluate(order_.formula(), geometry_, slab, inputs, &values[box_.voxels.offset(slab.voxels.low)]);
      pace();
    }
    if (unreadable_.size() > unreadable_before) return std::nullopt;
    BlockBatch batch(from_wire(order_.of()), geometry_);
    wire::Derived made;
    for (int64_t n = 0; n < blocks_.count(); ++n) {
      pace();
      batch.add(geometry_.block_id(blocks_.at(n)), box_.voxels, values);
      made.add_fingerprints(batch.blocks.back().fingerprint);
      made.mutable_summaries()->append(reinterpret_cast<const char*>(&batch.blocks.back().summary), sizeof(Summary));
    }
    put_blocks(store_, batch.put, std::as_bytes(std::span(batch.voxels)), give_way);
    made.set_room_bytes(store_.room_bytes());
    return made;
  }

 private:
  struct Cut {
    int input = 0;
    PeerCut wanted;
    Attachment voxels;
  };

  // Gives the bytes that they fill of the box.
  size_t find(int input, const wire::SourcedBlocks& set) {
    PeerCut cut{geometry_, box_, {}, {set.sources().begin(), set.sources().end()}, order_.inputs(input).grant()};
    size_t all_bytes = 0;
    for (const BlockKey& key : from_wire(set.blocks())) {
      require_wire(key.block < geometry_.block_count(), "block");
      all_bytes += box_.part_in(geometry_, key.block).bytes();
      (store_.has(key) && !unreadable_.contains(key) ? own_[input] : cut.blocks).push_back(key);
    }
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
      for (const BlockKey& key : cut.wanted.blocks) {
        const IndexBox part = box_.part_in(geometry_, key.block).voxels;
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
};

}  // namespace

DeriveService::DeriveService(Node& node, Store& store, Pace pace, std::function<double()> cores)
    : node_(node), store_(store), pace_(std::move(pace)), cores_(std::move(cores)) {
  node.router().serve<wire::DeriveBlocks, wire::Derived>(Role::gateway, std::bind_front(&DeriveService::derive, this));
  node.router().on<wire::StopDeriving>(
      Role::gateway, [this](const Incoming<wire::StopDeriving>& in) { calls_.stop(in.from, in.message.id()); });
}

Async<Parcel<wire::Derived>> DeriveService::derive(Incoming<wire::DeriveBlocks> call) {
  const auto stop = calls_.begin(call.from, call.message.id());
  if (!threads_) threads_.emplace(std::min(usable_cores(), kMostThreads));
  std::set<BlockKey> unreadable;
  while (true) {
    Derivation derivation(call.message, store_, unreadable);
    // One fetches while another is worked out. If all began at once, they would crowd out reads and repair, and none
    // would end before the gateway took the holder for stuck.
    const auto at_once = static_cast<size_t>(std::max(std::ceil(2 * cores_()), 1.0));
    const std::shared_ptr<void> room = co_await memory_.take(derivation.memory_bytes(), at_once);
    co_await derivation.fetch(node_.endpoint(), *stop);
    const auto work = [&] { return derivation.make(pace_, *stop); };
    std::optional<wire::Derived> made = co_await run_on(*threads_, work);
    if (made) co_return Parcel<wire::Derived>{std::move(*made)};
  }
}

}  // namespace dlvr
