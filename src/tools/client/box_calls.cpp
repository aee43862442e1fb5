#include "tools/client/box_calls.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "common/base/fault.h"
#include "common/base/parallel.h"
#include "common/protocol/dataset_json.h"
#include "common/volume/voxels.h"

namespace dlvr {
namespace {

constexpr size_t kCallsAtOnce = 6;
// Parts stay this far within a gateway's limits, so that several fit into a user's share.
constexpr size_t kPartOfLimits = 8;

// Halves the box between blocks, so that no block is read twice.
void add_parts(const Geometry& geometry, const LevelBox& box, std::vector<LevelBox>& parts) {
  const IndexBox blocks = box.blocks(geometry);
  if (blocks.count() == 1 || box.is_within_limits(geometry, kPartOfLimits)) return parts.push_back(box);
  const int axis = blocks.size(2) > 1 ? 2 : blocks.size(1) > 1 ? 1 : 0;
  LevelBox near = box, far = box;
  near.voxels.high[axis] = (blocks.low[axis] + blocks.size(axis) / 2) * (geometry.block >> box.level);
  far.voxels.low[axis] = near.voxels.high[axis];
  add_parts(geometry, near, parts);
  add_parts(geometry, far, parts);
}

Json describe(Client& client, const std::string& name) {
  validate_name(name);
  return client.call_json("GET", "/v1/datasets/" + name);
}

uint32_t first_ready(const Json& description) {
  const Json& ready = description.at("ready");
  if (description.value("recovering", false) && (ready.empty() || ready[0] != 0)) {
    throw Fault(FaultKind::conflict, "not_recovered",
                "the catalog is recovering, and may not know the first timestep yet: name one, or try later");
  }
  return ready.empty() ? 0 : ready[0].get<uint32_t>();
}

}  // namespace

RemoteTimestep::RemoteTimestep(Client& client, const std::string& name, std::optional<uint32_t> timestep)
    : description(describe(client, name)),
      geometry(dataset_from_json(name, description).geometry),
      timestep(timestep ? *timestep : first_ready(description)) {}

std::string RemoteTimestep::path(const std::string& call) const {
  return fmt::format("/v1/datasets/{}/timesteps/{}/{}?dataset_id={}", description.at("name").get<std::string>(),
                     timestep, call, description.at("id").get<std::string>());
}

BlockTree RemoteTimestep::tree(Client& client) const {
  if (!description.value("refined", false)) return BlockTree(geometry);
  return BlockTree::parse(geometry, client.call_json("GET", path("leaves")).at("split").get<std::string>());
}

void read_box(const Access& access, const RemoteTimestep& from, const LevelBox& box, std::span<float> values) {
  std::vector<LevelBox> parts;
  add_parts(BlockTree(from.geometry).geometry(box.tier), box, parts);
  const Access all = Client(access).learn_gateways();
  for_each_in_parallel(parts.size(), kCallsAtOnce, [&](size_t n) {
    const IndexBox& part = parts[n].voxels;
    const std::string path = fmt::format("{}&level={}&tier={}&min={}&max={}", from.path("voxels"), int{box.level},
                                         box.tier, fmt::join(part.low, ","), fmt::join(part.high, ","));
    const std::string bytes = body_or_throw(Client(all).call({"GET", path}, kReadTimeout));
    if (bytes.size() != parts[n].bytes()) throw Fault(FaultKind::unavailable, "bad_answer", "a box has the wrong size");
    copy_overlap(part, {reinterpret_cast<const float*>(bytes.data()), bytes.size() / sizeof(float)}, box.voxels,
                 values);
  });
}

}  // namespace dlvr
