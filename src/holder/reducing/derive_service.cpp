#include "holder/reducing/derive_service.h"

#include "common/base/machine.h"
#include "common/net/parallel.h"
#include "common/net/source.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/voxels.pb.h"
#include "holder/reducing/evaluator.h"
#include "holder/store/answers.h"
#include "image/packing/block_packer.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMostThreads = 8;
constexpr size_t kPeersAtOnce = 16;
constexpr int kMostEdge = 512;  // In voxels.

// The inputs are in memory for so many planes at a time.
constexpr int kSlabPlanes = 80;

// Its peers are all deriving too, and a cut that is asked of a second one still runs on the first.
constexpr Duration kPatience = 3s, kLeastTimeout = 10s;
constexpr double kSlowBytesPerS = 1e6;

// Some blocks of one input, which the holder lacks and the same peers have.
struct PeerCut {
  int input = 0;
  std::vector<wire::Source> sources;
  wire::CutBox request;
  size_t bytes = 0;
  Attachment voxels;
};

Async<Attachment> cut_from(Endpoint& endpoint, std::shared_ptr<const PeerCut> cut, size_t source) {
  const ConnectionPtr peer = co_await dial_source(endpoint, cut->sources[source]);
  const auto reply = co_await peer->transfer<wire::BoxCut>(cut->request, kLeastTimeout);
  require_wire(reply.attachment.size() == cut->bytes, "attachment");
  co_return reply.attachment;
}

class Derivation {
 public:
  Derivation(const wire::DeriveBlocks& order, Store& store)
      : order_(order), store_(store), geometry_(from_wire(order.geometry())), own_(order.inputs_size()) {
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

  Async<> fetch(Endpoint& endpoint) {
    const std::function fetch_one = [&](size_t n) -> Async<> {
      const std::shared_ptr<PeerCut> cut = cuts_[n];
      if (cut->sources.empty()) throw Fault(FaultKind::unavailable, "no_live_copy", "no holder of an input is up");
      const Duration patience = kPatience + from_seconds(static_cast<double>(cut->bytes) / kSlowBytesPerS);
      const Hedging hedging{cut->sources.size(), patience, Time::max(), [](size_t) { return Time(); }};
      const std::function ask = [&endpoint, cut](size_t source) { return cut_from(endpoint, cut, source); };
      cut->voxels = co_await first_success(hedging, ask);
    };
    co_await for_each_index(cuts_.size(), kPeersAtOnce, fetch_one);
  }

  wire::Derived make(const Pace& pace) const {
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
    }
    BlockBatch batch(from_wire(order_.of()), geometry_);
    wire::Derived made;
    for (int64_t n = 0; n < blocks_.count(); ++n) {
      pace();
      batch.add(geometry_.block_id(blocks_.at(n)), box_.voxels, values);
      made.add_fingerprints(batch.blocks.back().fingerprint);
      made.mutable_summaries()->append(reinterpret_cast<const char*>(&batch.blocks.back().summary), sizeof(Summary));
    }
    put_blocks(store_, batch.put, std::as_bytes(std::span(batch.voxels)), pace);
    made.set_room_bytes(store_.room_bytes());
    return made;
  }

 private:
  // Gives the bytes that they fill of the box.
  size_t find(int input, const wire::SourcedBlocks& set) {
    PeerCut cut{input, {set.sources().begin(), set.sources().end()}};
    size_t all_bytes = 0;
    for (const BlockKey& key : from_wire(set.blocks())) {
      require_wire(key.block < geometry_.block_count(), "block");
      const size_t bytes = box_.part_in(geometry_, key.block).bytes();
      all_bytes += bytes;
      if (store_.has(key)) {
        own_[input].push_back(key);
      } else {
        add_key(*cut.request.mutable_blocks(), key);
        cut.bytes += bytes;
      }
    }
    if (cut.bytes == 0) return all_bytes;
    *cut.request.mutable_geometry() = order_.geometry();
    cut.request.mutable_low()->Add(box_.voxels.low.begin(), box_.voxels.low.end());
    cut.request.mutable_high()->Add(box_.voxels.high.begin(), box_.voxels.high.end());
    cut.request.set_grant(order_.inputs(input).grant());
    cuts_.push_back(std::make_shared<PeerCut>(std::move(cut)));
    return all_bytes;
  }

  void read(int input, const LevelBox& slab, std::span<float> values, const Pace& pace) const {
    for (const BlockKey& key : own_[input]) {
      const IndexBox part = slab.part_in(geometry_, key.block).voxels;
      if (part.count() == 0) continue;
      const Voxels stored = store_.read(key, 0, part);
      require_wire(stored.box.contains(part), "geometry");
      copy_overlap(stored.box, stored.values, slab.voxels, values);
      pace();
    }
    for (const std::shared_ptr<PeerCut>& cut : cuts_) {
      if (cut->input != input) continue;
      std::span rest(reinterpret_cast<const float*>(cut->voxels.bytes().data()), cut->bytes / sizeof(float));
      for (const BlockId block : cut->request.blocks().blocks()) {
        const IndexBox part = box_.part_in(geometry_, block).voxels;
        copy_overlap(part, rest, slab.voxels, values);
        rest = rest.subspan(part.count());
      }
    }
  }

  const wire::DeriveBlocks& order_;
  Store& store_;
  const Geometry geometry_;
  IndexBox blocks_;
  LevelBox box_;                            // With the margin.
  std::vector<std::vector<BlockKey>> own_;  // By input.
  std::vector<std::shared_ptr<PeerCut>> cuts_;
};

}  // namespace

DeriveService::DeriveService(Node& node, Store& store, Pace pace) : node_(node), store_(store), pace_(std::move(pace)) {
  node.router().serve<wire::DeriveBlocks, wire::Derived>(Role::gateway, std::bind_front(&DeriveService::derive, this));
}

Async<Parcel<wire::Derived>> DeriveService::derive(Incoming<wire::DeriveBlocks> call) {
  Derivation derivation(call.message, store_);
  const std::shared_ptr<void> room = co_await memory_.take(derivation.memory_bytes());
  co_await derivation.fetch(node_.endpoint());
  if (!threads_) threads_.emplace(std::min(usable_cores(), kMostThreads));
  const auto work = [&] { return Parcel<wire::Derived>{derivation.make(pace_)}; };
  co_return co_await run_on(*threads_, work);
}

}  // namespace dlvr
