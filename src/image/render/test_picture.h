// For tests: whole pictures, drawn scene by scene as holders would, and their distance from the plain renderer's.
#pragma once

#include <algorithm>

#include "common/volume/block_tree.h"
#include "common/volume/depth_order.h"
#include "image/render/caster.h"
#include "image/render/march.h"
#include "tools/verify/ray_grid.h"
#include "tools/verify/reference.h"

namespace dlvr {

// The blocks of one level share a brick.
inline Scene make_scene(const VoxelSource& volume, const IndexBox& blocks, const std::vector<Level>& levels) {
  const Geometry& geometry = volume.geometry();
  std::array<std::shared_ptr<const Brick>, kLevels> bricks;
  Scene scene{blocks, {}};
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const Level level = levels[geometry.block_id(blocks.at(n))];
    if (level != kMissing && !bricks[level]) {
      Voxels voxels{level, geometry.voxels_of(blocks, level, kBorder), {}};
      for (int64_t v = 0; v < voxels.box.count(); ++v) voxels.values.push_back(volume.voxel(level, voxels.box.at(v)));
      bricks[level] = make_brick(geometry, voxels);
    }
    scene.bricks.push_back(level == kMissing ? nullptr : bricks[level]);
  }
  return scene;
}

// The aligned cubes of `edge` blocks, front to back. `edge` is a power of two.
inline std::vector<IndexBox> scenes_in_order(const Geometry& geometry, const Camera& camera, int edge) {
  const BlockTree tree(geometry);
  std::vector<TreeBox> cubes;
  tree.for_each_leaf([&](BlockId id, const TreeBox& leaf) {
    if (tree.id_of(leaf.group(edge)) == id) cubes.push_back(leaf.group(edge));
  });
  std::vector<IndexBox> scenes;
  for (const uint32_t n : front_to_back(geometry, camera, cubes)) scenes.push_back(tree.blocks_of(cubes[n]));
  return scenes;
}

inline void blend_behind(const Stripe& stripe, const View& view, std::vector<Light>& picture) {
  for (int n = 0; n < std::ssize(stripe.quads) * kQuadPixels; ++n) {
    const int quad = n / kQuadPixels, lane = n % kQuadPixels;
    const auto [x, y] = pixel_of(stripe, n);
    if (x >= view.rays().width || y >= view.rays().height) continue;
    const PixelQuad& from = stripe.quads[quad];
    Light& light = picture[y * view.rays().width + x];
    const Rgb colour{from.red[lane], from.green[lane], from.blue[lane]};
    for (int c = 0; c < 3; ++c) light.colour[c] += light.transmittance * colour[c];
    light.transmittance *= 1 - from.alpha[lane];
  }
}

// One light for each ray.
inline std::vector<Light> draw_picture(const VoxelSource& volume, const View& view, const std::vector<Level>& levels,
                                       int edge, const VoxelSource* colours = nullptr) {
  std::vector<Light> picture(view.rays().width * view.rays().height);
  const auto optics = make_optics(view.transfer);
  Stripe stripe;
  for (const IndexBox& blocks : scenes_in_order(volume.geometry(), view.camera, edge)) {
    Scene scene = make_scene(volume, blocks, levels);
    if (view.colour_by) scene.colours = make_scene(*colours, blocks, levels).bricks;
    const Caster caster(volume.geometry(), view, optics, std::move(scene));
    for (int index = 0; index < stripe_count(view.rays().height); ++index) {
      caster.draw(index, false, stripe);
      blend_behind(stripe, view, picture);
    }
  }
  return picture;
}

inline std::array<double, 2> place_of_ray(int number, const View& view) {
  return place_of_ray({number % view.rays().width, number / view.rays().width}, view.pixels(), view.rays());
}

// In 8-bit levels, over black and white backgrounds. Where the true picture jumps within a hundredth of a pixel, any
// value between its sides counts.
inline double pixel_error(const Reference& reference, const Detail& levels, double x, double y, const Light& drawn) {
  const auto channels = [](const Light& light) {
    const auto [r, g, b] = light.colour;
    return std::array{r, g, b, r + light.transmittance, g + light.transmittance, b + light.transmittance};
  };
  const auto got = channels(drawn);
  auto low = channels(reference.trace(levels, x, y)), high = low;
  const auto error = [&] {
    double worst = 0;
    for (size_t c = 0; c < got.size(); ++c) {
      worst = std::isnan(got[c]) ? 1 : std::max({worst, low[c] - got[c], got[c] - high[c]});
    }
    return 255 * worst;
  };
  for (int n = 0; n < 4 && error() > 0.25; ++n) {
    const auto beside = channels(reference.trace(levels, x + (n & 1 ? 0.01 : -0.01), y + (n & 2 ? 0.01 : -0.01)));
    for (size_t c = 0; c < got.size(); ++c)
      low[c] = std::min(low[c], beside[c]), high[c] = std::max(high[c], beside[c]);
  }
  return error();
}

// In 8-bit levels, from the nearest of the pixel's own ray and those up to a hundredth of a pixel beside it. Nothing
// between the sides of a jump counts.
inline double error_from_nearest_side(const Reference& reference, const Detail& levels, double x, double y,
                                      const Light& drawn) {
  constexpr double kBeside[] = {0, -1e-2, 1e-2, -1e-6, 1e-6, -1e-9, 1e-9, -1e-12, 1e-12};
  double least = INFINITY;
  for (const double right : kBeside) {
    for (const double down : kBeside) {
      const Light wanted = reference.trace(levels, x + right, y + down);
      double error = 0;
      for (const Rgb& background : {Rgb{0, 0, 0}, Rgb{1, 1, 1}}) {
        for (int c = 0; c < 3; ++c)
          error = std::max(std::abs(drawn.over(background)[c] - wanted.over(background)[c]), error);
      }
      least = std::min(least, error);
      if (least < 0.25) return least;
    }
  }
  return least;
}

inline double worst_error(const VoxelSource& volume, const View& view, const std::vector<Level>& levels,
                          const std::vector<Light>& picture, const VoxelSource* colours = nullptr) {
  const Reference reference(volume, view, colours);
  double worst = 0;
  for (int n = 0; n < std::ssize(picture); ++n) {
    const auto [x, y] = place_of_ray(n, view);
    worst = std::max(worst, pixel_error(reference, levels, x, y, picture[n]));
  }
  return worst;
}

inline double worst_error(const VoxelSource& volume, const View& view, const std::vector<Level>& levels, int edge) {
  return worst_error(volume, view, levels, draw_picture(volume, view, levels, edge));
}

}  // namespace dlvr
