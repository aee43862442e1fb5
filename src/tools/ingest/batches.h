// Divides a timestep's blocks among writers, and a writer's blocks into the batches that it sends.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/base/share.h"
#include "common/volume/block_tree.h"

namespace dlvr {

// The shares are runs of whole placement cubes, or of leaves. They are of nearly equal length, and cover every block
// once.
std::vector<BlockId> blocks_of_share(const BlockTree& tree, int cube_edge, JobShare share);

// Neighbouring blocks of one tier that are read from the source as one box, since their margins overlap.
using Clump = std::vector<BlockId>;

// In the order of their first blocks. Up to `length` of them in a row along x are joined, whose rows a file has in one
// piece.
std::vector<Clump> clump(const BlockTree& tree, std::span<const BlockId> blocks, int length = 1);

// The voxels that the levels of these blocks are made from, in their tier.
IndexBox upload_box(const BlockTree& tree, std::span<const BlockId> blocks);

struct Destination {
  BlockId block = 0;
  std::array<HolderId, kCopies> replicas{};
  std::vector<HolderId> have_it;  // Those of them that need not be sent it, rising.
};

// What goes to the same three holders in one call.
struct UploadBatch {
  std::array<HolderId, kCopies> replicas{};
  std::vector<HolderId> have_it;
  std::vector<Clump> clumps;
  uint64_t bytes = 0;
};

// In roughly the order of the file, so that a reader's caches stay useful.
std::vector<UploadBatch> make_batches(const BlockTree& tree, std::span<const Destination> destinations);

}  // namespace dlvr
