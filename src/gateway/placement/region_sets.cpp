#include "gateway/placement/region_sets.h"

#include <cstdio>

#include "common/base/fault.h"
#include "common/protocol/copy.h"
#include "common/volume/bundles.h"
#include "gateway/placement/census.h"

namespace dlvr {
namespace {

constexpr int kMaxRegionCopies = 1000, kMaxPartCopies = 10;
// A volume with fewer voxels is drawn so soon that its finest regions' few holders can serve all levels.
constexpr int64_t kVoxelsWorthMoreCopies = 1 << 25;

// Calls `visit` with each aligned cube of `edge` blocks.
template <class Visit>
void for_each_cell(const Geometry& geometry, int edge, Visit visit) {
  const Index3 high = geometry.grid().high;
  for (int z = 0; z < high[2]; z += edge) {
    for (int y = 0; y < high[1]; y += edge) {
      for (int x = 0; x < high[0]; x += edge) visit(geometry.cell_around({x, y, z}, edge));
    }
  }
}

}  // namespace

RegionCopies parse_region_copies(const std::string& text, int64_t part_copies) {
  if (part_copies < 0 || part_copies > kMaxPartCopies)
    throw Fault(FaultKind::bad_input, "bad_config", "policy.part_copies must be a count from 0 to 10");
  RegionCopies copies{static_cast<int>(part_copies)};
  char more = 0;
  if (std::sscanf(text.c_str(), "%5d,%5d,%5d %c", &copies[1], &copies[2], &copies[3], &more) != 3 ||
      std::ranges::min(copies) < 0 || std::ranges::max(copies) > kMaxRegionCopies) {
    throw Fault(FaultKind::bad_input, "bad_config", "policy.region_copies must be three counts, such as 3,10,110");
  }
  return copies;
}

uint64_t timestep_bytes(const PackedTree& tree) {
  if (!tree.is_uniform()) return tree.leaf_count() * block_bytes(tree.finest_geometry());
  const Geometry& geometry = tree.geometry();
  uint64_t bytes = 0;
  for (Level level = 0; level < kLevels; ++level) {
    // Each face between two blocks adds a border on both its sides.
    uint64_t voxels = 1;
    const IndexBox grid = geometry.grid(), whole = geometry.voxels_of(grid, level);
    for (int axis = 0; axis < 3; ++axis) voxels *= whole.size(axis) + 2 * kBorder * (grid.size(axis) - 1);
    bytes += voxels * sizeof(float);
  }
  return bytes;
}

std::vector<RegionSet> region_sets(const Geometry& geometry, const RegionCopies& wanted) {
  std::vector<RegionSet> sets;
  IndexBox below = IndexBox::of({0, 0, 0});
  for (Level finest = 1; finest < kLevels; ++finest) {
    const int edge = region_edge(geometry.block, finest);
    const IndexBox first = geometry.cell_around({0, 0, 0}, edge);
    const bool is_small = geometry.voxels_of(first).count() < kVoxelsWorthMoreCopies;
    if (wanted[finest] == 0 || (first == below && is_small)) continue;
    below = first;
    RegionSet& set = sets.emplace_back(RegionSet{.finest = finest, .copies = wanted[finest]});
    for_each_cell(geometry, edge, [&](const IndexBox& blocks) {
      set.corners.push_back(geometry.block_id(blocks.low));
      set.bytes += stored_bytes(geometry, blocks, finest);
    });
  }
  std::ranges::reverse(sets);
  auto allowed_bytes = static_cast<uint64_t>(kRegionAllowance * kCopies * timestep_bytes(geometry));
  for (RegionSet& set : sets) {
    set.copies = static_cast<int>(std::min<uint64_t>(set.copies, allowed_bytes / set.bytes));
    allowed_bytes -= set.copies * set.bytes;
  }
  std::erase_if(sets, [](const RegionSet& set) { return set.copies == 0; });
  if (wanted[0] > 0 && geometry.block >= kSmallestBundledBlock) {
    const auto bytes = static_cast<uint64_t>(share_for_part(wanted[0]) * timestep_bytes(geometry));
    sets.push_back({0, wanted[0], Bundles(geometry).all(), bytes});
  }
  return sets;
}

}  // namespace dlvr
