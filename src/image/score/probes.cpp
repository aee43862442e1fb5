#include "image/score/probes.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <numbers>
#include <numeric>

#include "image/score/lanes.h"

namespace dlvr {
namespace {

constexpr int kProbesPerVoxelOfEdge = 8;

constexpr size_t kCachedVoxels = 1 << 19;
constexpr float kStepsAhead = 12;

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
    const Float4 place = place_at(distance);
    const Int4 cell = whole_parts(place);
    const Float4 part = place - __builtin_convertvector(cell, Float4);
    const auto [x, y, z] = stride_;
    const float* v = values_ + cell[0] * x + cell[1] * y + cell[2] * z;
    const Float4 left{v[0], v[y], v[z], v[y + z]}, right{v[x], v[x + y], v[x + z], v[x + y + z]};
    const Float4 rows = left + part[0] * (right - left);
    const float near = rows[0] + part[1] * (rows[1] - rows[0]), far = rows[2] + part[1] * (rows[3] - rows[2]);
    return near + part[2] * (far - near);
  }

  // A large block is in no cache, and each step would wait for four rows of it. Unless this is inlined, g++ takes it
  // for idle, and drops it.
  [[gnu::always_inline]] void prefetch(float distance) const {
    const Int4 cell = whole_parts(place_at(distance));
    const auto [x, y, z] = stride_;
    const float* v = values_ + cell[0] * x + cell[1] * y + cell[2] * z;
    for (const int row : {0, y, z, y + z}) __builtin_prefetch(v + row);
  }

 private:
  Float4 place_at(float distance) const { return smaller(larger(start_ + distance * direction_, Float4{}), last_); }

  const float* values_;
  Float4 start_{}, direction_{}, last_{};
  std::array<int, 3> stride_{};
};

// The bands' lower edges, scaled so that no difference of two values overflows or vanishes.
struct Thresholds {
  explicit Thresholds(const Summary& summary)
      : scale(1 / std::clamp(std::max(-summary.min, summary.max), 1e-30f, 1e30f)) {
    const auto edges = band_edges(summary);
    for (int band = 0; band < kBands; ++band) values[band / 4][band % 4] = static_cast<float>(edges[band]) * scale;
    values[0][0] = -INFINITY;
  }

  float scale;
  std::array<Float4, kBands / 4> values;
};

// Steps as the ray caster does, with the value running evenly along each step.
ByBand lengths_above(const Voxels& voxels, const Probe& probe, const Thresholds& thresholds, int block_edge) {
  const Sampler sampler(voxels, probe);
  const float step = 1 << voxels.level, length = probe.length, per_edge = 1.0f / block_edge;
  const bool is_large = voxels.values.size() > kCachedVoxels;
  std::array<Float4, kBands / 4> sums{};
  float from = 0, before = sampler.at(0) * thresholds.scale;
  for (float cut = probe.phase * step; from < length; cut += step) {
    if (is_large) sampler.prefetch(cut + kStepsAhead * step);
    const float to = std::min(cut, length), after = sampler.at(to) * thresholds.scale;
    if (std::isfinite(after - before)) {
      const float high = std::max(before, after), per_value = 1 / (std::abs(after - before) + 1e-20f);
      const float weight = (to - from) * per_edge;

#pragma GCC unroll 4
      for (size_t n = 0; n < sums.size(); ++n)
        sums[n] += weight * clamp_to_unit((high - thresholds.values[n]) * per_value);
    }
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

  float total() const { return std::accumulate(squares_.begin(), squares_.end(), 1e-20f); }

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
  const Thresholds thresholds(summary);
  std::vector<std::pair<float, ByBand>> finest;
  finest.reserve(count);
  std::array<DeviationSums, kCoarsest> coarsening;
  std::array<double, kBands + 1> share_above{};
  for (int number = 0; number < count; ++number) {
    const Probe probe = make_probe(number, own);
    const auto& [length, above] =
        finest.emplace_back(probe.length / block_edge, lengths_above(levels[0], probe, thresholds, block_edge));
    for (int band = 0; band < kBands; ++band) share_above[band] += above[band] / (double{length} * count);
    for (Level level = 1; level < kLevels; ++level) {
      coarsening[level - 1].add(lengths_above(levels[level], probe, thresholds, block_edge), above, length);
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
  summary.coarsening = {coarsening[0].finish(count), coarsening[1].finish(count)};
  summary.growth_to_level_3 = to_log_byte(coarsening[2].total() / coarsening[1].total() / kGrowthUnit);
}

}  // namespace dlvr
