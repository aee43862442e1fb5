#include "tools/source/star.h"

#include <fmt/core.h>

#include <cmath>
#include <queue>

#include "common/base/fault.h"
#include "tools/source/refined_volume.h"
#include "tools/source/synthetic.h"

// clang-format off
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tools/source/star.cpp"
#include <hwy/foreach_target.h>
#include "tools/source/noise-inl.h"
// clang-format on

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

// The position counts from the core. The shells lie where the radius is 1.5 times a power of two.
Floats density(Floats px, Floats py, Floats pz, uint32_t seed) {
  const Floats radius = hn::Sqrt(px * px + py * py + pz * pz) + all(1e-12F);
  const Words exponent = hn::And(hn::BitCast(kWords, radius), word(0x7F80'0000));
  const Floats octave = hn::BitCast(kFloats, exponent), within = radius / octave;
  // Each shell takes its eddies from another place.
  const Floats shift = all(0.8F * 0x1p-31F) * lattice_value(exponent);
  const Floats x = all(0.4F) * px / octave + shift, y = all(0.4F) * py / octave, z = all(0.4F) * pz / octave;
  const Floats lobes = turbulence(x, y, z, 2.5F, 6, seed + 100), eddies = turbulence(x, y, z, 8, 40, seed);

  const Floats fading = all(4) * (within - all(1)) * (all(2) - within);
  const Floats shell = bump((within - all(1.5F) + all(0.3F) * lobes + all(0.04F) * eddies) / all(0.04F));
  return (all(0.03F) * exp(all(3) * fading * eddies) + fading * shell * exp(all(3) * eddies)) / radius;
}

// `places` has the positions of the voxels' centres along each axis.
void generate_star(const std::array<std::vector<float>, 3>& places, uint32_t seed, float* out) {
  const size_t lanes = hn::Lanes(kFloats), width = places[0].size();
  std::vector<float> row = places[0];
  row.resize(width + lanes);
  HWY_ALIGN float packet[hn::MaxLanes(kFloats)];
  for (const float z : places[2]) {
    for (const float y : places[1]) {
      for (size_t x = 0; x < width; x += lanes) {
        hn::Store(density(hn::LoadU(kFloats, &row[x]), all(y), all(z), seed), kFloats, packet);
        out = std::copy_n(packet, std::min(lanes, width - x), out);
      }
    }
  }
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(generate_star);

namespace {

// In a volume that runs from -1 to 1. It lies on no block's face.
constexpr std::array kCore{0.031, -0.017, 0.011};

// Where a voxel's face or centre lies along an axis of so many voxels, as density() takes it.
double from_core(double voxels, int32_t side, int axis, uint32_t timestep) {
  return side == 1 ? 0 : (2 * voxels / side - 1 - kCore[axis]) / (1 + timestep % 32 / 32.0);
}

// A block's size over its distance from the core, and more if a shell passes through it.
double need_of(const LeafTree& grid, const TierBlock& block, uint32_t timestep) {
  const IndexBox voxels = grid.voxels_of(block);
  const Index3 shape = grid.geometry(block.tier).shape;
  Vec3 nearest{}, farthest{};
  for (int axis = 0; axis < 3; ++axis) {
    const double low = from_core(voxels.low[axis], shape[axis], axis, timestep),
                 high = from_core(voxels.high[axis], shape[axis], axis, timestep);
    nearest[axis] = std::clamp(0.0, low, high), farthest[axis] = std::max(-low, high);
  }
  const double near = std::sqrt(dot(nearest, nearest)), far = std::sqrt(dot(farthest, farthest));
  if (near == 0) return HUGE_VAL;
  return std::ldexp(std::ilogb(near / 1.5) == std::ilogb(far / 1.5) ? 1 : 1.5, -block.tier) / near;
}

void write_digits(const LeafTree& grid, const std::set<TierBlock>& split, const TierBlock& block, std::string& digits) {
  digits += split.contains(block) ? '1' : '0';
  for (int octant = 0; octant < 8 && split.contains(block); ++octant) {
    if (grid.is_in_volume(block.child(octant))) write_digits(grid, split, block.child(octant), digits);
  }
}

}  // namespace

std::set<std::string> names_of_synthetic_kinds() {
  std::set<std::string> names{kStarKind};
  for (const auto& [name, _] : synthetic_kinds()) names.insert(name);
  return names;
}

LeafTree star_tree(const Geometry& geometry, uint32_t timestep, int tiers, int most_leaves) {
  const auto refuse = [&](const std::string& why) {
    throw Fault(FaultKind::bad_input, "bad_tree", fmt::format("a star of {} tiers {}", tiers, why));
  };
  if (std::ldexp(std::ranges::max(geometry.shape), tiers - 1) > 0x1p30) refuse("would have sides of over 2^30 voxels");
  const LeafTree grid(geometry);
  std::priority_queue<std::pair<double, TierBlock>> candidates;
  int leaves = 0, tiers_reached = 1;
  const auto add_leaf = [&](const TierBlock& block) {
    ++leaves, tiers_reached = std::max(tiers_reached, block.tier + 1);
    if (block.tier + 1 < tiers) candidates.emplace(need_of(grid, block, timestep), block);
  };
  for (BlockId root = 0; root < grid.leaf_count(); ++root) add_leaf(grid.leaf(root));
  std::set<TierBlock> split;
  while (!candidates.empty() && leaves + 7 <= most_leaves) {
    const TierBlock block = candidates.top().second;
    candidates.pop();
    split.insert(block), --leaves;
    for (int octant = 0; octant < 8; ++octant) {
      if (grid.is_in_volume(block.child(octant))) add_leaf(block.child(octant));
    }
  }
  if (tiers_reached < tiers || leaves > most_leaves) refuse(fmt::format("needs more than {} leaves", most_leaves));
  std::string digits;
  for (BlockId root = 0; root < grid.leaf_count(); ++root) write_digits(grid, split, grid.leaf(root), digits);
  return {geometry, std::move(digits)};
}

std::unique_ptr<VolumeSource> make_star(LeafTree tree, uint32_t timestep, uint32_t seed, double memory_bytes) {
  const auto read_leaf = [timestep, seed](BlockId id, const LeafTree& leaves, std::span<float> values) {
    const TierBlock leaf = leaves.leaf(id);
    const IndexBox voxels = leaves.voxels_of(leaf);
    const Index3 shape = leaves.geometry(leaf.tier).shape;
    std::array<std::vector<float>, 3> places;
    for (int axis = 0; axis < 3; ++axis) {
      for (int32_t n = voxels.low[axis]; n < voxels.high[axis]; ++n)
        places[axis].push_back(static_cast<float>(from_core(n + 0.5, shape[axis], axis, timestep)));
    }
    HWY_DYNAMIC_DISPATCH(generate_star)(places, 1000 * seed, values.data());
  };
  return std::make_unique<RefinedVolume>(std::move(tree), read_leaf, memory_bytes);
}

}  // namespace dlvr
#endif
