#include "image/score/bit_errors.h"

#include <map>
#include <numbers>
#include <optional>

#include "image/score/errors.h"
#include "image/score/projection.h"

namespace dlvr {
namespace {

constexpr int kBlocksSampled = 48, kValuesPerBand = 4;

// All fitted to true errors: see journal/fewer-bits.md.
constexpr double kWeightOfNoise = 0.5, kWeightOfBias = 0.2;
constexpr double kVoxelsAveraged = 2;  // By a step and the interpolation at its ends.
constexpr double kLeastRunVoxels = 1;  // Interpolation carries one voxel's error this far.
// For a layer that is one step wide. Thinner ones lose more, up to a point.
constexpr double kErrorOfLayer = 6, kMostSquaredSteps = 4;
constexpr float kLightBehind = 0.3F;  // What a change in opacity hides or shows, where nothing better is known.

// A ray crosses a surface once for this many voxels that it travels in the cells that hold the surface.
constexpr double kVoxelsPerCrossing = 3 * kVoxelsPerCell;

// The values of one band, as rays meet them.
struct Band {
  double low, high;
  double share;  // Of the block's volume.
  double run;    // How far a ray stays among them at a time, in block edges.
  float dimming;
};

std::array<Band, kBands> bands_of(const Summary& summary, const Palette& palette, int block_edge) {
  const BandOptics optics = palette.over_bands(summary);
  float mean_depth = 1e-12F;
  for (int n = 0; n < kBands; ++n) mean_depth += optics.share[n] * optics.opacity[n];
  const ByBand dimming = dimming_of(optics, find_clumps(summary, optics, mean_depth));
  const auto edges = band_edges(summary);
  const auto crossings = [&](int edge) {
    return edge % kBands == 0 ? 0 : from_log_byte(summary.straddling[0][edge]) * block_edge / kVoxelsPerCrossing;
  };
  std::array<Band, kBands> bands{};
  for (int n = 0; n < kBands; ++n) {
    const double share = optics.share[n], runs = (crossings(n) + crossings(n + 1)) / 2;
    bands[n] = {edges[n], edges[n + 1], share, share / std::max(runs, share + 1e-12), dimming[n]};
  }
  // A floor or an even medium fills only the end of its band, and all of it is rounded the same way. In a field of one
  // sign, a sixteenth of the voxels lie nearer to zero than the knee.
  if (summary.min > 0 || summary.max < 0) {
    Band& first = summary.min > 0 ? bands.front() : bands.back();
    const double filled = kBands * first.share * (summary.knee - std::min(std::abs(first.low), std::abs(first.high)));
    const double width = std::clamp(filled, 0.0, first.high - first.low);
    if (summary.min > 0) first.high = first.low + width;
    if (summary.max < 0) first.low = first.high - width;
  }
  return bands;
}

// Blocks, each with how many times its error for a block edge of ray counts. Those that lose much by coarsening are
// likely to lose much by rounding, and are chosen more often.
std::vector<std::pair<BlockId, double>> sample_of(const Ranking& ranking) {
  double weights = 1e-30, errors = 1e-30;
  for (const RankedBlock& block : ranking) weights += block.weight, errors += block.error[1];
  std::vector<std::pair<BlockId, double>> sample;
  double until_next = 0.5;
  for (const RankedBlock& block : ranking) {
    const double turns = kBlocksSampled * (block.weight / weights + block.error[1] / errors) / 2;
    for (until_next -= turns; until_next < 0; ++until_next) sample.emplace_back(block.id, block.weight / turns);
  }
  return sample;
}

double step_at(double size, int bits) { return std::ldexp(size, -bits) + 1e-37; }

// Where the opacity has fallen to half of this point's, going one way. Nothing if it rises above that point's first.
std::optional<double> half_way_down(const std::vector<TransferPoint>& points, ptrdiff_t peak, int way) {
  const double top = points[peak].opacity;
  for (ptrdiff_t n = peak + way; n >= 0 && n < std::ssize(points) && points[n].opacity <= top; n += way) {
    const TransferPoint &inner = points[n - way], &outer = points[n];
    if (outer.opacity <= top / 2)
      return std::lerp(inner.value, outer.value, (inner.opacity - top / 2) / (inner.opacity - outer.opacity));
  }
  return std::nullopt;
}

// A layer that is next to nothing of its block can fill a close view, which no summary tells. So this is what the
// thinnest layer between these values would lose if it did.
BitErrors errors_of_layers(const Transfer& transfer, double least, double most) {
  BitErrors errors{};
  const std::vector<TransferPoint>& points = transfer.points;
  for (ptrdiff_t peak = 1; peak + 1 < std::ssize(points); ++peak) {
    const auto& [value, colour, opacity] = points[peak];
    if (opacity <= points[peak - 1].opacity || opacity < points[peak + 1].opacity) continue;
    const std::optional<double> low = half_way_down(points, peak, -1), high = half_way_down(points, peak, 1);
    if (!low || !high || *high < least || *low > most) continue;
    for (int n = 0; n + 1 < kSections; ++n) {
      const double step = step_at(std::exp2(std::logb(value)), kSectionBits[n]);
      errors[n] = std::max(errors[n], kErrorOfLayer * std::min(std::pow(step / (*high - *low), 2), kMostSquaredSteps));
    }
  }
  return errors;
}

class BlockJudge {
 public:
  BlockJudge(const Geometry& geometry, const View& view, double blocks_deep)
      : view_(view),
        block_edge_(geometry.block),
        block_length_(block_length(geometry)),
        blocks_deep_(blocks_deep),
        palette_(view.transfer, block_length_) {}

  // The squared errors for a block edge of ray. Each call tries other values.
  BitErrors errors_of(const Summary& summary) {
    BitErrors errors{};
    std::array<Float4, kSections> biases{};
    for (const Band& band : bands_of(summary, palette_, block_edge_)) {
      const double largest = std::max(std::abs(band.low), std::abs(band.high));
      const double reach = std::max(step_at(largest, kSectionBits.front()), passed_in(band) / 2);
      if (band.share == 0 || palette_.is_clear(band.low - reach, band.high + reach)) continue;
      place_ = std::fmod(place_ + std::numbers::phi, 1);
      for (int n = 0; n < kValuesPerBand; ++n) {
        const auto value = static_cast<float>(std::lerp(band.low, band.high, (n + place_) / kValuesPerBand));
        add(band, value, errors, biases);
      }
    }
    for (int n = 0; n < kSections; ++n) errors[n] += kWeightOfBias * blocks_deep_ * squared(biases[n]);
    return errors;
  }

 private:
  Float4 light(double value) const { return light_at(view_.transfer, value, block_length_); }

  // A ray's step averages the transfer function over the values that it passes, which blunts thin layers.
  double passed_in(const Band& band) const {
    return kVoxelsAveraged * (band.high - band.low) / (band.run * block_edge_ + 1e-12);
  }

  // Along a ray an error lasts for as long as the value stays within one step. Those of a band that is many steps wide
  // are noise, and those of a narrower one add up. A ray that passes whole steps in a smooth field is rounded up as
  // much as down, so only the steps in which it turns back count.
  void add(const Band& band, float value, BitErrors& errors, std::array<Float4, kSections>& biases) const {
    const double width = band.high - band.low, share = band.share / kValuesPerBand;
    const double passed = passed_in(band);
    const Float4 exact = light(value), rise = light(value + passed / 2) - light(value - passed / 2);
    for (int n = 0; n + 1 < kSections; ++n) {
      const double rounded = with_bits(value, kSectionBits[n]), moved = rounded - value;
      const Float4 change =
          std::abs(moved) < passed / 2 ? static_cast<float>(moved / passed) * rise : light(rounded) - exact;
      const double step = step_at(std::abs(value), kSectionBits[n]), alike = step / (step + width);
      const double run = band.run * alike * alike + passed / (passed + step) * kLeastRunVoxels / block_edge_;
      errors[n] += kWeightOfNoise * share * squared(band.dimming * change) * run;
      // Rays go far through a clear medium, whatever else the block holds.
      biases[n] += static_cast<float>(share * alike * alike) * (exact[3] == 0 ? 1 : band.dimming) * change;
    }
  }

  double squared(Float4 change) const {
    const auto [red, green, blue] = view_.background;
    const Float4 background{static_cast<float>(red), static_cast<float>(green), static_cast<float>(blue)};
    const Float4 seen = change_in_front_of(change, background), hidden = kLightBehind * change;
    return colour_sum(seen * seen) + 3 * hidden[3] * hidden[3];
  }

  const View& view_;
  const int block_edge_;
  const double block_length_, blocks_deep_;
  const Palette palette_;
  double place_ = 0;  // Within a band's stretch for one value.
};

}  // namespace

BitErrors only_every_bit() {
  BitErrors errors{};
  std::fill(errors.begin(), errors.end() - 1, HUGE_VAL);
  return errors;
}

BitErrors estimate_bit_errors(const BlockTree& tree, std::span<const Summary> summaries, const View& view,
                              const Ranking& ranking) {
  const int fewest = fewest_bits(view);
  if (ranking.empty() || sections_for(fewest) == kSections) return only_every_bit();
  std::map<int, BlockJudge> judges;  // By tier.
  BitErrors errors{};
  float least = INFINITY, most = -INFINITY;
  for (const auto& [block, weight] : sample_of(ranking)) {
    const int tier = tree.leaf(block).tier;
    BlockJudge& judge = judges.try_emplace(tier, tree.geometry(tier), view, std::cbrt(ranking.size())).first->second;
    const BitErrors own = judge.errors_of(summaries[block]);
    for (int n = 0; n < kSections; ++n) errors[n] += weight * own[n];
    least = std::min(least, summaries[block].min), most = std::max(most, summaries[block].max);
  }
  const BitErrors of_layers = errors_of_layers(view.transfer, least, most);
  for (int n = kSections - 2; n >= 0; --n) {
    const bool is_allowed = kSectionBits[n] >= fewest && !std::isnan(errors[n]);
    errors[n] = is_allowed ? std::max({errors[n], of_layers[n], errors[n + 1]}) : HUGE_VAL;
  }
  return errors;
}

}  // namespace dlvr
