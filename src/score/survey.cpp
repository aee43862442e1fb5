#include "score/survey.h"

#include <algorithm>
#include <ranges>

namespace dlvr {
namespace {

constexpr double kRaysAcross = 48;
constexpr int kSamplesInPatchyBlock = 3;
constexpr float kFaintestDepth = 0.004f;  // What moves a pixel by one 8-bit level.

// Close to exp(-depth) while that is large.
float transmittance(float depth) { return 1 / (1 + depth * (1 + depth * (0.5f + depth * 0.25f))); }

// A ray's way through one block.
struct Crossing {
  int32_t look;               // Into Looks::shown.
  float start, length;        // From the ray's entry into the grid.
  float weight, seen_weight;  // As in Glimpse.
};

// The blocks on a ray that show, front to back.
struct Trail {
  std::span<Crossing> crossings;
  Float4 entry{}, direction{};  // In patches from the grid's corner.
};

// Follows rays through the blocks.
class Walker {
 public:
  Walker(const IndexBox& grid, const Projection& projection, const Looks& looks)
      : grid_(grid),
        projection_(projection),
        look_of_block_(looks.index_of_block),
        crossings_(grid.size(0) + grid.size(1) + grid.size(2)) {
    for (int axis = 0; axis < 3; ++axis) times_[axis].resize(grid.size(axis) + 1);
  }

  // The result is valid until the next call.
  Trail walk(const Ray& ray) {
    Vec3 per_length;
    double enter = 0, leave = HUGE_VAL;
    for (int axis = 0; axis < 3; ++axis) {
      per_length[axis] = 1 / (std::abs(ray.direction[axis]) > 1e-30 ? ray.direction[axis] : 1e-30);
      const double a = (projection_.faces(axis).front() - ray.start[axis]) * per_length[axis];
      const double b = (projection_.faces(axis).back() - ray.start[axis]) * per_length[axis];
      enter = std::max(enter, std::min(a, b));
      leave = std::min(leave, std::max(a, b));
    }
    if (!(enter < leave)) return {};

    Index3 block, strides{1, grid_.size(0), grid_.size(0) * grid_.size(1)};
    int count = 1;
    for (int axis = 0; axis < 3; ++axis) {
      const std::vector<double>& faces = projection_.faces(axis);
      const auto index_at = [&](double time) {
        return std::upper_bound(faces.begin() + 1, faces.end() - 1, ray.start[axis] + time * ray.direction[axis]) -
               faces.begin() - 1;
      };
      const int first = index_at(enter), last = index_at(leave), step = last > first ? 1 : -1;
      float* time = times_[axis].data();
      for (int n = first; n != last; n += step)
        *time++ = (faces[n + (step > 0)] - ray.start[axis]) * per_length[axis] - enter;
      *time = INFINITY;
      block[axis] = projection_.blocks().low[axis] + first;
      strides[axis] *= step;
      count += std::abs(last - first);
    }
    Trail trail{merge_axes(grid_.offset(block), strides, count, leave - enter)};
    const Ray in_grid = projection_.in_grid({ray.start + enter * ray.direction, ray.direction});
    for (int axis = 0; axis < 3; ++axis) {
      trail.entry[axis] = kPatchesPerEdge * in_grid.start[axis];
      trail.direction[axis] = kPatchesPerEdge * in_grid.direction[axis];
    }
    return trail;
  }

 private:
  // Without branches, which could not be predicted.
  std::span<Crossing> merge_axes(BlockId block, const Index3& strides, int count, float end) {
    const float *x = times_[0].data(), *y = times_[1].data(), *z = times_[2].data();
    size_t kept = 0;
    for (float at = 0; count > 0 && block < look_of_block_.size(); --count) {
      const float next = std::min(std::min(*x, *y), std::min(*z, end));
      crossings_[kept] = {look_of_block_[block], at, next - at};
      kept += (look_of_block_[block] != Looks::kClear) & (next > at);
      const bool by_x = (*x <= *y) & (*x <= *z), by_y = !by_x & (*y <= *z), by_z = !by_x & !by_y;
      block += by_x * strides[0] + by_y * strides[1] + by_z * strides[2];
      x += by_x, y += by_y, z += by_z;
      at = next;
    }
    return {crossings_.data(), kept};
  }

  const IndexBox& grid_;
  const Projection& projection_;
  std::span<const int32_t> look_of_block_;
  std::vector<Crossing> crossings_;
  std::array<std::vector<float>, 3> times_;  // Of the faces that the ray crosses, from its entry, and then infinity.
};

// Sets the crossing's weight, and returns the optical depth that gives its squared transmittance.
float cross_patches(const Trail& trail, const Patchiness& patchiness, Crossing& crossing) {
  const float step = crossing.length / kSamplesInPatchyBlock;
  float depth = 0;
  crossing.weight = 0;
  for (int n = 0; n < kSamplesInPatchyBlock; ++n) {
    const Float4 place = trail.entry + (crossing.start + (n + 0.5f) * step) * trail.direction;
    const Int4 patch = whole_parts(smaller(larger(place, Float4{}), Float4{} + 1e9f)) % kPatchesPerEdge;
    const int kind = patchiness.map.kind(patch[0] + kPatchesPerEdge * (patch[1] + kPatchesPerEdge * patch[2]));
    depth += step * patchiness.depth_of_square[kind];
    crossing.weight += step * patchiness.error_weight[kind];
  }
  return depth;
}

// Returns the chance that the ray's pixel is in the foreground.
float look_forward(const Trail& trail, std::span<const Look> looks) {
  float seen = 1, cover = 0, depth = 0;
  for (Crossing& crossing : trail.crossings) {
    const Look& look = looks[crossing.look];
    crossing.weight = crossing.length;
    const float hiding =
        look.is_patchy ? cross_patches(trail, look.patchiness, crossing) : look.depth_of_square * crossing.length;
    crossing.seen_weight = seen * crossing.weight;
    seen = std::max(seen * transmittance(hiding), 1e-12f);
    cover += look.covered * crossing.length;
    depth += look.depth * crossing.length;
  }
  return (1 - transmittance(cover)) * std::min(depth / kFaintestDepth, 1.0f);
}

void look_back(std::span<const Crossing> crossings, std::span<const Look> looks, Float4 behind,
               std::span<Glimpse> glimpses) {
  for (const Crossing& crossing : std::views::reverse(crossings)) {
    const Look& look = looks[crossing.look];
    const float half = transmittance(look.depth * crossing.length / 2);
    const Float4 contrast = behind - look.colour;
    Glimpse& glimpse = glimpses[crossing.look];
    glimpse.rays += 1;
    glimpse.path += crossing.length;
    glimpse.weight += crossing.weight;
    glimpse.seen_weight += crossing.seen_weight;
    glimpse.behind += crossing.seen_weight * (look.colour + half * contrast);
    behind = look.colour + half * half * contrast;
  }
}

}  // namespace

Survey take_survey(const IndexBox& grid, const Projection& projection, const ScreenRect& rect, const Looks& looks,
                   const Rgb& background) {
  const double width = rect.right - rect.left + 1, height = rect.bottom - rect.top + 1;
  const int columns = std::min(width, kRaysAcross), rows = std::min(height, kRaysAcross);
  Survey survey{std::vector<Glimpse>(looks.shown.size()), static_cast<float>(width * height / (columns * rows))};
  Walker walker(grid, projection, looks);
  const Float4 behind{static_cast<float>(background[0]), static_cast<float>(background[1]),
                      static_cast<float>(background[2])};
  for (int n = 0; n < columns * rows; ++n) {
    // Rays are shifted within their cells, so that they do not line up with the blocks.
    const int row = n / columns;
    const double x = n % columns + (n * 773 % 1024) / 1024.0, y = row + (n * 583 % 1024) / 1024.0;
    const Trail trail = walker.walk(
        projection.ray(rect.left + std::floor(x * width / columns), rect.top + std::floor(y * height / rows)));
    survey.foreground_pixels += survey.pixels_per_ray * look_forward(trail, looks.shown);
    look_back(trail.crossings, looks.shown, behind, survey.glimpses);
  }
  return survey;
}

}  // namespace dlvr
