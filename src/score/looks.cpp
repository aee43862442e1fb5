#include "score/looks.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr float kRippleWeight = 1;

// The second moments of the deviation in a ray's light. The correlation of two bands is taken to be the product of
// those between them.
LevelError deviation_of_light(const Deviation& deviation, const std::array<BandOptics, kBands>& bands) {
  Float4 below{}, carried{}, squares{}, hiding{};
  for (int band = 0; band < kBands; ++band) {
    const Float4 term = from_log_byte(deviation.rms[band]) * (bands[band].light - below);
    carried *= deviation.correlation[band] * (1.0f / 127);
    squares += term * (term + 2 * carried);
    hiding += term * (term[3] + carried[3]) + carried * term[3];
    carried += term;
    below = bands[band].light;
  }
  return {squares[0] + squares[1] + squares[2], hiding};
}

// Adds the error from layers that are thinner than a band.
void add_ripple(const Deviation& deviation, const std::array<BandOptics, kBands>& bands, LevelError& error) {
  for (int band = 0; band < kBands; ++band) {
    if (!(bands[band].ripple > 0 && bands[band].light[3] > 1e-12f)) continue;
    const float low = from_log_byte(deviation.rms[band]);
    const float high = band + 1 < kBands ? from_log_byte(deviation.rms[band + 1]) : 0;
    const float correlation = band + 1 < kBands ? deviation.correlation[band + 1] * (1.0f / 127) : 0;
    const float variance =
        kRippleWeight * bands[band].ripple * (low * low + high * high - 2 * correlation * low * high);
    const Float4 colour = bands[band].light / bands[band].light[3], squares = colour * colour;
    error.light += variance * (squares[0] + squares[1] + squares[2]);
    error.hiding += variance * colour;
  }
}

}  // namespace

float LevelError::in_front_of(Float4 colour) const {
  const Float4 change = colour * (colour * hiding[3] - 2 * hiding);
  return std::max(light + change[0] + change[1] + change[2], 0.0f);
}

Look look_of(const Summary& summary, const Palette& palette) {
  if (!summary.has_data() || palette.is_clear(summary.min, summary.max)) return {};
  const auto bands = palette.over_bands(summary);
  Look look{.shows = true};
  Float4 light{};
  for (int band = 0; band < kBands; ++band) {
    const float share = from_log_byte(summary.share[band]);
    light += share * bands[band].light;
    look.shaded += share * bands[band].shaded;
  }
  look.shaded = std::min(look.shaded, 1.0f);

  // Rays' optical depths are taken to follow a gamma distribution.
  const float mean = std::max(light[3], 1e-12f);
  const float clumping = std::max(deviation_of_light(summary.unevenness, bands).hiding[3] / mean, 1e-6f);
  look.colour = clamp_to_unit(light / mean);
  look.depth = mean * std::log1p(clumping) / clumping;
  look.depth_of_square = mean * std::log1p(2 * clumping) / clumping;
  look.covered = std::min(1.0f, 2 * mean / (mean + clumping));
  const float unhidden = 1 / (1 + clumping + mean);

  for (int n = 0; n < kCoarsest; ++n) {
    look.errors[n] = deviation_of_light(summary.coarsening[n], bands);
    add_ripple(summary.coarsening[n], bands, look.errors[n]);
    look.errors[n].light *= unhidden;
    look.errors[n].hiding *= unhidden;
  }
  return look;
}

}  // namespace dlvr
