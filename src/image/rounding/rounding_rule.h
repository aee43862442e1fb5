// Decides which blocks of a view single precision can draw. Holders draw the others in double precision, and gateways
// ask the same rule what that will cost. journal/error-budget.md derives it.
#pragma once

#include <array>
#include <optional>

#include "common/volume/voxel_rays.h"
#include "image/rounding/sensitivity.h"

namespace dlvr {

// A position comes from a ray's start, its direction and a time. Each is a float, and none is larger than the span.
constexpr double kSlipPerSpan = 1.5 * kFloatRounding;

// However steep the field is past a plane of voxel centres, a sample's slip changes its step by no more than a share of
// the way there. The slip along one axis is at most half of the whole. So this many slips from a plane are enough.
constexpr double kClearSlips = 1 / (2 * kMostRoundingError);

// Where a face or the eye is nearer than that, the kernel pins the samples within this many slips of it to its place.
constexpr double kPinReachSlips = 4;

// In radians. Further than this from an axis, the samples of neighbouring rays no longer keep to one plane.
constexpr double kNearAxis = 0.05;

// How the rounding of single precision acts on one block at one level. Lengths are in the dataset's units.
struct Rounding {
  // Whether no group of samples keeps close to a plane of voxel centres, or to each other.
  bool is_scattered = false;
  // Whether a sample on the wrong side of an edge of the data can make a pixel wrong. It cannot if it is its ray's only
  // such sample, and the picture jumps there within a hundredth of a pixel, so that either side is right.
  bool shows_edges = false;
  // Whether so many samples may lie within a slip of a plane that it is no use to check them one by one.
  bool crowds_planes = false;
  double slip = 0;          // How far along its ray a step's end can be from its place.
  double sample_error = 0;  // As a share of the difference between neighbouring voxels.
  double reach = 0;         // The length of ray that one such error acts on.
  double longest_ray = 0;

  // The largest Sensitivity::change_between neighbouring voxels that floats can draw. It is negative if they cannot
  // even draw a constant field of these values.
  double most_change(const Sensitivity& values) const;
  bool operator==(const Rounding&) const = default;
};

// The diagonal of some voxels of a level, in level-0 steps.
double span_of(const Geometry& geometry, const IndexBox& voxels, Level level);

// Immutable.
class RoundingRule {
 public:
  // In a tree with splits, `geometry` is one tier's, and no ray meets more leaves than `layers`. Otherwise that is 0.
  RoundingRule(const Geometry& geometry, const View& view, const SensitivityTable& table, uint32_t layers = 0);

  // By level: how many voxels some samples keep from the nearest plane of voxel centres, where the field can kink.
  using Clearance = std::array<double, kLevels>;

  struct Leeway {
    // How far a hundredth of a pixel moves a block's samples at the least, in level-0 steps: in any way, and along the
    // axis that the rays come nearest to.
    double sideways = 0, along_axis = 0;
    Clearance on_faces{};    // Samples on faces, or at the eye, stay there when their rays move,
    Clearance on_axis{};     // and those of a ray along that axis stay in their planes.
    Clearance from_steps{};  // Of a few planes from the ends of that ray's steps, counted in steps.
    Clearance on_cut{};      // Of the samples on a cut's faces, which are not pinned.
    Clearance of_eye{};      // From the planes that pass both it and the block.
  };
  Leeway leeway_in(const Index3& block) const;
  // Under perspective, a hundredth of a pixel takes samples across their planes, but for those in three tubes around
  // the axes through the eye. These are the tubes, and the leeway of the other samples. Otherwise there are no tubes,
  // and it is the same.
  std::vector<Box> tubes(double span) const;
  double tube_radius(double span) const { return kSlipPerSpan * span / nudge_; }
  Leeway beyond_tubes(Leeway leeway) const;
  // Under perspective, that of the rays beyond kNearAxis from every axis. Otherwise the same.
  Leeway off_axes(Leeway leeway) const;
  // About how many pixels the other rays have, around one axis.
  double pixels_near_axis() const { return pixels_near_axis_; }
  // As in Rounding.
  double longest_ray() const { return longest_ray_; }

  // The kernel's times and positions count from the corner of a scene or brick, whose diagonal is `span` level-0 steps.
  Rounding at(const Leeway& leeway, Level level, double span) const;

 private:
  Clearance clearance_of(int axis, double place) const;
  // The steps' ends may be up to `doubt` from those of a ray from the eye along the axis.
  // The planes are those that a block's samples can reach, or else the first few.
  Clearance clearance_from_steps(int axis, double doubt, std::optional<int> block = {}) const;

  Clearance clearance_of_cut(const Box& block) const;

  Geometry geometry_;
  Cut cut_;
  Box drawn_;  // The volume inside the clip box.
  Vec3 eye_;
  double farthest_;  // From the eye to any of that.
  double step_, voxel_edge_, longest_ray_, depth_per_length_;
  // What a hundredth of a pixel moves a ray by, in steps. Under perspective, that is for each unit of distance.
  double nudge_;
  double pixels_near_axis_ = 0;
  // Without perspective, the sines of the angles between the rays and the axes.
  std::optional<Vec3> tilts_;
  // By axis.
  std::array<Clearance, 3> on_low_face_{}, on_high_face_{}, on_axis_{}, from_steps_{}, at_eye_{};
  Vec3 doubt_of_steps_{};
};

}  // namespace dlvr
