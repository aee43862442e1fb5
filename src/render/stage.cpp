#include "render/stage.h"

#include <algorithm>
#include <limits>

#include "picture/stripe.h"

namespace dlvr {
namespace {

// In voxels. It moves a ray that lies in a face, give or take rounding, into the box that owns the face.
constexpr double kNudge = 1e-9;

// How far outside a block's outline, in pixels, rounding might still let a ray touch it.
constexpr double kOutlineSlack = 0.01;

// The positions p with dot(normal, p) + offset >= 0.
struct HalfSpace {
  Vec3 normal;
  double offset;

  bool meets(const Box& box) const {
    double most = offset;
    for (int axis = 0; axis < 3; ++axis) most += std::max(normal[axis] * box.min[axis], normal[axis] * box.max[axis]);
    return most >= 0;
  }
};

Vec3 corner_of(const Box& box, int n) {
  return {{n & 1 ? box.max[0] : box.min[0], n & 2 ? box.max[1] : box.min[1], n & 4 ? box.max[2] : box.min[2]}};
}

}  // namespace

// Halves the scene again and again, nearer half first, and drops the parts outside the stripe's frustum.
struct Stage::Search {
  const Stage& stage;
  const std::vector<uint8_t>& wanted;
  std::vector<Sighting>& sightings;
  std::array<HalfSpace, 5> frustum;

  // Where sign * (image coordinate `axis` - limit) >= 0.
  static HalfSpace side(const Stage& stage, int axis, double sign, double limit) {
    const Vec3 normal = sign * (stage.camera_rows_[axis] - (stage.orthographic ? 0 : limit) * stage.camera_rows_[2]);
    return {normal, -dot(normal, stage.eye) - (stage.orthographic ? sign * limit : 0)};
  }

  void visit(const IndexBox& part) const {
    const bool single = part.count() == 1;
    if (single && !wanted[stage.blocks_.offset(part.low)]) return;
    Box box = stage.bounds_of(part);
    for (int axis = 0; axis < 3 && stage.clip; ++axis) {
      box.min[axis] = std::max(box.min[axis], stage.clip->min[axis]);
      box.max[axis] = std::min(box.max[axis], stage.clip->max[axis]);
      if (box.min[axis] >= box.max[axis]) return;
    }
    if (!std::ranges::all_of(frustum, [&](const HalfSpace& half) { return half.meets(box); })) return;
    if (single) return sight(part.low, box);

    int axis = part.size(1) > part.size(0);
    if (part.size(2) > part.size(axis)) axis = 2;
    IndexBox near = part, far = part;
    near.high[axis] = far.low[axis] = part.low[axis] + part.size(axis) / 2;
    const double face = double{1} * (far.low[axis] - stage.blocks_.low[axis]) * stage.block_;
    if (stage.orthographic ? stage.axes.forward[axis] < 0 : stage.eye[axis] >= face) std::swap(near, far);
    visit(near);
    visit(far);
  }

  void sight(const Index3& block, const Box& box) const {
    double left = std::numeric_limits<double>::infinity(), right = -left, nearest = left;
    for (int n = 0; n < 8; ++n) {
      const Vec3 corner = stage.in_camera(corner_of(box, n));
      const double x = stage.orthographic ? corner[0] : corner[0] / corner[2];
      left = std::min(left, x), right = std::max(right, x), nearest = std::min(nearest, corner[2]);
    }
    double first = 0, last = stage.width_ - 1;
    if (stage.orthographic || nearest > 0) {
      first = std::max(first, std::ceil(left / stage.pixel_size + stage.centre_column - kOutlineSlack));
      last = std::min(last, std::floor(right / stage.pixel_size + stage.centre_column + kOutlineSlack));
    }
    if (first > last) return;
    sightings.push_back({block, static_cast<int>(first) / kTileSide, static_cast<int>(last) / kTileSide + 1});
  }
};

Stage::Stage(const Geometry& geometry, const View& view, const IndexBox& blocks)
    : orthographic(view.camera.lens == Lens::orthographic),
      axes(view.camera),
      step_length(std::ranges::min(geometry.spacing)),
      centre_column((view.width - 1) / 2.0),
      centre_row((view.height - 1) / 2.0),
      pixel_size(2 * axes.half_height / view.height / (orthographic ? step_length : 1)),
      blocks_(blocks),
      block_(geometry.block),
      width_(view.width) {
  const IndexBox voxels = geometry.voxels_of(blocks);
  const auto to_voxels = [&](const Vec3& point, int axis) {
    return (point[axis] - geometry.origin[axis]) / geometry.spacing[axis] - voxels.low[axis];
  };
  Vec3 gap{};  // From the eye to the scene's nearest point, in steps.
  Box cut{};
  for (int axis = 0; axis < 3; ++axis) {
    eye[axis] = to_voxels(view.camera.position, axis) + kNudge;
    size_[axis] = voxels.size(axis);
    voxels_per_step[axis] = step_length / geometry.spacing[axis];
    camera_rows_[0][axis] = axes.right[axis] / voxels_per_step[axis];
    camera_rows_[1][axis] = axes.up[axis] / voxels_per_step[axis];
    camera_rows_[2][axis] = axes.forward[axis] / voxels_per_step[axis];
    const double nearest =
        orthographic ? (axes.forward[axis] < 0) * size_[axis] : std::clamp(eye[axis], 0.0, size_[axis]);
    gap[axis] = (nearest - eye[axis]) / voxels_per_step[axis];
    cut.min[axis] = view.clip ? std::max(to_voxels(view.clip->min, axis), 0.0) : 0;
    cut.max[axis] = view.clip ? std::min(to_voxels(view.clip->max, axis), size_[axis]) : size_[axis];
  }
  if (cut != Box{{}, size_}) clip = cut;
  const auto thickness = [&](int axis) {
    return (std::abs(axes.right[axis]) + std::abs(axes.up[axis])) * voxels_per_step[axis];
  };
  if (thickness(1) < thickness(2)) thin_axis = 1;
  constexpr double kLongestStep = 1 << kCoarsest;
  const double distance = orthographic ? std::max(dot(gap, axes.forward), 0.0) : length(gap);
  skipped_steps = std::floor(distance / kLongestStep) * kLongestStep;
}

void Stage::find_blocks(int stripe_index, const std::vector<uint8_t>& wanted, std::vector<Sighting>& sightings) const {
  const int top = stripe_index * kStripeRows;
  const auto image_x = [&](double column) { return (column - centre_column) * pixel_size; };
  const auto image_y = [&](double row) { return (centre_row - row) * pixel_size; };
  const Search search{*this,
                      wanted,
                      sightings,
                      {Search::side(*this, 1, -1, image_y(top - kOutlineSlack)),
                       Search::side(*this, 1, 1, image_y(top + kStripeRows - 1 + kOutlineSlack)),
                       Search::side(*this, 0, 1, image_x(-kOutlineSlack)),
                       Search::side(*this, 0, -1, image_x(width_ - 1 + kOutlineSlack)),
                       HalfSpace{camera_rows_[2], -dot(camera_rows_[2], eye)}}};
  if (blocks_.count() > 0) search.visit(blocks_);
}

Box Stage::bounds_of(const IndexBox& blocks) const {
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    box.min[axis] = (blocks.low[axis] - blocks_.low[axis]) * block_;
    box.max[axis] = std::min<double>((blocks.high[axis] - blocks_.low[axis]) * block_, size_[axis]);
  }
  return box;
}

Vec3 Stage::row_pitch(const Box& box) const {
  const double steps = pixel_size * (orthographic ? 1 : std::abs(in_camera(0.5 * (box.min + box.max))[2]));
  Vec3 pitch;
  for (int axis = 0; axis < 3; ++axis) pitch[axis] = -steps * axes.up[axis] * voxels_per_step[axis];
  return pitch;
}

Vec3 Stage::in_camera(const Vec3& position) const {
  const Vec3 offset = position - eye;
  return {{dot(camera_rows_[0], offset), dot(camera_rows_[1], offset), dot(camera_rows_[2], offset)}};
}

}  // namespace dlvr
