#include "image/score/outliers.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace dlvr {
namespace {

// Outliers lie beyond a sample without its ends, by so many times the width of that.
constexpr size_t kSamples = 1024, kSamplesPerTrimmed = 64;
constexpr double kFenceWidths = 4;

constexpr double kReachStepsPerOctave = 6, kReachCodeOfOne = 140, kLastReachCode = 255;
constexpr double kShareStepsPerOctave = 3, kShareCodeOfOne = 75, kLastShareCode = 63;

double reach_code(double knees) {
  return knees > 0 ? std::max(std::ceil(std::log2(knees) * kReachStepsPerOctave) + kReachCodeOfOne, 1.0) : 0;
}

double reach_of(uint8_t code) { return code ? std::exp2((code - kReachCodeOfOne) / kReachStepsPerOctave) : 0; }

std::pair<double, double> fences_of(const Voxels& voxels) {
  std::vector<float> sample;
  for (size_t n = 0; n < voxels.values.size(); n += voxels.values.size() / kSamples | 1) {
    if (std::isfinite(voxels.values[n])) sample.push_back(voxels.values[n]);
  }
  if (sample.empty()) return {-INFINITY, INFINITY};
  const ptrdiff_t trimmed = std::ssize(sample) / ptrdiff_t{kSamplesPerTrimmed};
  const auto ranked = [&](ptrdiff_t rank) -> double {
    std::ranges::nth_element(sample, sample.begin() + rank);
    return sample[rank];
  };
  const double low = ranked(trimmed), high = ranked(std::ssize(sample) - 1 - trimmed);
  return {low - kFenceWidths * (high - low), high + kFenceWidths * (high - low)};
}

}  // namespace

Outliers find_outliers(const Voxels& voxels, const Summary& summary) {
  const auto [low_fence, high_fence] = fences_of(voxels);
  if (low_fence <= summary.min && summary.max <= high_fence) return {};
  double low = INFINITY, high = -INFINITY, finite = 0, outside = 0;
  for (const double value : voxels.values) {
    if (!std::isfinite(value)) continue;
    ++finite;
    if (value < low_fence || value > high_fence) {
      ++outside;
    } else {
      low = std::min(low, value);
      high = std::max(high, value);
    }
  }
  const int centre = (low > 0) - (high < 0);
  const double below = reach_code(centre - low / summary.knee), above = reach_code(high / summary.knee - centre);
  const double share = std::max(std::round(std::log2(outside / finite) * kShareStepsPerOctave) + kShareCodeOfOne, 1.0);
  if (std::max(below, above) > kLastReachCode || share > kLastShareCode) return {};
  return {static_cast<uint8_t>(below), static_cast<uint8_t>(above), static_cast<uint8_t>(4 * share + centre + 1)};
}

UsualRange usual_range_of(const Summary& summary) {
  const auto [below, above, share_and_centre] = summary.outliers;
  const int share = share_and_centre / 4, centre = share_and_centre % 4 - 1;
  if (share == 0 || !(summary.knee > 0) || std::isinf(summary.knee)) return {summary.min, summary.max, 0};
  const auto value_at = [&](double knees) {
    return std::clamp<double>(knees * summary.knee, summary.min, summary.max);
  };
  return {value_at(centre - reach_of(below)), value_at(centre + reach_of(above)),
          std::exp2((share - kShareCodeOfOne) / kShareStepsPerOctave)};
}

}  // namespace dlvr
