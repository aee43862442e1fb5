// A frame's pixels against the reference renderer.
#pragma once

#include <span>

#include "common/protocol/frame.h"
#include "tools/verify/image.h"
#include "tools/verify/ray_grid.h"
#include "tools/verify/reference.h"
#include "tools/verify/violation.h"

namespace dlvr {

constexpr double kBestQualityDb = 48;

// `count` different pixels in a random order, or all of them row by row if there are no more than that.
std::vector<Spot> choose_spots(const View& view, size_t count, uint64_t seed);

// Some pixels of one view, to which any frame of that view can be held. The frames' manifests have passed
// check_listing(), and their images have the view's size or a pixel for each ray.
class PictureCheck {
 public:
  // Draws the spots at level 0. The sources must outlive the check. `colours` is as for a Reference.
  PictureCheck(const VoxelSource& source, const View& view, std::vector<Spot> spots, unsigned threads,
               const VoxelSource* colours = nullptr);

  // The first `count` spots equal the reference for the manifest's blocks, parts, levels, rays and bits, nothing
  // unlisted adds to them, and blocks that are missing with no event are hidden. In a smaller image, a spot is its
  // nearest ray.
  void check(const Image& image, const Manifest& manifest, size_t count, Violations& found) const;

  // The PSNR against level 0 over the foreground, or 0 if holes make the frame worse than level 3 would be.
  // A smaller image is enlarged first.
  double quality_db(const Image& image, const Manifest& manifest) const;

  const LeafTree& tree() const { return reference_.tree(); }

 private:
  Detail at_level(Level level) const;
  std::vector<Rgb> draw(const Detail& detail, size_t count) const;
  std::vector<Rgb> draw_pixels(std::span<const Spot> spots, Size size, Size rays, const Detail& detail) const;
  std::vector<Rgb> colours_around(Spot ray, Size rays, const Detail& detail) const;
  bool is_near_a_jump(const Image& image, Spot spot, Size rays, const Detail& detail) const;
  void check_pixels(const Image& image, const Manifest& manifest, size_t count, Violations& found) const;
  void check_unlisted(const Manifest& manifest, Violations& found) const;
  void check_unlisted_parts(const Manifest& manifest, size_t count, Violations& found) const;
  void check_holes(const Manifest& manifest, size_t count, Violations& found) const;
  double psnr_db(std::span<const Pixel> pixels) const;

  Reference reference_;
  std::vector<Spot> spots_;
  unsigned threads_;
  std::vector<Pixel> finest_;
  std::vector<bool> adds_;  // By block: whether it tints some spot's ray at level 0, hidden or not.
};

}  // namespace dlvr
