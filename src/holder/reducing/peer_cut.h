#pragma once

#include <stop_token>

#include "common/net/endpoint.h"
#include "common/protocol/storage.pb.h"
#include "common/volume/block_tree.h"
#include "common/volume/level_box.h"

namespace dlvr {

// The voxels in a box of some leaves of its tier, which the holder lacks and the same peers have.
struct PeerCut {
  size_t bytes() const;

  BlockTree tree;
  LevelBox box;
  std::vector<BlockKey> blocks;
  std::vector<wire::Source> sources;
  std::string grant;
};

// Gives them as a wire::BoxCut does, or throws a Fault. No peer works on for it afterwards, or after a stop, which must
// come on the loop.
Async<Attachment> cut_from_peers(Endpoint& endpoint, PeerCut cut, std::stop_token stop);

}  // namespace dlvr
