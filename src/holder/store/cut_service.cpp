#include "holder/store/cut_service.h"

#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/volume/level_box.h"

namespace dlvr {
namespace {

LevelBox box_of(const wire::CutBox& request, const Geometry& geometry) {
  require_wire(request.low_size() == 3 && request.high_size() == 3, "box");
  require_wire(request.level() >= 0 && request.level() <= kCoarsest, "level");
  LevelBox box{.level = static_cast<Level>(request.level())};
  std::ranges::copy(request.low(), box.voxels.low.begin());
  std::ranges::copy(request.high(), box.voxels.high.begin());
  require_wire(box.lies_in(geometry), "box");
  return box;
}

Parcel<wire::BoxCut> cut_box(Store& store, const wire::CutBox& request, const Pace& pace) {
  const Geometry geometry = from_wire(request.geometry());
  const LevelBox box = box_of(request, geometry);
  std::vector<float> values;
  values.reserve(bytes_to_cut(request) / sizeof(float));
  for (const BlockKey& key : from_wire(request.blocks())) {
    const IndexBox part = box.part_in(geometry, key.block).voxels;
    const size_t start = values.size();
    const Voxels stored = store.read(key, box.level, part);
    require_wire(stored.box.contains(part), "geometry");
    values.resize(start + part.count());
    copy_overlap(stored.box, stored.values, part, std::span(values).subspan(start));
    pace();
  }
  return {{}, Attachment::of(std::move(values))};
}

}  // namespace

size_t bytes_to_cut(const wire::CutBox& request) {
  const Geometry geometry = from_wire(request.geometry());
  const LevelBox box = box_of(request, geometry);
  size_t bytes = 0;
  for (const BlockId block : request.blocks().blocks()) {
    require_wire(block < geometry.block_count(), "block");
    bytes += box.part_in(geometry, block).bytes();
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
