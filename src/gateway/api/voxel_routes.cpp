#include "gateway/api/voxel_routes.h"

#include <fmt/format.h>

#include <cstring>

#include "common/protocol/dataset_json.h"
#include "gateway/api/caller.h"

namespace dlvr {
namespace {

// "min=0,0,8&level=1" becomes {"min": [0, 0, 8], "level": 1}.
Json options_of(const Call& call) {
  Json json = call.query_json();
  for (const auto& [key, value] : json.items()) {
    const std::string text = value;
    if (key == "level") value = parse_json(text, key);
    if (key == "min" || key == "max" || key == "at") value = parse_json('[' + text + ']', key);
  }
  return json;
}

BlockPath path_of(const Call& call, const JsonField& options) {
  BlockPath path{call.names[0], call.number(1, "timestep")};
  if (const auto id = options.find("dataset_id")) path.dataset_id = dataset_id_from_json(*id);
  return path;
}

Level level_of(const JsonField& options) {
  const auto stated = options.find("level");
  return static_cast<Level>(stated ? stated->integer(0, kCoarsest) : 0);
}

LevelBox box_of(const JsonField& options, const Geometry& geometry) {
  const Level level = level_of(options);
  LevelBox box{level, geometry.voxels_of(geometry.grid(), level)};
  auto& [low, high] = box.voxels;
  const auto min = options.find("min"), max = options.find("max");
  for (int axis = 0; axis < 3; ++axis) {
    if (min) low[axis] = static_cast<int32_t>(min->items(3, 3)[axis].integer(0, high[axis] - 1));
    if (max) high[axis] = static_cast<int32_t>(max->items(3, 3)[axis].integer(low[axis] + 1, high[axis]));
  }
  if (!box.is_within_limits(geometry)) {
    throw Fault(FaultKind::too_large, "too_large",
                fmt::format("a box may have {} MiB, and meet {} blocks that have {} GiB at its level: read it in "
                            "parts, or at a coarser level",
                            kMaxBoxBytes >> 20, kMaxBoxBlocks, kMaxBoxBlockBytes >> 30));
  }
  return box;
}

Async<FairShare::Share> turn_to_cut(Call& call, size_t block_bytes) {
  const Time deadline = call.user().name.empty() ? Time::max() : call.arrived + kLongestWaitForRoom;
  return call.api.blocks.turn_to_cut(call.sharer(), block_bytes, deadline);
}

Async<std::string> read(Call& call, BlockPath path, LevelBox box) {
  const std::function still_wanted = [&call] { call.require_wanted(); };
  co_return co_await call.api.data.read_box(std::move(path), box, still_wanted);
}

}  // namespace

Async<Answer> get_voxels(Call& call) {
  const auto parse = [&] { return options_of(call); };
  const Json query = co_await call.off_loop(parse);
  const JsonField options(query);
  options.allow_only({"min", "max", "level", "dataset_id"});
  BlockPath path = path_of(call, options);
  const Geometry geometry = co_await call.api.data.geometry(path);
  const LevelBox box = box_of(options, geometry);
  const auto moving = call.deadline->pause();
  co_await call.begin_read(box.bytes());
  const FairShare::Share cutting = co_await turn_to_cut(call, box.block_bytes(geometry));
  const FairShare::Share turn = co_await call.transfer->turn_with_holders();
  std::string bytes = co_await read(call, path, box);
  co_return Answer{200, std::move(bytes), "application/octet-stream"};
}

Async<Answer> get_value(Call& call) {
  const auto parse = [&] { return options_of(call); };
  const Json query = co_await call.off_loop(parse);
  const JsonField options(query);
  options.allow_only({"at", "level", "dataset_id"});
  BlockPath path = path_of(call, options);
  const Geometry geometry = co_await call.api.data.geometry(path);
  const Vec3 at = options["at"].vec3();
  const LevelBox box = LevelBox::meeting(geometry, level_of(options), {at, at}, "at");
  const FairShare::Share cutting = co_await turn_to_cut(call, box.block_bytes(geometry));
  const std::string bytes = co_await read(call, path, box);
  float value = 0;
  std::memcpy(&value, bytes.data(), sizeof value);
  const Box bounds = box.bounds(geometry);
  co_return json_answer({{"value", std::isfinite(value) ? Json(value) : Json()},
                         {"level", box.level},
                         {"voxel", box.voxels.low},
                         {"centre", to_json(0.5 * (bounds.min + bounds.max))}});
}

}  // namespace dlvr
