// What holders say of a timestep's blocks, for the catalog to record. One holder may be hostile, and can forge voxels
// that match a fingerprint. So a block's hash goes on record only if two holders give the same.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "image/packing/block_packer.h"

namespace dlvr {

class Testimonies {
 public:
  void add(HolderId holder, const PackedBlock& block);

  // How many more holders must speak, at the least, before two agree.
  int witnesses_wanted(BlockId block) const;
  // Holders contradict each other, and no two agree.
  bool is_disputed(BlockId block) const;
  // What two holders say, or else what the only one says, without its hash. Nothing if it is disputed or unheard of.
  std::optional<PackedBlock> verdict(BlockId block) const;

 private:
  struct Claim {
    PackedBlock block;
    std::set<HolderId> holders;
  };

  const Claim* best_claim(BlockId block) const;

  std::map<BlockId, std::vector<Claim>> claims_;
};

}  // namespace dlvr
