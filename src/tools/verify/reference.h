// The picture's definition, followed plainly in double precision. With the ray caster it shares only the rays and their
// tie-breaks, so that a bug in drawing cannot approve itself.
#pragma once

#include <span>
#include <vector>

#include "common/volume/far_places.h"
#include "common/volume/voxel_rays.h"
#include "tools/verify/detail.h"
#include "tools/verify/voxel_source.h"

namespace dlvr {

// What one ray gathers. The colour is premultiplied, in 0..1.
struct Light {
  Rgb colour{};
  double transmittance = 1;

  void add_behind(const Light& farther);

  // In 0..255, and not rounded.
  Rgb over(const Rgb& background) const;
};

// The stretch of a ray that lies in one block or part, the volume and the clip box, and is not cut away, in the times
// of its tier's VoxelRays.
struct Crossing {
  BlockId block = 0;
  Part part = kWholeBlock;
  int tier = 0;
  double enter = 0, leave = 0;
  std::optional<Vec3> face;  // The normal of the face of the volume, clip box or cut that the ray comes in by here.
  bool comes_from_a_block = false, goes_on = false;  // With surfaces: whether the ray is drawn before it, and after.
};

// Draws single pixels, on any number of threads. Pixel coordinates may have fractions: (0, 0) is the centre of the top
// left pixel.
class Reference {
 public:
  // The sources must outlive the reference. `colours` is the field of the view's `colour_by`.
  Reference(const VoxelSource& source, const View& view, const VoxelSource* colours = nullptr);

  // The light before the background.
  Light trace(const Detail& detail, double x, double y) const;

  // The pixel over its background, in 0..255 and not rounded.
  Rgb pixel(const Detail& detail, double x, double y) const;

  // From now on, a pixel is its alpha, in grey.
  void show_alpha() { shows_alpha_ = true; }

  // The blocks and parts on a pixel's ray, front to back. Only which blocks are in parts matters of `detail`.
  std::vector<Crossing> crossings(const Detail& detail, double x, double y) const;

  // The light of one of those crossings by itself, with every bit.
  Light trace(const Crossing& crossing, Level level, double x, double y) const;

  // It is moved, if the volume lies far from zero.
  const View& view() const { return view_; }
  const LeafTree& tree() const { return source_.tree(); }

 private:
  struct Tier {
    int number;
    Geometry geometry;
    VoxelRays rays;
  };
  // A pixel's ray, as one tier measures it.
  struct Ray {
    const Tier& tier;
    VoxelRay in_voxels;
    Vec3 direction;  // In the dataset's units, of length 1.
    int bits;        // Of the voxels that it samples.
  };

  Reference(const VoxelSource& source, const NearZero& near, const VoxelSource* colours);

  Ray ray_through(const Tier& tier, double x, double y, int bits) const;
  std::vector<Ray> rays_through(double x, double y, int bits) const;  // By tier.
  std::vector<Crossing> crossings(const Detail& detail, std::span<const Ray> rays) const;
  void cross(const TierBlock& block, const Detail& detail, std::span<const Ray> rays,
             std::vector<Crossing>& found) const;
  double sample(const Ray& ray, double t, Level level) const;
  // Points are in the tier's level-0 voxels. Nothing is rounded.
  double sample_at(const VoxelSource& source, const Tier& tier, const Vec3& point, Level level) const;
  // `own`, unless colours come from a second field.
  Rgb colour_at(const Tier& tier, const Vec3& point, Level level, const Rgb& own) const;
  void march(const Ray& ray, const Crossing& crossing, Level level, Light& light) const;

  // Defined in reference_figures.cpp.
  struct End {
    double t, value;
  };
  std::vector<Crossing> after_cut(std::span<const Ray> rays, const std::vector<Crossing>& whole) const;
  double value_at_end(const Ray& ray, const Crossing& crossing, bool leaves, Level level) const;
  void meet_face(const Ray& ray, const End& entry, const Vec3& normal, Level level, Light& light) const;
  void meet_surfaces(const Ray& ray, const End& front, const End& back, Level level, Light& light) const;
  Light lit(const Ray& ray, const Vec3& normal, const Rgb& colour, double opacity) const;

  const VoxelSource& source_;
  const VoxelSource* colours_;
  View view_;
  std::vector<Tier> tiers_;
  bool shows_alpha_ = false;
};

// The same level for every block.
std::vector<Level> uniform_levels(const Geometry& geometry, Level level);

}  // namespace dlvr
