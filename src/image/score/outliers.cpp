#include "image/score/outliers.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "image/score/extent.h"

namespace dlvr {
namespace {

// Outliers lie beyond all but the outermost thousandth of the voxels, by so many times the width of those. Anything
// more common is a feature. A sample without its ends finds the candidates.
constexpr size_t kVoxelsPerTrimmed = 1024, kLeastTrimmed = 4, kSamples = 1024, kSamplesPerTrimmed = 64;
constexpr double kFenceWidths = 4;
constexpr size_t kRunVoxels = 64;  // Most runs have none of those outermost voxels.

constexpr double kReachStepsPerOctave = 6, kReachCodeOfOne = 140, kLastReachCode = 255;
constexpr double kShareStepsPerOctave = 3, kShareCodeOfOne = 75, kLastShareCode = 63;

// In a field of many decades, the rest reach too far from the knee for those steps. The fourth value of the centre's
// two bits then says that they are measured from 0, in whole octaves.
constexpr int kFarCentre = 2;

double steps_per_octave(int centre) { return centre == kFarCentre ? 1 : kReachStepsPerOctave; }
double knees_at(int centre) { return centre == kFarCentre ? 0 : centre; }

double reach_code(double knees, int centre) {
  return knees > 0 ? std::max(std::ceil(std::log2(knees) * steps_per_octave(centre)) + kReachCodeOfOne, 1.0) : 0;
}

double reach_of(uint8_t code, int centre) {
  return code ? std::exp2((code - kReachCodeOfOne) / steps_per_octave(centre)) : 0;
}

float ranked(std::vector<float>& values, size_t rank) {
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(rank));
  return values[rank];
}

// The least finite float that is not below it.
float float_from(double value) {
  const auto near = static_cast<float>(std::clamp<double>(value, -FLT_MAX, FLT_MAX));
  return near < value ? std::nextafter(near, FLT_MAX) : near;
}

std::pair<double, double> fences_around(double low, double high) {
  return {low - kFenceWidths * (high - low), high + kFenceWidths * (high - low)};
}

std::pair<double, double> fences_of(const Voxels& voxels, size_t finite, const Summary& summary) {
  std::vector<float> sample, lows, highs;
  for (size_t n = 0; n < voxels.values.size(); n += voxels.values.size() / kSamples | 1) {
    if (std::isfinite(voxels.values[n])) sample.push_back(voxels.values[n]);
  }
  if (sample.empty()) return {-INFINITY, INFINITY};
  const size_t ends = sample.size() / kSamplesPerTrimmed;
  const float low = ranked(sample, ends), high = ranked(sample, sample.size() - 1 - ends);
  const auto narrow = fences_around(low, high);
  if (narrow.first <= summary.min && summary.max <= narrow.second) return narrow;
  for (size_t start = 0; start < voxels.values.size(); start += kRunVoxels) {
    const auto run = std::span(voxels.values).subspan(start, std::min(kRunVoxels, voxels.values.size() - start));
    int beyond = 0;
    for (const float value : run) beyond += (value < low) | (value > high);
    if (beyond == 0) continue;
    for (const float value : run) {
      if (value < low && value != -INFINITY) lows.push_back(value);
      if (value > high && value != INFINITY) highs.push_back(value);
    }
  }
  const size_t trimmed = std::max(finite / kVoxelsPerTrimmed, kLeastTrimmed);
  return fences_around(lows.size() > trimmed ? ranked(lows, trimmed) : low,
                       highs.size() > trimmed ? ranked(highs, highs.size() - 1 - trimmed) : high);
}

}  // namespace

Outliers find_outliers(const Voxels& voxels, size_t finite, const Summary& summary) {
  const auto [low_fence, high_fence] = fences_of(voxels, finite, summary);
  if (low_fence <= summary.min && summary.max <= high_fence) return {};
  const Extent rest = extent_of(voxels, voxels.box, Extent(float_from(low_fence), -float_from(-high_fence)));
  const double low = rest.low(), high = rest.high();
  const double outside_share = static_cast<double>(finite - rest.count()) / static_cast<double>(finite);
  const auto codes_from = [&](int centre) {
    return std::array{reach_code(knees_at(centre) - low / summary.knee, centre),
                      reach_code(high / summary.knee - knees_at(centre), centre)};
  };
  int centre = (low > 0) - (high < 0);
  if (std::ranges::max(codes_from(centre)) > kLastReachCode) centre = kFarCentre;
  const auto [below, above] = codes_from(centre);
  const double share = std::max(std::round(std::log2(outside_share) * kShareStepsPerOctave) + kShareCodeOfOne, 1.0);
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
  return {value_at(knees_at(centre) - reach_of(below, centre)), value_at(knees_at(centre) + reach_of(above, centre)),
          std::exp2((share - kShareCodeOfOne) / kShareStepsPerOctave)};
}

}  // namespace dlvr
