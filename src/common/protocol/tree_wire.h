// A timestep's tree travels as its geometry with the splits. from_wire() refuses such a geometry if it has any, so code
// that knows only uniform blocks cannot mistake leaves for those.
#pragma once

#include "common/protocol/convert.h"
#include "common/volume/block_tree.h"

namespace dlvr {

wire::Geometry to_wire(const BlockTree& tree);
// Throws a Fault if it is malformed. The latest few trees are remembered, since each comes with many calls.
BlockTree tree_from_wire(const wire::Geometry& message);

struct TreeKey {
  TimestepKey of;
  uint64_t digest = 0;
  auto operator<=>(const TreeKey&) const = default;
};

wire::TreeKey to_wire(const TreeKey& key);
TreeKey from_wire(const wire::TreeKey& message);

}  // namespace dlvr
