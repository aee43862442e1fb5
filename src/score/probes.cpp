#include "score/probes.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <numbers>

#include "score/lanes.h"

namespace dlvr {
namespace {

constexpr int kProbesPerVoxelOfEdge = 8;

using ByBand = std::array<float, kBands>;

// In level-0 voxels.
struct Probe {
  Vec3 start, direction;
  double length;
  double phase;  // Where its steps are cut, as a share of a step.
};

// Points and directions are spread evenly, so a line's chance is in proportion to its length in the box.
Probe make_probe(int number, const IndexBox& box) {
  // The inverse powers of the root of x^7 = x + 1, whose multiples fill six dimensions evenly.
  constexpr std::array<double, 6> kStrides{0.8986537126, 0.8075784952, 0.7257334130,
                                           0.6521830259, 0.5860866976, 0.5266889867};
  std::array<double, 6> random;
  for (int n = 0; n < 6; ++n) {
    const double sum = 0.5 + kStrides[n] * (number + 1);
    random[n] = sum - static_cast<int>(sum);
  }
  const double z = 2 * random[3] - 1, flat = std::sqrt(1 - z * z), angle = 2 * std::numbers::pi * random[4];
  const Vec3 direction{{flat * std::cos(angle), flat * std::sin(angle), z}};
  Vec3 point;
  double enter = -INFINITY, leave = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    point[axis] = box.low[axis] + random[axis] * box.size(axis);
    const double a = (box.low[axis] - point[axis]) / direction[axis];
    const double b = (box.high[axis] - point[axis]) / direction[axis];
    enter = std::max(enter, std::min(a, b));
    leave = std::min(leave, std::max(a, b));
  }
  return {point + enter * direction, direction, leave - enter, random[5]};
}

// Interpolates one level along one probe.
class Sampler {
 public:
  Sampler(const Voxels& voxels, const Probe& probe) : values_(voxels.values.data()) {
    const double scale = 1.0 / (1 << voxels.level);
    for (int axis = 0, stride = 1; axis < 3; stride *= voxels.box.size(axis++)) {
      start_[axis] = probe.start[axis] * scale - 0.5 - voxels.box.low[axis];
      direction_[axis] = probe.direction[axis] * scale;
      last_[axis] = (voxels.box.size(axis) - 1) * (1 - FLT_EPSILON);
      stride_[axis] = voxels.box.size(axis) > 1 ? stride : 0;
    }
  }

  // Not finite where there is no data.
  float at(float distance) const {
    const Float4 place = smaller(larger(start_ + distance * direction_, Float4{}), last_);
    using Int4 = int __attribute__((vector_size(16)));
    const Int4 cell = __builtin_convertvector(place, Int4);
    const Float4 part = place - __builtin_convertvector(cell, Float4);
    const auto [x, y, z] = stride_;
    const float* v = values_ + cell[0] * x + cell[1] * y + cell[2] * z;
    const Float4 left{v[0], v[y], v[z], v[y + z]}, right{v[x], v[x + y], v[x + z], v[x + y + z]};
    const Float4 rows = left + part[0] * (right - left);
    const float near = rows[0] + part[1] * (rows[1] - rows[0]), far = rows[2] + part[1] * (rows[3] - rows[2]);
    return near + part[2] * (far - near);
  }

 private:
  const float* values_;
  Float4 start_{}, direction_{}, last_{};
  std::array<int, 3> stride_{};
};

// A ramp for each band, which rises from 0 in the middle of the band below to 1 in its own middle. The lowest band's
// is always 1. Values are scaled so that no difference overflows or vanishes.
class Ramps {
 public:
  explicit Ramps(const Summary& summary) : scale_(1 / std::clamp(std::max(-summary.min, summary.max), 1e-30f, 1e30f)) {
    const auto edges = band_edges(summary);
    float below = -2e9f;
    for (int band = 0; band < kBands; ++band) {
      const float middle = static_cast<float>((edges[band] + edges[band + 1]) / 2) * scale_;
      const float top = band > 0 ? middle : -1e9f;
      feet_[band / 4][band % 4] = below;
      tops_[band / 4][band % 4] = top;
      half_slopes_[band / 4][band % 4] = 0.5f / (top - below + kTiny);
      below = middle;
    }
  }

  // Adds `weight` times each ramp's mean over the values from a to b, unless one of them is no data.
  void add_means(float a, float b, float weight, std::array<Float4, kBands / 4>& sums) const {
    if (!std::isfinite(a * scale_ - b * scale_)) return;
    const Float4 low = Float4{} + std::min(a, b) * scale_, high = Float4{} + std::max(a, b) * scale_;
    const float per_value = 1 / (high[0] - low[0] + kTiny);
#pragma GCC unroll 4
    for (size_t n = 0; n < sums.size(); ++n) {
      const Float4 foot = feet_[n], top = tops_[n];
      const Float4 past_foot = clamp_to_unit((high - foot) * per_value),
                   past_top = clamp_to_unit((high - top) * per_value);
      const Float4 height = (larger(low, foot) - foot + (smaller(high, top) - foot)) * half_slopes_[n];
      sums[n] += weight * (past_top + (past_foot - past_top) * height);
    }
  }

 private:
  static constexpr float kTiny = 1e-20f;
  float scale_;
  std::array<Float4, kBands / 4> feet_, tops_, half_slopes_;
};

// Steps as the ray caster does, with the value running evenly along each step.
ByBand lengths_above(const Voxels& voxels, const Probe& probe, const Ramps& ramps, int block_edge) {
  const Sampler sampler(voxels, probe);
  const float step = 1 << voxels.level, length = probe.length, per_edge = 1.0f / block_edge;
  std::array<Float4, kBands / 4> sums{};
  float from = 0, before = sampler.at(0);
  for (float cut = probe.phase * step; from < length; cut += step) {
    const float to = std::min(cut, length), after = sampler.at(to);
    ramps.add_means(before, after, (to - from) * per_edge, sums);
    from = to;
    before = after;
  }
  return std::bit_cast<ByBand>(sums);
}

class DeviationSums {
 public:
  // Squared deviations grow in proportion to a ray's length, which is in block edges.
  void add(const ByBand& lengths, const ByBand& baseline, float ray_length) {
    float below = 0;
    for (int band = 0; band < kBands; ++band) {
      const float deviation = lengths[band] - baseline[band], weighted = deviation / ray_length;
      squares_[band] += weighted * deviation;
      products_[band] += weighted * below;
      below = deviation;
    }
  }

  Deviation finish(int probes) const {
    Deviation result;
    for (int band = 0; band < kBands; ++band) {
      result.rms[band] = to_log_byte(std::sqrt(squares_[band] / probes));
      const double both = band ? std::sqrt(double{squares_[band]} * squares_[band - 1]) : 0;
      if (both > 0) result.correlation[band] = std::lround(127 * std::clamp(products_[band] / both, -1., 1.));
    }
    return result;
  }

 private:
  ByBand squares_{}, products_{};
};

}  // namespace

void cast_probes(const BlockLevels& levels, const IndexBox& own, int block_edge, Summary& summary) {
  const int count = kProbesPerVoxelOfEdge * block_edge;
  const Ramps ramps(summary);
  std::vector<std::pair<float, ByBand>> finest;
  finest.reserve(count);
  std::array<DeviationSums, kCoarsest> coarsening;
  std::array<double, kBands + 1> share_above{};
  for (int number = 0; number < count; ++number) {
    const Probe probe = make_probe(number, own);
    const auto& [length, above] =
        finest.emplace_back(probe.length / block_edge, lengths_above(levels[0], probe, ramps, block_edge));
    for (int band = 0; band < kBands; ++band) share_above[band] += above[band] / (double{length} * count);
    for (Level level = 1; level < kLevels; ++level) {
      coarsening[level - 1].add(lengths_above(levels[level], probe, ramps, block_edge), above, length);
    }
  }

  DeviationSums unevenness;
  for (const auto& [length, above] : finest) {
    ByBand mean;
    for (int band = 0; band < kBands; ++band) mean[band] = share_above[band] * length;
    unevenness.add(above, mean, length);
  }
  for (int band = 0; band < kBands; ++band)
    summary.share[band] = to_log_byte(share_above[band] - share_above[band + 1]);
  summary.unevenness = unevenness.finish(count);
  for (int n = 0; n < kCoarsest; ++n) summary.coarsening[n] = coarsening[n].finish(count);
}

}  // namespace dlvr
