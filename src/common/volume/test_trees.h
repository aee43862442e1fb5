// For tests: trees written out plainly from their definition, with no help from BlockTree.
#pragma once

#include <cmath>
#include <functional>
#include <random>
#include <string>
#include <vector>

#include "common/volume/geometry.h"

namespace dlvr {

struct PlainLeaf {
  int tier = 0;
  Index3 at{};
  IndexBox voxels;
  Box bounds;
};

struct PlainTree {
  using Rule = std::function<bool(const PlainLeaf&)>;

  PlainTree(const Geometry& geometry, const Rule& is_split) : geometry(geometry) {
    for (BlockId id = 0; id < geometry.block_count(); ++id) add(0, geometry.block_at(id), is_split);
  }

  // The cube of `edge` voxels of a tier, as far as it lies in the volume.
  PlainLeaf cube(int tier, const Index3& at, int edge) const {
    PlainLeaf cube{tier, at};
    for (int axis = 0; axis < 3; ++axis) {
      const int times = geometry.shape[axis] == 1 ? 1 : 1 << tier;
      cube.voxels.low[axis] = at[axis] * edge;
      cube.voxels.high[axis] = std::min((at[axis] + 1) * edge, geometry.shape[axis] * times);
      cube.bounds.min[axis] = geometry.origin[axis] + geometry.spacing[axis] / times * cube.voxels.low[axis];
      cube.bounds.max[axis] = geometry.origin[axis] + geometry.spacing[axis] / times * cube.voxels.high[axis];
    }
    return cube;
  }

  // Its eighths that hold any voxel, as cubes of `edge` voxels of `tier`.
  std::vector<PlainLeaf> eighths(const Index3& at, int tier, int edge) const {
    std::vector<PlainLeaf> inside;
    for (int n = 0; n < 8; ++n) {
      const PlainLeaf one = cube(tier, {2 * at[0] + n % 2, 2 * at[1] + n / 2 % 2, 2 * at[2] + n / 4}, edge);
      if (one.voxels.size(0) > 0 && one.voxels.size(1) > 0 && one.voxels.size(2) > 0) inside.push_back(one);
    }
    return inside;
  }

  Geometry geometry;
  std::string split;
  std::vector<PlainLeaf> leaves;

 private:
  void add(int tier, const Index3& at, const Rule& is_split) {
    const PlainLeaf block = cube(tier, at, geometry.block);
    split += is_split(block) ? '1' : '0';
    if (split.back() == '0') return leaves.push_back(block);
    for (const PlainLeaf& child : eighths(at, tier + 1, geometry.block)) add(tier + 1, child.at, is_split);
  }
};

inline Vec3 random_point(const Box& box, std::mt19937_64& random, double beyond = 0) {
  Vec3 point;
  for (int axis = 0; axis < 3; ++axis)
    point[axis] = std::lerp(box.min[axis], box.max[axis], std::uniform_real_distribution(-beyond, 1 + beyond)(random));
  return point;
}

inline bool holds_point(const Box& box, const Vec3& point) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!(box.min[axis] <= point[axis] && point[axis] < box.max[axis])) return false;
  }
  return true;
}

// It has up to a few hundred leaves. Most such trees have partial blocks, many have axes of shape 1, and some have no
// splits. One in four is refined around a point as far as a side of 2^30 voxels allows.
inline PlainTree random_tree(uint64_t seed) {
  std::mt19937_64 random(seed);
  Geometry geometry{.block = 16 << random() % 2};
  for (int axis = 0; axis < 3; ++axis) {
    const std::array<uint64_t, 5> sides{1, 2 + random() % 8, geometry.block * (1 + random() % 3), 2 + random() % 80,
                                        2 + random() % 80};
    geometry.shape[axis] = static_cast<int32_t>(sides[random() % sides.size()]);
    geometry.origin[axis] = std::uniform_real_distribution(-10.0, 10.0)(random);
    geometry.spacing[axis] = std::uniform_real_distribution(0.1, 2.0)(random);
  }
  const Vec3 focus = random_point(geometry.bounds_of(geometry.grid()), random);
  const int64_t longest = std::max(std::ranges::max(geometry.shape), 2);
  int splits_left = seed % 8 == 1 ? 0 : 40;
  return {geometry, [&](const PlainLeaf& block) {
            if (longest << (block.tier + 1) > 1 << 30) return false;
            if (seed % 4 == 0 && holds_point(block.bounds, focus)) return true;
            return random() % (3 + 2 * block.tier) == 0 && splits_left-- > 0;
          }};
}

}  // namespace dlvr
