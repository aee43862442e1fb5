#pragma once

#include <vector>

#include "store/store.h"

namespace dlvr {

// Throws a Fault unless the geometry has a region with this corner.
void validate(const Geometry& geometry, const RegionKey& region);

// Joins the coarse levels of a region's blocks into one array a level.
class RegionAssembly {
 public:
  RegionAssembly(const Geometry& geometry, const RegionKey& region);

  // `block` is one of the region's. Different blocks may be added from different threads at once.
  void add(const NewItem& block);

  // Once every block is added. The result points into this object.
  NewItem finish() const;

 private:
  Geometry geometry_;
  RegionKey region_;
  IndexBox blocks_;
  std::array<std::vector<std::byte>, kLevels> levels_;
};

}  // namespace dlvr
