#include "image/score/fewer_rays.h"

#include <bit>

#include "image/score/workload.h"

namespace dlvr {
namespace {

// Of the table's pitches, in half octaves from one voxel.
constexpr int kLeastPitch = -24;

// Three kinds of detail are lost as the pitch nears their size, in voxels: the outlines of thin layers, what level 2
// loses, and shapes larger than any level's voxels. Fitted to true errors: see journal/fewer-rays.md.
constexpr Float4 kDetailSizes{2.4f, 8.6f, 39, 1}, kDetailWeights{0.85f, 1.15f, 2.2f, 0};
constexpr float kEdgeWeight = 0.02f;

// So that no rays are given up for a saving that is next to nothing.
constexpr float kLeastWeight = 2.5e-4f;

float error_of_rays(const RankedBlock& block, float pitch, float block_edge) {
  const float thin = block.thinness * block.thinness;
  const Float4 details{block.error[2] * thin * thin, block.error[2],
                       std::sqrt(block.error[kCoarsest]) * std::sqrt(block.missing_error)};
  const Float4 x = pitch / kDetailSizes, powers = x * x * x;
  const float edge = block.is_on_edge ? kEdgeWeight * block.missing_error * std::min(pitch / block_edge, 1.0f) : 0;
  return sum_of(kDetailWeights * details * (powers / (1 + powers))) + kLeastWeight * block.error[2] + edge;
}

// Rounded down, from its bits.
int half_octaves(float pitch) { return (std::bit_cast<int32_t>(pitch) >> 22) - 2 * 127; }

}  // namespace

FewerRaysModel::FewerRaysModel(const Geometry& geometry) : block_edge_(geometry.block) {
  for (RayGrid grid = 0; grid < kRayGrids; ++grid) grid_pitches_[grid] = pitch_of(grid);
  const SceneLayout layout(geometry, geometry.grid(), true);
  const Fullness half{.of_volume = 0.3f, .of_cells = {0.4f, 0.45f, 0.5f, 0.6f}};
  for (int n = 0; n < std::ssize(efforts_); ++n) {
    const float across = block_edge_ / std::exp2((n + kLeastPitch + 0.5f) / 2);
    efforts_[n] = predict_effort({.rays = 1.5f * across * across, .path = across * across, .pixel_size = 1 / across},
                                 half, Float4{}, layout);
    for (Level level = 0; level < kLevels; ++level)
      efforts_[n][level] = std::max(std::min(efforts_[n][level], efforts_[std::max(n - 1, 0)][level]), 1.0f);
  }
}

// Rays and levels lose much the same detail, so their errors add as squares.
BlockEstimate FewerRaysModel::estimate_fewer(const RankedBlock& block, RayGrid grid) const {
  const auto lanes = [](const std::array<float, kLevels>& by_level) { return std::bit_cast<Float4>(by_level); };
  const float of_rays = std::min(error_of_rays(block, block.pitch * grid_pitches_[grid], block_edge_), 1e18f);
  const Float4 of_levels = lanes(block.error), bounded = smaller(of_levels, Float4{} + 1e18f);
  const int from = std::clamp(half_octaves(block.pitch) - kLeastPitch, 0, kPitches - 1);
  using ByLevel = std::array<float, kLevels>;
  return {std::bit_cast<ByLevel>(larger(square_roots(bounded * bounded + of_rays * of_rays), of_levels)),
          std::bit_cast<ByLevel>(lanes(block.effort) * (lanes(efforts_[from + grid]) / lanes(efforts_[from])))};
}

}  // namespace dlvr
