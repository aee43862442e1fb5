#include "common/volume/depth_order.h"

#include <cmath>
#include <numeric>

namespace dlvr {
namespace {

// A box's path down the octree: for each axis, a bit for each step. It has up to kMaxDepth steps.
struct Path {
  static constexpr int kStepsInDigit = 3, kDigits = 1 << (3 * kStepsInDigit);

  // Of the steps from this bit upwards, with the earlier steps in the higher places.
  uint32_t digit(int bit) const {
    static constexpr std::array<uint32_t, 8> kSpread{0, 01, 010, 011, 0100, 0101, 0110, 0111};
    return kSpread[halves[0] >> bit & 7] | kSpread[halves[1] >> bit & 7] << 1 | kSpread[halves[2] >> bit & 7] << 2;
  }

  std::array<uint32_t, 3> halves;
  uint32_t box;
};

// A radix sort, since a whole path would not fit in 64 bits, and most have two digits.
void sort_paths(std::vector<Path>& paths, int steps) {
  std::vector<Path> dealt(paths.size());
  for (int bit = 0; bit < steps; bit += Path::kStepsInDigit) {
    std::array<uint32_t, Path::kDigits> places{};
    for (const Path& path : paths) ++places[path.digit(bit)];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const Path& path : paths) dealt[places[path.digit(bit)]++] = path;
    paths.swap(dealt);
  }
}

// The place at `depth` of the cubes that rays start from, or of the nearest ones in the grid.
uint32_t place_of_eye(const Geometry& geometry, const Camera& camera, int axis, int depth) {
  const double in_blocks =
      camera.lens == Lens::perspective
          ? (camera.position[axis] - geometry.origin[axis]) / (geometry.spacing[axis] * geometry.block)
          : (camera.target[axis] < camera.position[axis] ? INFINITY : -INFINITY);
  const double last = std::ldexp(geometry.grid().high[axis], depth) - 1;
  return in_blocks > 0 ? static_cast<uint32_t>(std::min(std::ldexp(in_blocks, depth), last)) : 0;
}

// One axis's share of a path, with a 0 wherever it takes the half that rays meet first. That is the eye's half for as
// long as the path follows the eye's, and afterwards the half that faces the eye.
uint32_t far_halves(uint32_t place, uint32_t eye) {
  return (place > eye ? place : ~place) & ((1U << std::bit_width(place ^ eye)) - 1);
}

}  // namespace

std::vector<uint32_t> front_to_back(const Geometry& geometry, const Camera& camera, std::span<const TreeBox> boxes) {
  int deepest = 0;
  for (const TreeBox& box : boxes) deepest = std::max<int>(deepest, box.depth);
  const std::array eye{place_of_eye(geometry, camera, 0, deepest), place_of_eye(geometry, camera, 1, deepest),
                       place_of_eye(geometry, camera, 2, deepest)};
  std::vector<Path> paths(boxes.size());
  uint32_t used = 0;
  for (uint32_t n = 0; n < boxes.size(); ++n) {
    // A box's low corner stands for it, since its path parts from every other box's before it ends.
    const Index3 corner = boxes[n].places_at(deepest).low;
    const uint32_t x = far_halves(corner[0], eye[0]), y = far_halves(corner[1], eye[1]),
                   z = far_halves(corner[2], eye[2]);
    paths[n] = {{x, y, z}, n};
    used |= x | y | z;
  }
  sort_paths(paths, std::bit_width(used));
  std::vector<uint32_t> order(paths.size());
  std::ranges::transform(paths, order.begin(), &Path::box);
  return order;
}

// A ray passes each plane between the cubes of one depth once at most.
uint32_t most_layers(std::span<const TreeBox> boxes) {
  struct Extent {
    int64_t count = 0;
    Index3 low{INT32_MAX, INT32_MAX, INT32_MAX}, high{};
  };
  std::array<Extent, kMaxDepth + 1> by_depth;
  for (const TreeBox& box : boxes) {
    auto& [count, low, high] = by_depth[box.depth];
    ++count;
    for (int axis = 0; axis < 3; ++axis)
      low[axis] = std::min(low[axis], box.at[axis]), high[axis] = std::max(high[axis], box.at[axis]);
  }
  int64_t layers = 0;
  for (const auto& [count, low, high] : by_depth) {
    if (count > 0) layers += std::min(count, int64_t{1} + (high[0] - low[0]) + (high[1] - low[1]) + (high[2] - low[2]));
  }
  return static_cast<uint32_t>(layers);
}

}  // namespace dlvr
