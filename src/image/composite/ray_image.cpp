#include "image/composite/ray_image.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "common/base/clones.h"

namespace dlvr {
namespace {

using Floats = float __attribute__((vector_size(16)));
using Ints = int32_t __attribute__((vector_size(16)));

constexpr float kStepsPerLevel = 256;

// A little more than a half, or the weights' own rounding would speckle an even colour such as 127.5.
constexpr float kRoundingHalf = 0.501F;

// Rows are filtered in runs of this many channels, which the compiler turns into vectors.
constexpr size_t kRun = 32;

// Written so that a damaged stripe's NaN becomes 0.
template <class T>
T clamped_level(T level) {
  const T positive = level > 0 ? level : T{};
  return positive < 255 ? positive : T{} + 255;
}

DLVR_ALSO_FOR("avx2")
void mix_rows(std::array<const float*, 4> rows, std::array<float, 4> weight, std::span<uint8_t> out) {
  const auto [a, b, c, d] = rows;
  for (size_t start = 0; start < out.size(); start += kRun) {
    std::array<uint8_t, kRun> run;
    for (size_t n = 0, from = start; n < kRun; ++n, ++from) {
      const float level = weight[0] * a[from] + weight[1] * b[from] + weight[2] * c[from] + weight[3] * d[from];
      run[n] = std::clamp(static_cast<int>(level + kRoundingHalf), 0, 255);
    }
    if (start + kRun > out.size()) return void(std::memcpy(&out[start], run.data(), out.size() - start));
    std::memcpy(&out[start], run.data(), kRun);
  }
}

}  // namespace

RayImage::Taps::Taps(int pixel, int pixels, int rays) {
  const double place = (pixel + 0.5) * rays / pixels - 0.5, before = std::floor(place);
  for (int n = 0; n < 4; ++n) {
    const double ray = before - 1 + n, x = std::abs(ray - place);
    at[n] = std::clamp(static_cast<int>(ray), 0, rays - 1);
    weight[n] = static_cast<float>(x < 1 ? (1.5 * x - 2.5) * x * x + 1 : ((2.5 - 0.5 * x) * x - 4) * x + 2);
  }
}

RayImage::RayImage(const View& view)
    : pixels_(view.pixels()), rays_(view.rays()), colours_(static_cast<size_t>(rays_.area())) {
  std::ranges::copy(view.background, background_.begin());
  columns_.reserve(pixels_.width);
  for (int x = 0; x < pixels_.width; ++x) columns_.emplace_back(x, pixels_.width, rays_.width);
}

void RayImage::put_stripe(int index, std::span<const PixelQuad> quads) {
  const Floats background{background_[0], background_[1], background_[2]};
  const int top = index * kStripeRows;
  for (int y = 0; y < std::min(kStripeRows, rays_.height - top); ++y) {
    for (int x = 0; x < rays_.width; ++x) {
      const PixelQuad& quad = quads[x / kQuadSide * kQuadsPerColumn + y / kQuadSide];
      const int n = y % kQuadSide * kQuadSide + x % kQuadSide;
      const Floats colour = Floats{quad.red[n], quad.green[n], quad.blue[n]} + (1 - quad.alpha[n]) * background;
      const Ints steps = __builtin_convertvector(kStepsPerLevel * clamped_level(255 * colour) + 0.5F, Ints);
      colours_[(top + y) * rays_.width + x] = __builtin_convertvector(steps, Colour);
    }
  }
}

// Each ray is guessed from its neighbours one and three away, which shows what twice the pitch would lose, and from
// those two and six away, for four times. The same step once more leads to the true pitch.
double RayImage::error_between_rays() const {
  constexpr int kReach = 6, kMostSamples = 1 << 16;
  const auto colour_at = [this](int n) {
    return __builtin_convertvector(__builtin_convertvector(colours_[n], Ints), Floats) / kStepsPerLevel;
  };
  const auto squared = [](Floats off) { return (off[0] * off[0] + off[1] * off[1] + off[2] * off[2]) / 3; };
  const Floats background = 255 * Floats{background_[0], background_[1], background_[2]};
  const int row_step = 1 + rays_.width * rays_.height / kMostSamples;
  double at_twice = 0, at_four_times = 0, foreground = 0;
  for (int y = kReach; y < rays_.height - kReach; y += row_step) {
    for (int n = y * rays_.width + kReach; n < (y + 1) * rays_.width - kReach; ++n) {
      const auto miss = [&](int step) {
        return squared(
            colour_at(n) -
            (9 * (colour_at(n - step) + colour_at(n + step)) - colour_at(n - 3 * step) - colour_at(n + 3 * step)) / 16);
      };
      at_twice += miss(1) + miss(rays_.width);
      at_four_times += miss(2) + miss(2 * rays_.width);
      foreground += squared(colour_at(n) - background) > 0.1F;
    }
  }
  return at_twice / 2 / (foreground + 1) * std::min(at_twice / (at_four_times + 1), 1.0);
}

// Three channels a pixel, and room for a last run.
std::vector<float> RayImage::widened_row(int row) const {
  std::vector<Floats> rays(rays_.width);
  for (int x = 0; x < rays_.width; ++x) {
    const Ints steps = __builtin_convertvector(colours_[row * rays_.width + x], Ints);
    rays[x] = __builtin_convertvector(steps, Floats) / kStepsPerLevel;
  }
  std::vector<float> wide(3 * columns_.size() + kRun);
  for (float* out = wide.data(); const auto& [at, weight] : columns_) {
    const Floats sum =
        weight[0] * rays[at[0]] + weight[1] * rays[at[1]] + weight[2] * rays[at[2]] + weight[3] * rays[at[3]];
    std::memcpy(out, &sum, sizeof sum);
    out += 3;
  }
  return wide;
}

void RayImage::enlarge(int first_row, std::span<uint8_t> rgb) const {
  const size_t row_bytes = 3 * columns_.size();
  std::array<std::vector<float>, 4> wide;  // The last rows of rays, by their number.
  int next = 0;
  for (int y = first_row; !rgb.empty(); ++y, rgb = rgb.subspan(row_bytes)) {
    const auto [at, weight] = Taps(y, pixels_.height, rays_.height);
    for (next = std::max(next, at.front()); next <= at.back(); ++next) wide[next % 4] = widened_row(next);
    const auto row = [&](int ray) { return wide[ray % 4].data(); };
    mix_rows({row(at[0]), row(at[1]), row(at[2]), row(at[3])}, weight, rgb.first(row_bytes));
  }
}

}  // namespace dlvr
