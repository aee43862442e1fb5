#include "image/composite/compose.h"

#include <algorithm>
#include <atomic>
#include <cmath>

#include "common/base/timing.h"
#include "image/composite/alpha.h"
#include "image/composite/blend.h"
#include "image/composite/ray_image.h"

namespace dlvr {
namespace {

// Finding the stripes of this many layers is one job. It is bound by cache misses.
constexpr size_t kLayersPerShelf = 256;

// One job blends and encodes this many stripes.
constexpr int kStripesPerBand = 4, kBandRows = kStripesPerBand * kStripeRows;

// What lies behind a pixel that lets this much through adds at most 0.02 of a level.
constexpr float kUnseen = 0.02F / 255;

int column_count(int width) { return (width + kQuadSide - 1) / kQuadSide; }

// For each stripe of the image, the packed stripes of some layers, the nearest first.
using Shelf = std::vector<std::vector<PackedStripe>>;

Shelf shelve(std::span<const Layer> layers, int height) {
  Shelf shelf(stripe_count(height));
  for (Layer layer : layers) {
    while (const auto stripe = take_stripe(layer.packed)) {
      if (layer.stripes & stripe_bit(stripe->header.index)) shelf[stripe->header.index].push_back(*stripe);
    }
  }
  return shelf;
}

bool is_opaque(const PixelQuad& quad) {
  return std::ranges::all_of(quad.alpha, [](float alpha) { return std::abs(1 - alpha) <= kUnseen; });
}

void blend_stripe(std::span<const Shelf> shelves, int index, std::span<PixelQuad> canvas) {
  std::ranges::fill(canvas, PixelQuad{});
  for (const Shelf& shelf : shelves) {
    if (shelf.empty()) continue;  // Its job was called off.
    for (const PackedStripe& stripe : shelf[index]) {
      std::span<PixelQuad> shown = columns_of(stripe.header, canvas);
      while (!shown.empty() && std::ranges::all_of(shown.last(kQuadsPerColumn), is_opaque)) {
        shown = shown.first(shown.size() - kQuadsPerColumn);
      }
      if (!shown.empty()) blend_behind(stripe, shown);
    }
  }
}

using QuadBytes = std::array<uint8_t, kQuadPixels>;

QuadBytes over_background(const float* light, const float* alpha, float background) {
  QuadBytes bytes;
  for (int n = 0; n < kQuadPixels; ++n) {
    // Written so that a damaged stripe's NaN becomes 0.
    const float level = 255 * (light[n] + (1 - alpha[n]) * background) + 0.5F, positive = level > 0 ? level : 0;
    bytes[n] = static_cast<int>(positive < 255 ? positive : 255);
  }
  return bytes;
}

// Fills the rows that `rgb` has room for.
void put_over_background(std::span<const PixelQuad> canvas, const View& view, std::span<uint8_t> rgb) {
  const int rows = static_cast<int>(rgb.size() / 3 / view.width);
  for (int n = 0; n < std::ssize(canvas); ++n) {
    const PixelQuad& quad = canvas[n];
    const QuadBytes red = over_background(quad.red, quad.alpha, view.background[0]);
    const QuadBytes green = over_background(quad.green, quad.alpha, view.background[1]);
    const QuadBytes blue = over_background(quad.blue, quad.alpha, view.background[2]);
    const int left = n / kQuadsPerColumn * kQuadSide, top = n % kQuadsPerColumn * kQuadSide;
    const int width = std::min(kQuadSide, view.width - left), height = std::min(kQuadSide, rows - top);
    for (int y = 0; y < height; ++y) {
      uint8_t* out = &rgb[3 * ((top + y) * view.width + left)];
      for (int pixel = y * kQuadSide; pixel < y * kQuadSide + width; ++pixel) {
        *out++ = red[pixel];
        *out++ = green[pixel];
        *out++ = blue[pixel];
      }
    }
  }
}

// Fills the rows that `rgb` has room for. The first is a stripe's first. `grey` is for the alpha, or empty.
void blend_rows(const View& view, std::span<const Shelf> shelves, int first_row, std::span<uint8_t> rgb,
                std::span<uint8_t> grey) {
  const size_t stripe_bytes = size_t{3} * view.width * kStripeRows;
  std::vector<PixelQuad> canvas(column_count(view.width) * kQuadsPerColumn);
  for (int index = first_row / kStripeRows; !rgb.empty(); ++index) {
    const std::span<uint8_t> rows = rgb.first(std::min(stripe_bytes, rgb.size()));
    blend_stripe(shelves, index, canvas);
    put_over_background(canvas, view, rows);
    rgb = rgb.subspan(rows.size());
    if (grey.empty()) continue;
    show_alpha(canvas);
    put_over_background(canvas, view, grey.first(rows.size()));
    grey = grey.subspan(rows.size());
  }
}

int band_count(int height) { return (stripe_count(height) + kStripesPerBand - 1) / kStripesPerBand; }

// Their light, and then their alpha if the view is transparent.
std::vector<RayImage> blend_rays(const View& view, std::span<const Shelf> shelves, const ParallelFor& parallel_for) {
  std::vector<RayImage> images;
  images.emplace_back(view);
  if (view.transparent) images.emplace_back(view);
  const Size rays = view.rays();
  parallel_for(band_count(rays.height), [&](int band) {
    std::vector<PixelQuad> canvas(column_count(rays.width) * kQuadsPerColumn);
    const int end = std::min((band + 1) * kStripesPerBand, stripe_count(rays.height));
    for (int index = band * kStripesPerBand; index < end; ++index) {
      blend_stripe(shelves, index, canvas);
      images[0].put_stripe(index, canvas);
      if (!view.transparent) continue;
      show_alpha(canvas);
      images[1].put_stripe(index, canvas);
    }
  });
  return images;
}

std::vector<Shelf> shelve_all(std::span<const Layer> layers, int height, const ParallelFor& parallel_for) {
  std::vector<Shelf> shelves((layers.size() + kLayersPerShelf - 1) / kLayersPerShelf);
  parallel_for(static_cast<int>(shelves.size()), [&](int shelf) {
    const auto rest = layers.subspan(shelf * kLayersPerShelf);
    shelves[shelf] = shelve(rest.first(std::min(rest.size(), kLayersPerShelf)), height);
  });
  return shelves;
}

}  // namespace

bool is_well_formed(std::string_view packed, int width, int height) {
  while (const auto stripe = take_stripe(packed)) {
    const StripeHeader& header = stripe->header;
    if (header.version != kStripeFormatVersion || header.index >= stripe_count(height)) return false;
    if (header.columns() < 1 || header.last_column >= column_count(width)) return false;
  }
  return packed.empty();
}

Composite composite(const View& view, std::span<const Layer> layers, const std::function<std::string()>& manifest_json,
                    const ParallelFor& parallel_for) {
  const std::vector<Shelf> shelves = shelve_all(layers, view.height, parallel_for);
  const auto rays = view.fewer_rays ? blend_rays(view, shelves, parallel_for) : std::vector<RayImage>();
  Composite made{{.width = view.width,
                  .height = view.height,
                  .bands = std::vector<PngBand>(band_count(view.height)),
                  .has_alpha = view.transparent}};
  std::atomic<double> encoding_s = 0;
  parallel_for(band_count(view.height) + 2, [&](int job) {
    if (job == 0) {
      made.png.manifest = DeflatedText(manifest_json());
    } else if (job == 1) {
      made.ray_error = rays.empty() ? 0 : rays[0].error_between_rays();
    } else {
      const int first_row = (job - 2) * kBandRows;
      std::vector<uint8_t> rgb(size_t{3} * view.width * std::min(kBandRows, view.height - first_row));
      std::vector<uint8_t> grey(view.transparent ? rgb.size() : 0);
      rays.empty() ? blend_rows(view, shelves, first_row, rgb, grey) : rays[0].enlarge(first_row, rgb);
      if (rays.size() > 1) rays[1].enlarge(first_row, grey);
      const TimedShare timed(encoding_s);
      made.png.bands[job - 2] =
          view.transparent ? encode_band(to_rgba(rgb, grey), view.width, true) : encode_band(rgb, view.width);
    }
  });
  made.encoding_s = encoding_s;
  return made;
}

}  // namespace dlvr
