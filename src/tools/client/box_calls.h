#pragma once

#include <span>
#include <string>

#include "common/volume/block_tree.h"
#include "common/volume/level_box.h"
#include "tools/client/client.h"

namespace dlvr {

// A gateway is silent while it waits for room, and for the holders' disks.
constexpr Duration kReadTimeout = std::chrono::seconds(120);

// One timestep of a dataset, as a client knows it.
struct RemoteTimestep {
  // Without a timestep, the first that is ready.
  RemoteTimestep(Client& client, const std::string& name, std::optional<uint32_t> timestep);

  // Of a call on this timestep, with a query that more may be added to.
  std::string path(const std::string& call) const;

  // A uniform dataset's has no splits.
  BlockTree tree(Client& client) const;

  Json description;
  Geometry geometry;
  uint32_t timestep;
};

// Fills `values` with a box of any size, in several calls at once.
void read_box(const Access& access, const RemoteTimestep& from, const LevelBox& box, std::span<float> values);

}  // namespace dlvr
