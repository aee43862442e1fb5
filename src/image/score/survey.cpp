#include "image/score/survey.h"

#include <algorithm>
#include <ranges>

namespace dlvr {
namespace {

constexpr double kRaysAcross = 48;
constexpr int kSamplesInPatchyBlock = 3;
constexpr float kForegroundGain = 1.3f;    // Fitted.
constexpr float kFaintestDepth = 0.0056f;  // What moves a pixel by about one 8-bit level.

// Close to exp(-depth) while that is large.
float transmittance(float depth) { return 1 / (1 + depth * (1 + depth * (0.5f + depth * 0.25f))); }

// Sets the passage's weight, and returns the optical depth that gives its squared transmittance.
float cross_patches(const Course& course, const Patchiness& patchiness, Passage& passage) {
  const float step = passage.length / kSamplesInPatchyBlock;
  float depth = 0;
  passage.weight = 0;
  for (int n = 0; n < kSamplesInPatchyBlock; ++n) {
    const Float4 place = course.entry + (passage.start + (n + 0.5f) * step) * course.direction;
    const Int4 patch = whole_parts(smaller(larger(place, Float4{}), Float4{} + 1e9f)) & (kPatchesPerEdge - 1);
    const int kind = patchiness.map.kind(patch[0] + kPatchesPerEdge * (patch[1] + kPatchesPerEdge * patch[2]));
    depth += step * patchiness.depth_of_square[kind];
    passage.weight += step * patchiness.error_weight[kind];
  }
  return depth;
}

// Returns the chance that the ray's pixel is in the foreground.
float look_forward(const Trail& trail, const Looks& looks) {
  float seen = 1, cover = 0, depth = 0;
  for (Passage& passage : trail.passages) {
    const Cloud& cloud = looks.clouds[passage.look];
    passage.weight = passage.length;
    const float hiding = cloud.patchiness != Cloud::kEven
                             ? cross_patches(trail.courses[passage.course], looks.patchy[cloud.patchiness], passage)
                             : cloud.depth_of_square * passage.length;
    passage.seen_weight = seen * passage.weight;
    seen = std::max(seen * transmittance(hiding), 1e-12f);
    cover += cloud.covered * passage.length;
    depth += cloud.depth * passage.length;
  }
  return (1 - transmittance(kForegroundGain * cover)) * std::min(depth / kFaintestDepth, 1.0f);
}

void look_back(std::span<const Passage> passages, std::span<const Cloud> clouds, std::span<SurveySums> sums) {
  Float4 behind{}, heading{};
  for (const Passage& passage : std::views::reverse(passages)) {
    const Cloud& cloud = clouds[passage.look];
    const float half = transmittance(cloud.depth * passage.length / 2);
    const Float4 contrast = behind - cloud.colour, behind_middle = cloud.colour + half * contrast;
    SurveySums& surveyed = sums[passage.sums];
    surveyed.rays += 1;
    surveyed.path += passage.length;
    surveyed.weight += passage.weight;
    surveyed.seen_weight += passage.seen_weight;
    surveyed.behind += passage.seen_weight * behind_middle;
    heading += passage.length * change_in_front_of(cloud.heading, behind_middle);
    behind = cloud.colour + half * half * contrast;
  }
  for (const Passage& passage : passages) sums[passage.sums].heading += passage.length * heading;
}

}  // namespace

Survey take_survey(const BlockTree& tree, const Projection& projection, const PixelRect& rect, const Looks& looks,
                   const PartedBlocks& parted) {
  const double width = rect.right - rect.left + 1, height = rect.bottom - rect.top + 1;
  const int columns = std::min(width, kRaysAcross), rows = std::min(height, kRaysAcross);
  Survey survey{std::vector<SurveySums>(looks.shown.size() + 8 * parted.size()),
                static_cast<float>(width * height / (columns * rows))};
  Walker walker(tree, projection, looks, parted);
  for (int n = 0; n < columns * rows; ++n) {
    // Rays are shifted within their cells, so that they do not line up with the blocks.
    const int row = n / columns;
    const double x = n % columns + (n * 773 % 1024) / 1024.0, y = row + (n * 583 % 1024) / 1024.0;
    const Trail trail = walker.walk(
        projection.ray(rect.left + std::floor(x * width / columns), rect.top + std::floor(y * height / rows)));
    survey.foreground_pixels += survey.pixels_per_ray * look_forward(trail, looks);
    look_back(trail.passages, looks.clouds, survey.sums);
  }
  survey.foreground_pixels = std::max(survey.pixels_per_ray, survey.foreground_pixels);  // It can tell no less.
  return survey;
}

}  // namespace dlvr
