// Bytes, time and error of partial images: whole 1024x1024 frames of the synthetic supernova, in blocks of 32.
#include <CLI/CLI.hpp>
#include <fmt/core.h>
#include <hwy/targets.h>

#include <ctime>

#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "common/base/time.h"
#include "common/view/ray_grid.h"
#include "image/composite/blend.h"
#include "image/composite/codec.h"
#include "image/composite/compose.h"
#include "image/render/test_picture.h"
#include "tools/bench/traffic.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

constexpr int kSide = 1024, kRepeats = 5, kComposeThreads = 4;

struct Options {
  int volume_side = 1024, edge = 2, level = 0, grid = 0;
  unsigned threads = usable_cores();
  bool avx2 = false, thrifty = false;
};

struct PartialImage {
  Allowances allowances;
  std::vector<Stripe> stripes;
};

std::vector<PartialImage> draw(const VoxelSource& volume, const View& view, const Options& options) {
  const std::vector<IndexBox> scenes = scenes_in_order(volume.geometry(), view.camera, options.edge);
  const std::vector<Level> levels = uniform_levels(volume.geometry(), static_cast<Level>(options.level));
  const auto optics = make_optics(view.transfer);
  std::vector<PartialImage> images;
  images.reserve(scenes.size());
  for (const IndexBox& scene : scenes) images.push_back({{volume.geometry(), view, scene}, {}});
  for_each_in_parallel(scenes.size(), options.threads, [&](size_t n) {
    const Caster caster(volume.geometry(), view, optics, make_scene(volume, scenes[n], levels));
    for (int index = 0; index < stripe_count(view.rays().height); ++index) {
      Stripe stripe;
      caster.draw(index, false, stripe);
      if (!stripe.quads.empty()) images[n].stripes.push_back(std::move(stripe));
    }
  });
  return images;
}

struct Packed {
  std::vector<std::string> images;
  double bytes = 0, tinted_pixels = 0, seconds = 0;
};

// Each stripe is copied first, so that it is in the cache, as it is after drawing.
Packed pack(const std::vector<PartialImage>& images, Packing packing) {
  Packed packed{std::vector<std::string>(images.size())};
  Stripe warm;
  for (size_t n = 0; n < images.size(); ++n) {
    for (const Stripe& stripe : images[n].stripes) {
      warm = stripe;
      for (const PixelQuad& quad : warm.quads)
        packed.tinted_pixels += std::ranges::max(quad.alpha) > 0 ? kQuadPixels : 0;
      const Time began = Clock::now();
      pack_stripe(warm, packing, images[n].allowances.of(warm), packed.images[n]);
      packed.seconds += to_seconds(Clock::now() - began);
    }
    packed.bytes += packed.images[n].size();
  }
  return packed;
}

// In 8-bit levels, over black and over white, before the picture's own rounding.
double worst_packing_error(const View& view, const std::vector<PartialImage>& images, const Packed& packed) {
  std::vector<Light> exact(kSide * kSide), unpacked(kSide * kSide);
  std::vector<Stripe> canvas;
  canvas.reserve(stripe_count(kSide));
  for (int index = 0; index < stripe_count(kSide); ++index)
    canvas.push_back({index, 0, std::vector<PixelQuad>(kSide / kQuadSide * kQuadsPerColumn)});
  for (size_t n = 0; n < images.size(); ++n) {
    for (const Stripe& stripe : images[n].stripes) blend_behind(stripe, view, exact);
    std::string_view rest = packed.images[n];
    while (const auto stripe = take_stripe(rest))
      blend_behind(*stripe, columns_of(stripe->header, canvas[stripe->header.index].quads));
  }
  for (const Stripe& stripe : canvas) blend_behind(stripe, view, unpacked);
  double worst = 0;
  for (size_t n = 0; n < exact.size(); ++n) {
    for (const Rgb& background : {Rgb{0, 0, 0}, Rgb{1, 1, 1}}) {
      for (int c = 0; c < 3; ++c)
        worst = std::max(worst, std::abs(exact[n].over(background)[c] - unpacked[n].over(background)[c]));
    }
  }
  return worst;
}

struct Composed {
  double cpu_ms = INFINITY, wall_ms = INFINITY, png_bytes = 0;
};

Composed compose(const View& view, const Packed& packed) {
  std::vector<Layer> layers;
  layers.reserve(packed.images.size());
  for (const std::string& image : packed.images) layers.push_back({image, ~StripeMask{0}});
  const ParallelFor on_threads = [](int count, const std::function<void(int)>& job) {
    for_each_in_parallel(count, kComposeThreads, job);
  };
  Composed best;
  for (int repeat = 0; repeat < kRepeats; ++repeat) {
    const Time began = Clock::now();
    const std::clock_t cpu_began = std::clock();
    best.png_bytes = compose_png(view, layers, "{}", on_threads).size();
    best.cpu_ms = std::min(best.cpu_ms, 1e3 * (std::clock() - cpu_began) / CLOCKS_PER_SEC);
    best.wall_ms = std::min(best.wall_ms, 1e3 * to_seconds(Clock::now() - began));
  }
  return best;
}

void measure(const std::string& name, const VoxelSource& volume, const View& view, const Options& options) {
  const std::vector<PartialImage> images = draw(volume, view, options);
  const Packing packing = options.thrifty ? Packing::thrifty : Packing::quick;
  Packed packed = pack(images, packing);
  for (int repeat = 1; repeat < kRepeats; ++repeat)
    packed.seconds = std::min(packed.seconds, pack(images, packing).seconds);
  const Composed composed = compose(view, packed);
  fmt::print("{:<17}{:>7.1f}{:>7.2f}{:>9.2f}{:>7.2f}{:>9.1f}{:>9.1f}{:>8.2f}\n", name, packed.tinted_pixels / 1e6,
             packed.bytes / 1e6, 1e9 * packed.seconds / packed.tinted_pixels, worst_packing_error(view, images, packed),
             composed.cpu_ms, composed.wall_ms, composed.png_bytes / 1e6);
}

void run(const Options& options) {
  if (options.avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  const int side = options.volume_side;
  const Geometry geometry{{side, side, side}, 32};
  const auto volume = voxels_for_rays(geometry, std::make_unique<Nova>(geometry.shape), INFINITY, INFINITY);
  const std::vector<Transfer> transfers = usual_transfers(geometry, Scale::log, 0.004, 50);
  const auto camera = [&](const Vec3& position, const Vec3& target) {
    return Camera{side * position, side * target, {{0, 0, 1}}};
  };
  fmt::print("{:<17}{:>7}{:>7}{:>9}{:>7}{:>9}{:>9}{:>8}\n", "view", "Mpx", "MB", "pack ns", "error", "CPU ms",
             "wall ms", "PNG MB");
  for (const auto& [view_name, aim] : {std::pair{"overview", camera({{1.95, 1.22, 1.27}}, {{0.5, 0.5, 0.5}})},
                                       {"zoom", camera({{1.03, 0.78, 0.8}}, {{0.59, 0.55, 0.59}})}}) {
    auto transfer = transfers.begin();
    for (const char* look : {"layers", "opaque", "fog", "shells"}) {
      View view{kSide, kSide, aim, *transfer++};
      view.fewer_rays = fewer_rays_of(view.pixels(), options.grid);
      measure(fmt::format("{} {}", view_name, look), *volume, view, options);
    }
  }
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  dlvr::Options options;
  CLI::App program("Bytes, time and error of partial images");
  program.option_defaults()->always_capture_default();
  program.add_option("--side", options.volume_side, "Of the volume")->check(CLI::Range(32, 2048));
  program.add_option("--edge", options.edge, "Blocks along one partial image's cube")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32, 64}));
  program.add_option("--level", options.level)->check(CLI::Range(0, 3));
  program.add_option("--grid", options.grid, "Each halves the rays")->check(CLI::Range(0, dlvr::kRayGrids - 1));
  program.add_option("--threads", options.threads, "For drawing, which is not timed")->check(CLI::PositiveNumber);
  program.add_flag("--avx2", options.avx2, "Do not use AVX-512");
  program.add_flag("--thrifty", options.thrifty, "The code that spares the link");
  CLI11_PARSE(program, argc, argv);
  dlvr::run(options);
}
