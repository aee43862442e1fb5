// The picture's definition, followed plainly in double precision. With the ray caster it shares only the rays and their
// tie-breaks, so that a bug in drawing cannot approve itself.
#pragma once

#include <span>
#include <vector>

#include "common/volume/far_places.h"
#include "common/volume/voxel_rays.h"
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

// The part of a ray that lies in one block, the volume and the clip box, and is not cut away, in the times of
// VoxelRays.
struct Crossing {
  BlockId block = 0;
  double enter = 0, leave = 0;
  std::optional<Vec3> face;  // The normal of the face of the volume, clip box or cut that the ray comes in by here.
};

// Draws single pixels, on any number of threads. Pixel coordinates may have fractions: (0, 0) is the centre of the top
// left pixel. `levels` holds a level or kMissing for every block id.
class Reference {
 public:
  // The sources must outlive the reference. `colours` is the field of the view's `colour_by`.
  Reference(const VoxelSource& source, const View& view, const VoxelSource* colours = nullptr);

  // The light before the background.
  Light trace(std::span<const Level> levels, double x, double y) const;

  // The pixel over its background, in 0..255 and not rounded.
  Rgb pixel(std::span<const Level> levels, double x, double y) const;

  // From now on, a pixel is its alpha, in grey.
  void show_alpha() { shows_alpha_ = true; }

  // The blocks on a pixel's ray, front to back.
  std::vector<Crossing> crossings(double x, double y) const;

  // The light of one of those crossings by itself.
  Light trace(const Crossing& crossing, Level level, double x, double y) const;

  // Both are moved, if the volume lies far from zero.
  const View& view() const { return view_; }
  const Geometry& geometry() const { return geometry_; }

 private:
  struct Ray {
    VoxelRay in_voxels;
    Vec3 direction;  // In the dataset's units, of length 1.
  };

  Reference(const VoxelSource& source, const NearZero& near, const VoxelSource* colours);

  Ray ray_through(double x, double y) const;
  double sample(const Ray& ray, double t, Level level) const;
  // Points are in level-0 voxels.
  double sample_at(const VoxelSource& source, const Vec3& point, Level level) const;
  // `places` count voxels from the first one's centre, and `cells` are the whole numbers that they follow.
  double interpolate(const VoxelSource& source, Level level, const Vec3& places, const Vec3& cells) const;
  // `own`, unless colours come from a second field.
  Rgb colour_at(const Vec3& point, Level level, const Rgb& own) const;
  void march(const Ray& ray, const Crossing& crossing, Level level, Light& light) const;

  // Defined in reference_figures.cpp.
  struct End {
    double t, value;
  };
  std::vector<Crossing> after_cut(const Ray& ray, const std::vector<Crossing>& whole) const;
  void meet_face(const Ray& ray, const End& entry, const Vec3& normal, Level level, Light& light) const;
  void meet_surfaces(const Ray& ray, const End& front, const End& back, Level level, Light& light) const;
  Light lit(const Ray& ray, const Vec3& normal, const Rgb& colour, double opacity) const;

  const VoxelSource& source_;
  const VoxelSource* colours_;
  Geometry geometry_;
  View view_;
  VoxelRays rays_;
  bool shows_alpha_ = false;
  std::array<Index3, kLevels> level_shapes_{};
};

// The same level for every block.
std::vector<Level> uniform_levels(const Geometry& geometry, Level level);

}  // namespace dlvr
