#include "score/survey.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr double kRaysAcross = 64;
constexpr float kFaintestDepth = 0.004f;  // What moves a pixel by one 8-bit level.

// Close to exp(-depth) while that is large.
float transmittance(float depth) { return 1 / (1 + depth * (1 + depth * (0.5f + depth * 0.25f))); }

// Calls visit(block id, length) for each block on the ray, front to back.
template <class Visit>
void walk(const IndexBox& grid, const Projection& projection, const Ray& ray, Visit visit) {
  Vec3 per_length;
  double at = 0, leave = HUGE_VAL;
  for (int axis = 0; axis < 3; ++axis) {
    per_length[axis] = 1 / (std::abs(ray.direction[axis]) > 1e-30 ? ray.direction[axis] : 1e-30);
    const double a = (projection.faces(axis).front() - ray.start[axis]) * per_length[axis];
    const double b = (projection.faces(axis).back() - ray.start[axis]) * per_length[axis];
    at = std::max(at, std::min(a, b));
    leave = std::min(leave, std::max(a, b));
  }
  if (!(at < leave)) return;

  Index3 block, step, left, stride{1, grid.size(0), grid.size(0) * grid.size(1)};
  std::array<const double*, 3> face;
  Vec3 next;
  for (int axis = 0; axis < 3; ++axis) {
    const std::vector<double>& faces = projection.faces(axis);
    const double entry = ray.start[axis] + at * ray.direction[axis];
    const int index = std::upper_bound(faces.begin() + 1, faces.end() - 1, entry) - faces.begin() - 1;
    const bool rising = per_length[axis] > 0;
    block[axis] = projection.blocks().low[axis] + index;
    step[axis] = rising ? 1 : -1;
    left[axis] = rising ? projection.blocks().size(axis) - 1 - index : index;
    face[axis] = &faces[index + rising];
    next[axis] = (*face[axis] - ray.start[axis]) * per_length[axis];
  }
  for (int64_t id = grid.offset(block);;) {
    int axis = next[1] < next[0];
    axis = next[2] < next[axis] ? 2 : axis;
    if (next[axis] > at) visit(id, static_cast<float>(next[axis] - at));
    if (left[axis]-- == 0) return;
    at = next[axis];
    id += step[axis] * stride[axis];
    face[axis] += step[axis];
    next[axis] = (*face[axis] - ray.start[axis]) * per_length[axis];
  }
}

struct Crossing {
  int64_t block;
  float seen_path, depth;
};

}  // namespace

Survey take_survey(const IndexBox& grid, const Projection& projection, const ScreenRect& rect,
                   std::span<const Look> looks, const Rgb& background) {
  const double width = rect.right - rect.left + 1, height = rect.bottom - rect.top + 1;
  const int columns = std::min(width, kRaysAcross), rows = std::min(height, kRaysAcross);
  Survey survey{std::vector<Glimpse>(looks.size()), static_cast<float>(width * height / (columns * rows))};
  std::vector<Crossing> crossings;
  for (int n = 0; n < columns * rows; ++n) {
    // Rays are shifted within their cells, so that they do not line up with the blocks.
    const int row = n / columns;
    const double x = n % columns + std::fmod(n * 0.7548776662, 1), y = row + std::fmod(n * 0.5698402910, 1);
    const Ray ray =
        projection.ray(rect.left + std::floor(x * width / columns), rect.top + std::floor(y * height / rows));
    float seen = 1, untinted = 1, total_depth = 0;
    crossings.clear();
    walk(grid, projection, ray, [&](int64_t block, float length) {
      const Look& look = looks[block];
      if (!look.shows) return;
      crossings.push_back({block, seen * length, look.depth * length});
      survey.glimpses[block].rays += 1;
      survey.glimpses[block].path += length;
      seen = std::max(seen * transmittance(look.depth_of_square * length), 1e-12f);
      untinted *= transmittance(look.covered * length) + 1e-6f;
      untinted = std::max(untinted, 1e-6f);
      total_depth += look.depth * length;
    });
    survey.foreground_pixels += survey.pixels_per_ray * (1 - untinted) * std::min(total_depth / kFaintestDepth, 1.0f);

    Float4 behind{static_cast<float>(background[0]), static_cast<float>(background[1]),
                  static_cast<float>(background[2])};
    for (auto crossing = crossings.rbegin(); crossing != crossings.rend(); ++crossing) {
      const Float4 own = looks[crossing->block].colour;
      const float half = transmittance(crossing->depth / 2);
      behind = own + half * (behind - own);
      Glimpse& glimpse = survey.glimpses[crossing->block];
      glimpse.seen_path += crossing->seen_path;
      glimpse.behind += crossing->seen_path * behind;
      behind = own + half * (behind - own);
    }
  }
  return survey;
}

}  // namespace dlvr
