#pragma once

#include <vector>

#include "holder/store/store.h"

namespace dlvr {

// Throws a Fault unless the geometry has a region with this corner.
void validate(const Geometry& geometry, const RegionKey& region);

// Joins the coarse levels of a region's blocks into one array a level.
class RegionAssembly {
 public:
  RegionAssembly(const Geometry& geometry, const RegionKey& region);

  // One level of one of the region's blocks. Different blocks may be added from different threads at once.
  void add(BlockId block, const Voxels& level);

  // Once every block is added. The result points into this object.
  NewItem finish() const;

 private:
  Geometry geometry_;
  RegionKey region_;
  IndexBox blocks_;
  std::array<std::vector<float>, kLevels> levels_;
};

}  // namespace dlvr
