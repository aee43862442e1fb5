#include "image/rounding/rounding_rule.h"

#include <algorithm>
#include <limits>
#include <numbers>

#include "common/volume/picture_kind.h"

namespace dlvr {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The picture's definition lets a ray move by this many pixels where its value jumps.
constexpr double kJumpPixels = 0.01;

// Interpolating takes differences of neighbours, which round however little weight the larger one has.
constexpr double kInterpolationError = 2 * kFloatRounding;

// Where samples are scattered, the worst rounding hardly ever meets the steepest neighbours on a step that keeps its
// value, and most such meetings are jumps of the picture. So only these shares of the two errors count. They are
// measured, not derived: see journal/rounding.md.
constexpr double kScatteredInterpolation = 1.0 / 64, kScatteredSlip = 1.0 / 256;

// Where samples vary along a ray, their roundings cancel but for this share, at a corner of the transfer function.
constexpr double kDriftOfVariedSamples = 0.25;

constexpr RoundingRule::Clearance kFarFromPlanes{0.5, 0.5, 0.5, 0.5};
constexpr RoundingRule::Clearance kNoPlanes{kInfinity, kInfinity, kInfinity, kInfinity};

// A time at a face rounds four times, each by a share of itself. So near the eye it slips less than a position does.
// The ray's start has an error too, for which this share of a position's slip is always kept.
constexpr double kSlipPerTime = 4 * kFloatRounding, kLeastSlipOfTimes = 1.0 / 8;

// Each step rounds a pixel's sums once.
constexpr double kMostSteps = 8192;

// At an opacity of 1 in the kernel's unit. With more, opacities that underflow could show.
constexpr double kMostDepthPerStep = 1e9;

void narrow(RoundingRule::Clearance& clearance, const RoundingRule::Clearance& other) {
  for (Level level = 0; level < kLevels; ++level) clearance[level] = std::min(clearance[level], other[level]);
}

// The kernel samples a face or an eye that lies on a plane with no slip at all.
RoundingRule::Clearance unless_on_plane(RoundingRule::Clearance clearance) {
  std::ranges::replace_if(clearance, [](double voxels) { return voxels <= kOnPlane / 10; }, kFarFromPlanes[0]);
  return clearance;
}

// From each axis to a point that is this far along them.
Vec3 distances_from_axes(const Vec3& gaps) {
  const auto root = [](double a, double b) { return std::sqrt(a * a + b * b); };
  return {{root(gaps[1], gaps[2]), root(gaps[0], gaps[2]), root(gaps[0], gaps[1])}};
}

}  // namespace

double Rounding::most_change(const Sensitivity& values) const {
  if (values.opacity == 0) return kInfinity;
  const double drift = is_scattered ? kDriftOfVariedSamples * values.drift : values.drift;
  // A step that a face cuts has both its ends misplaced.
  if (!(values.opacity * 2 * slip <= kMostRoundingError && drift * longest_ray <= kMostRoundingError)) return -1;
  return kMostRoundingError / (sample_error * reach);
}

double span_of(const Geometry& geometry, const IndexBox& voxels, Level level) {
  Vec3 diagonal{};
  for (int axis = 0; axis < 3; ++axis) diagonal[axis] = (voxels.size(axis) << level) * geometry.spacing[axis];
  return length(diagonal) / std::ranges::min(geometry.spacing);
}

RoundingRule::RoundingRule(const Geometry& geometry, const View& view, const SensitivityTable& table, uint32_t layers)
    : geometry_(geometry),
      cut_(view.cut),
      drawn_(drawn_box(geometry, view)),
      eye_(view.camera.position),
      step_(std::ranges::min(geometry.spacing)),
      voxel_edge_(std::ranges::max(geometry.spacing)),
      depth_per_length_(table.depth_per_length()) {
  longest_ray_ = length(drawn_.max - drawn_.min);
  // Half of the margin goes by the length of the ray, and half evenly to its leaves, since a deep one is a tiny part of
  // it.
  const double across_leaf = length(geometry.bounds_of(IndexBox::of({})).max - geometry.origin);
  if (layers > 0) longest_ray_ = 2 * std::min(longest_ray_, layers * across_leaf);
  const CameraAxes axes(view.camera);
  const double corner = axes.half_height * std::hypot(1.0, 1.0 * view.width / view.height);
  nudge_ = kJumpPixels * 2 * axes.half_height / view.height / step_;
  if (view.camera.lens == Lens::perspective) {
    nudge_ /= 1 + corner * corner;  // Rays lie closest together in the picture's corners.
  } else {
    tilts_ = distances_from_axes(axes.forward);
  }
  Vec3 reach{};
  for (int axis = 0; axis < 3; ++axis)
    reach[axis] = std::max(eye_[axis] - drawn_.min[axis], drawn_.max[axis] - eye_[axis]);
  farthest_ = length(reach);
  for (int axis = 0; axis < 3; ++axis) {
    on_low_face_[axis] = unless_on_plane(clearance_of(axis, drawn_.min[axis]));
    on_high_face_[axis] = unless_on_plane(clearance_of(axis, drawn_.max[axis]));
    at_eye_[axis] = tilts_ ? kFarFromPlanes : unless_on_plane(clearance_of(axis, eye_[axis]));
    const double tilt = tilts_ ? (*tilts_)[axis] : 0;
    if (!tilts_ && std::acos(std::min(std::abs(axes.forward[axis]), 1.0)) > std::atan(corner) + kNearAxis) {
      on_axis_[axis] = from_steps_[axis] = kFarFromPlanes;  // No ray runs along it.
      continue;
    }
    // A cone looks larger towards the picture's corners.
    const double cosine = std::max(std::abs(axes.forward[axis]), 1 / std::hypot(1.0, corner));
    const double radius = kNearAxis * view.height / (2 * axes.half_height);
    pixels_near_axis_ = std::max(pixels_near_axis_, std::numbers::pi * radius * radius / std::pow(cosine, 3));
    const double doubt = doubt_of_steps_[axis] = tilt * (corner + tilt * farthest_);
    from_steps_[axis] = clearance_from_steps(axis, doubt);
    // If a voxel is a whole number of steps long, all planes keep as clear of them as the first few.
    const double drift = std::abs(std::remainder(geometry.spacing[axis], step_)) * geometry.shape[axis];
    on_axis_[axis] = clearance_from_steps(axis, doubt + drift);
  }
}

// If steps end on many planes, they end on one of any few that follow each other.
RoundingRule::Clearance RoundingRule::clearance_from_steps(int axis, double doubt, std::optional<int> block) const {
  constexpr int kPlanes = 8;
  Clearance clearance = kFarFromPlanes;
  for (Level level = 0; level < kLevels; ++level) {
    const double step = step_ * (1 << level), edge = geometry_.spacing[axis] * (1 << level);
    const int voxels = geometry_.block >> level, first = block ? *block * voxels - 1 : 0;
    for (int plane = first; plane < first + (block ? voxels + 2 : kPlanes); ++plane) {
      const double steps = (geometry_.origin[axis] - eye_[axis] + (plane + 0.5) * edge) / step;
      clearance[level] = std::min(clearance[level], std::max(0.0, std::abs(steps - std::round(steps)) - doubt / step));
    }
  }
  return clearance;
}

RoundingRule::Clearance RoundingRule::clearance_of(int axis, double place) const {
  Clearance clearance{};
  for (Level level = 0; level < kLevels; ++level) {
    const double edge = geometry_.spacing[axis] * (1 << level), voxels = (place - geometry_.origin[axis]) / edge;
    clearance[level] = std::abs(voxels - std::floor(voxels) - 0.5);
  }
  return clearance;
}

// A face that leans from the planes of centres scatters its samples.
RoundingRule::Clearance RoundingRule::clearance_of_cut(const Box& block) const {
  Clearance clearance = kNoPlanes;
  if (!cut_.touches(block)) return clearance;
  Cut near = cut_.touching(block);
  if (near.box) std::ranges::copy(faces_of(*near.box), std::back_inserter(near.planes));
  const Vec3 half = 0.5 * (block.max - block.min), middle = block.min + half;
  for (const CutPlane& plane : near.planes) {
    const Vec3 normal = unit(plane.normal), tilts = distances_from_axes(normal);
    const auto axis = static_cast<int>(std::ranges::min_element(tilts) - tilts.begin());
    const double place = middle[axis] + dot(normal, plane.point - middle) / normal[axis];
    if (tilts[axis] > kNearAxis || !std::isfinite(place)) continue;
    Clearance of_plane = clearance_of(axis, place);
    for (Level level = 0; level < kLevels; ++level)
      of_plane[level] -= 2 * tilts[axis] * length(half) / (geometry_.spacing[axis] * (1 << level));
    narrow(clearance, of_plane);
  }
  return clearance;
}

RoundingRule::Leeway RoundingRule::leeway_in(const Index3& block) const {
  Leeway leeway{.on_faces = kFarFromPlanes, .on_cut = kNoPlanes, .of_eye = kFarFromPlanes};
  if (!cut_.empty()) leeway.on_cut = clearance_of_cut(geometry_.bounds_of(IndexBox::of(block)));
  Vec3 gaps{};  // Between the eye and the block.
  for (int axis = 0; axis < 3; ++axis) {
    const double edge = geometry_.block * geometry_.spacing[axis];
    const double low = geometry_.origin[axis] + block[axis] * edge, high = low + edge;
    gaps[axis] = std::max({low - eye_[axis], eye_[axis] - high, 0.0});
    if (gaps[axis] == 0) narrow(leeway.of_eye, at_eye_[axis]);
    if (low <= drawn_.min[axis]) narrow(leeway.on_faces, on_low_face_[axis]);
    if (high >= drawn_.max[axis]) narrow(leeway.on_faces, on_high_face_[axis]);
  }
  const Vec3 aside = tilts_ ? *tilts_ : distances_from_axes(gaps);
  const auto nearest = static_cast<int>(std::ranges::min_element(aside) - aside.begin());
  leeway.sideways = tilts_ ? nudge_ : nudge_ * std::sqrt(dot(gaps, gaps));
  leeway.along_axis = nudge_ * aside[nearest];
  leeway.on_axis = on_axis_[nearest];
  leeway.from_steps = from_steps_[nearest];
  // If steps drift against the planes, they end near only a few of them.
  if (tilts_ && leeway.on_axis != leeway.from_steps)
    leeway.on_axis = clearance_from_steps(nearest, doubt_of_steps_[nearest], block[nearest]);
  for (int axis = 0; gaps == Vec3{} && axis < 3; ++axis) {
    narrow(leeway.on_faces, at_eye_[axis]);
    if (!tilts_) narrow(leeway.on_axis, on_axis_[axis]), narrow(leeway.from_steps, from_steps_[axis]);
  }
  return leeway;
}

std::vector<Box> RoundingRule::tubes(double span) const {
  if (tilts_) return {};
  const double radius = tube_radius(span);
  std::vector<Box> tubes(3, {eye_ - Vec3{{radius, radius, radius}}, eye_ + Vec3{{radius, radius, radius}}});
  for (int axis = 0; axis < 3; ++axis) tubes[axis].min[axis] = -kInfinity, tubes[axis].max[axis] = kInfinity;
  return tubes;
}

RoundingRule::Leeway RoundingRule::beyond_tubes(Leeway leeway) const {
  if (!tilts_) leeway.along_axis = kInfinity;
  return leeway;
}

RoundingRule::Leeway RoundingRule::off_axes(Leeway leeway) const {
  if (!tilts_) leeway.on_axis = leeway.from_steps = kFarFromPlanes;
  return leeway;
}

Rounding RoundingRule::at(const Leeway& leeway, Level level, double span) const {
  const double slip = kSlipPerSpan * span, voxel = 1 << level, block_edge = geometry_.block * voxel_edge_;
  // Pinned samples have no slip. But no sample may be pinned across the plane, and their differences still round.
  const bool faces_are_clear = leeway.on_faces[level] >= std::max((kPinReachSlips + 1) * slip / voxel,
                                                                  kInterpolationError / kMostRoundingError) &&
                               leeway.on_cut[level] >= kClearSlips * slip / voxel;
  const bool axis_is_clear = leeway.on_axis[level] >= kClearSlips * slip / voxel;
  const bool moves_across_planes = leeway.along_axis >= slip;
  const bool keeps_off_planes = faces_are_clear && (moves_across_planes || axis_is_clear);
  // So close up a whole ray can be off by more than it may, and all its samples with it.
  const bool is_magnified = !(leeway.sideways + (tilts_ ? 0 : 4 * nudge_ * block_edge) >= slip);
  const bool is_scattered = keeps_off_planes && !is_magnified;
  // From an eye beside a plane, rays run along it through many blocks, and all of those must put them on one side.
  const bool rays_skim_plane = leeway.of_eye[level] < (kPinReachSlips + 1) * slip / voxel;
  const bool hides = is_scattered && !rays_skim_plane && (tilts_ || moves_across_planes);
  const double sample_error =
      is_scattered ? kScatteredInterpolation * kInterpolationError + (hides ? 0 : kScatteredSlip * slip / voxel)
                   : kInterpolationError + slip / voxel;
  const bool steps_meet_planes =
      !moves_across_planes && !(leeway.from_steps[level] >= (kPinReachSlips + 1) * slip / voxel);
  const bool crowds_planes = !faces_are_clear || is_magnified || steps_meet_planes;
  const double time_slip = std::clamp(kSlipPerTime * farthest_, kLeastSlipOfTimes * slip * step_, slip * step_);
  // Parallel rays that lean from the axes can come back to the planes step after step, as at an elevation of 30
  // degrees.
  const bool shows_edges = !hides || (tilts_ && std::ranges::min(*tilts_) >= kFlat);
  Rounding rounding{is_scattered, shows_edges,  crowds_planes,
                    time_slip,    sample_error, is_magnified ? block_edge : voxel * voxel_edge_,
                    longest_ray_};
  if (!(span / voxel <= kMostSteps && depth_per_length_ * step_ * voxel <= kMostDepthPerStep))
    rounding.slip = kInfinity;
  return rounding;
}

}  // namespace dlvr
