#include "gateway/api/voxel_routes.h"

#include <fmt/format.h>

#include <cstring>

#include "common/protocol/dataset_json.h"
#include "common/volume/leaf_cut.h"
#include "gateway/api/caller.h"

namespace dlvr {
namespace {

// "min=0,0,8&level=1" becomes {"min": [0, 0, 8], "level": 1}.
Json options_of(const Call& call) {
  Json json = call.query_json();
  for (const auto& [key, value] : json.items()) {
    const std::string text = value;
    if (key == "level" || key == "tier") value = parse_json(text, key);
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

int tier_of(const JsonField& options) {
  const auto stated = options.find("tier");
  return stated ? static_cast<int>(stated->integer(0, kMaxTier)) : 0;
}

LevelBox box_of(const JsonField& options, const Geometry& geometry) {
  const Level level = level_of(options);
  LevelBox box{level, geometry.voxels_of(geometry.grid(), level), tier_of(options)};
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

// What holders will read for it, up to the most that a uniform dataset's box may need.
size_t block_bytes(const BlockTree& tree, const LevelBox& box) {
  size_t bytes = 0;
  for (const BlockId leaf : leaves_meeting(tree, box)) bytes += LeafCut(tree, leaf, box).leaf_bytes();
  return std::min(bytes, kMaxBoxBlockBytes);
}

// In the tier of the leaf that holds it.
LevelBox voxel_at(const BlockTree& tree, Level level, const Vec3& point) {
  LevelBox box = LevelBox::meeting(tree.geometry(tree.finest_tier()), 0, {point, point}, "at");
  const TreeBox finest = TreeBox::block(box.blocks(tree.geometry()).low, tree.finest_tier());
  const int tier = tree.leaf(tree.id_of(finest)).tier;
  return {level, rescaled(box.voxels, tier - finest.tier - level), tier};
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
  options.allow_only({"min", "max", "level", "tier", "dataset_id"});
  BlockPath path = path_of(call, options);
  const BlockTree tree = co_await call.api.data.tree_to_read(path, tier_of(options));
  const LevelBox box = box_of(options, tree.geometry(tier_of(options)));
  const auto count = [&] { return block_bytes(tree, box); };
  size_t to_read = box.block_bytes(tree.geometry(box.tier));
  if (!tree.is_uniform()) to_read = co_await call.off_loop(count);
  const auto moving = call.deadline->pause();
  co_await call.begin_read(box.bytes());
  const FairShare::Share cutting = co_await turn_to_cut(call, to_read);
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
  const BlockTree tree = co_await call.api.data.tree_to_read(path, 0);
  const LevelBox box = voxel_at(tree, level_of(options), options["at"].vec3());
  const Geometry geometry = tree.geometry(box.tier);
  const FairShare::Share cutting = co_await turn_to_cut(call, box.block_bytes(geometry));
  const std::string bytes = co_await read(call, path, box);
  float value = 0;
  std::memcpy(&value, bytes.data(), sizeof value);
  const Box bounds = box.bounds(geometry);
  Json answer = {{"value", std::isfinite(value) ? Json(value) : Json()},
                 {"level", box.level},
                 {"voxel", box.voxels.low},
                 {"centre", to_json(0.5 * (bounds.min + bounds.max))}};
  if (box.tier > 0) answer["tier"] = box.tier;
  co_return json_answer(answer);
}

}  // namespace dlvr
