#include "holder/store/cut_service.h"

#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/tree_wire.h"
#include "common/volume/leaf_cut.h"

namespace dlvr {
namespace {

LevelBox box_of(const wire::CutBox& request, const BlockTree& tree) {
  require_wire(request.low_size() == 3 && request.high_size() == 3, "box");
  require_wire(request.level() >= 0 && request.level() <= kCoarsest, "level");
  require_wire(has_tier(tree.geometry(), request.tier()), "tier");
  LevelBox box{.level = static_cast<Level>(request.level()), .tier = request.tier()};
  std::ranges::copy(request.low(), box.voxels.low.begin());
  std::ranges::copy(request.high(), box.voxels.high.begin());
  require_wire(box.lies_in(tree.geometry(box.tier)), "box");
  return box;
}

Parcel<wire::BoxCut> cut_box(Store& store, const wire::CutBox& request, const Pace& pace) {
  const BlockTree tree = tree_from_wire(request.geometry());
  const LevelBox box = box_of(request, tree);
  std::vector<float> values;
  values.reserve(bytes_to_cut(request) / sizeof(float));
  for (const BlockKey& key : from_wire(request.blocks())) {
    const LeafCut cut(tree, key.block, box);
    const Voxels stored = store.read(key, cut.level(), cut.source());
    require_wire(stored.box.contains(cut.source()), "geometry");
    cut.append(stored, values);
    pace();
  }
  return {{}, Attachment::of(std::move(values))};
}

}  // namespace

size_t bytes_to_cut(const wire::CutBox& request) {
  const BlockTree tree = tree_from_wire(request.geometry());
  const LevelBox box = box_of(request, tree);
  size_t bytes = 0;
  for (const BlockId block : request.blocks().blocks()) {
    require_wire(block < tree.leaf_count(), "block");
    bytes += LeafCut(tree, block, box).bytes();
  }
  require_wire(bytes <= kMaxBoxBytes, "box");
  return bytes;
}

Async<Parcel<wire::BoxCut>> CutService::cut(Incoming<wire::CutBox> call, std::shared_ptr<const std::stop_token> stop) {
  const auto work = [&] {
    require_not_stopped(*stop);
    return cut_box(store_, call.message, [&] {
      pace_();
      require_not_stopped(*stop);
    });
  };
  co_return co_await run_on(call.from->peer().role == Role::gateway ? for_gateways_ : for_peers_, work);
}

}  // namespace dlvr
