#include "image/render/stage.h"

#include <algorithm>
#include <limits>

#include "common/view/stripe.h"
#include "common/volume/picture_kind.h"

namespace dlvr {
namespace {

// How far outside a block's outline, in pixels, rounding might still let a ray touch it.
constexpr double kOutlineSlack = 0.01;

// The same in voxels, which is more where the eye is right beside the block.
constexpr double kFaceSlack = 1e-9;

// Up to this far from the image, rounding stays well within that slack.
constexpr double kFarOutsidePixels = 1e9;

constexpr double kEndless = std::numeric_limits<double>::infinity();

// An octant mostly just borders on scenes.
bool cuts_into(const Cut& cut, const Geometry& geometry, const IndexBox& blocks) {
  if (cut.empty()) return false;
  const Box bounds = geometry.bounds_of(blocks);
  const Vec3 hair = 2e-10 * (bounds.max - bounds.min);
  return cut.touches({bounds.min + hair, bounds.max - hair});
}

// Whether it matters that a figure drops the slivers of rays, also where they only nick the volume.
bool would_show_slivers(const Geometry& geometry, const View& view) {
  constexpr double kUnseenDepth = 1e-4;
  const double sliver = RayCutter::kSliver * std::ranges::min(geometry.spacing) / view.transfer.unit_length;
  const auto is_dense = [&](const TransferPoint& point) { return point.opacity * sliver > kUnseenDepth; };
  return view.surfaces || (!view.cut.empty() && std::ranges::any_of(view.transfer.points, is_dense));
}

std::optional<RayCutter> cutter_for(const Geometry& geometry, const View& view, const IndexBox& blocks) {
  if (!cuts_into(view.cut, geometry, blocks) && !would_show_slivers(geometry, view)) return std::nullopt;
  const Cut cut = outline_of(geometry, view);
  const Box bounds = with_slivers(geometry.bounds_of(blocks), geometry.spacing);
  if (!cut.touches(bounds)) return std::nullopt;
  // In voxels, a face that the cut shares with a block or the clip box has the same bits in both.
  Cut near = cut.touching(bounds);
  for (CutPlane& plane : near.planes) plane.normal = unit(plane.normal);
  for (int axis = 0; axis < 3; ++axis) {
    const auto move = [&](Vec3& point) { point[axis] = in_voxels(geometry, point, axis); };
    for (CutPlane& plane : near.planes) move(plane.point), plane.normal[axis] *= geometry.spacing[axis];
    if (near.box) move(near.box->min), move(near.box->max);
  }
  return RayCutter(near, {}, {{1, 1, 1}}, 1);
}

}  // namespace

// The positions p with dot(normal, p) + offset >= 0.
struct Stage::HalfSpace {
  Vec3 normal;
  double offset;
  double per_x = -1 / normal[0];  // Saves a division in each row.

  // The half-space of the indices of those cubes of this edge that meet this one.
  HalfSpace of_cubes(double edge) const {
    HalfSpace cubes{edge * normal, offset};
    for (const double part : cubes.normal) cubes.offset += std::max(part, 0.0) + kFaceSlack / edge * std::abs(part);
    return cubes;
  }

  // Narrows the range of x, both ends included, along one row. A row that runs along the face gives infinities, or
  // NaN if it lies in the face, which the comparisons ignore.
  void cut_row(int y, int z, double& first, double& last) const {
    const double crossing = (normal[1] * y + normal[2] * z + offset) * per_x;
    if (std::signbit(normal[0])) {
      last = std::min(last, crossing);
    } else {
      first = std::max(first, crossing);
    }
  }
};

Stage::Stage(const Geometry& geometry, const View& view, const IndexBox& blocks)
    : orthographic(view.camera.lens == Lens::orthographic),
      block_edge(geometry.block),
      axes(view.camera),
      rays(geometry, view),
      step_length(std::ranges::min(geometry.spacing)),
      centre_column((view.rays().width - 1) / 2.0),
      centre_row((view.rays().height - 1) / 2.0),
      row_pitch(2 * axes.half_height / view.rays().height / (orthographic ? step_length : 1)),
      column_pitch(row_pitch * view.ray_aspect()),
      cutter(cutter_for(geometry, view, blocks)),
      corner_(blocks.low),
      width_(view.rays().width),
      height_(view.rays().height),
      pixels_(view.pixels()) {
  const IndexBox voxels = geometry.voxels_of(blocks);
  Vec3 gap{};  // From the eye to the scene's nearest point, in steps.
  Box cut{};
  for (int axis = 0; axis < 3; ++axis) {
    low_corner[axis] = voxels.low[axis];
    // A ray that lies in a face, give or take rounding, goes to the box that owns the face, in every scene alike.
    eye[axis] = rays.eye()[axis] + (is_flat(axis) ? rays.face_width(axis) : 0) - low_corner[axis];
    size_[axis] = voxels.size(axis);
    voxels_per_step[axis] = step_length / geometry.spacing[axis];
    camera_rows_[0][axis] = axes.right[axis] / voxels_per_step[axis];
    camera_rows_[1][axis] = axes.up[axis] / voxels_per_step[axis];
    camera_rows_[2][axis] = axes.forward[axis] / voxels_per_step[axis];
    const double nearest =
        orthographic ? (axes.forward[axis] < 0) * size_[axis] : std::clamp(eye[axis], 0.0, size_[axis]);
    gap[axis] = (nearest - eye[axis]) / voxels_per_step[axis];
    cut.min[axis] = std::max(rays.drawn().min[axis] - low_corner[axis], 0.0);
    cut.max[axis] = std::min(rays.drawn().max[axis] - low_corner[axis], size_[axis]);
    unclipped_.low[axis] = static_cast<int>(std::min(cut.min[axis], size_[axis]) / block_edge);
    unclipped_.high[axis] = cut.max[axis] > cut.min[axis] ? static_cast<int>(std::ceil(cut.max[axis] / block_edge)) : 0;
    nearest_[axis] = nearest >= 0 ? static_cast<int>(nearest / block_edge) : 0;
  }
  if (cut != Box{{}, size_}) clip = cut;
  const auto thickness = [&](int axis) {
    return (std::abs(axes.right[axis]) + std::abs(axes.up[axis])) * voxels_per_step[axis];
  };
  if (thickness(1) < thickness(2)) thin_axis = 1;
  constexpr double kLongestStep = 1 << kCoarsest;
  const double distance = orthographic ? std::max(dot(gap, axes.forward), 0.0) : length(gap);
  skipped_steps = std::floor(distance / kLongestStep) * kLongestStep;
  rows_ = outline();
}

Stage::HalfSpace Stage::frustum_side(int axis, double sign, double limit) const {
  const Vec3 normal = sign * (camera_rows_[axis] - (orthographic ? 0 : limit) * camera_rows_[2]);
  return {normal, -dot(normal, eye) - (orthographic ? sign * limit : 0)};
}

template <class Visit>
void Stage::front_to_back(int axis, int low, int high, Visit visit) const {
  // No ray crosses from one side of the eye to the other.
  for (int n = std::min(nearest_[axis], high - 1); n >= low; --n) visit(n);
  for (int n = std::max(nearest_[axis] + 1, low); n < high; ++n) visit(n);
}

void Stage::find_blocks(int stripe_index, std::vector<Index3>& found) const {
  const int top = stripe_index * kStripeRows;
  if (top > rows_.last || top + kStripeRows <= rows_.first) return;
  const auto image_x = [&](double column) { return (column - centre_column) * column_pitch; };
  const auto image_y = [&](double row) { return (centre_row - row) * row_pitch; };
  std::array frustum{
      frustum_side(1, -1, image_y(top - kOutlineSlack)),
      frustum_side(1, 1, image_y(top + kStripeRows - 1 + kOutlineSlack)), frustum_side(0, 1, image_x(-kOutlineSlack)),
      frustum_side(0, -1, image_x(width_ - 1 + kOutlineSlack)), HalfSpace{camera_rows_[2], -dot(camera_rows_[2], eye)}};
  for (HalfSpace& side : frustum) {
    side = side.of_cubes(block_edge);
    if (!std::isfinite(side.offset)) return;  // A camera beyond the range of numbers sees nothing.
  }
  front_to_back(2, unclipped_.low[2], unclipped_.high[2], [&](int z) {
    front_to_back(1, unclipped_.low[1], unclipped_.high[1], [&](int y) {
      double first = unclipped_.low[0], last = unclipped_.high[0] - 1;
      for (const HalfSpace& side : frustum) side.cut_row(y, z, first, last);
      if (first > last) return;
      front_to_back(0, static_cast<int>(std::ceil(first)), static_cast<int>(last) + 1,
                    [&](int x) { found.push_back({corner_[0] + x, corner_[1] + y, corner_[2] + z}); });
    });
  });
}

std::array<Vec3, 8> Stage::corners_in_view(Box box) const {
  for (int axis = 0; axis < 3 && clip; ++axis) {
    box.min[axis] = std::max(box.min[axis], clip->min[axis]), box.max[axis] = std::min(box.max[axis], clip->max[axis]);
  }
  for (int axis = 0; axis < 3; ++axis) box.min[axis] -= kFaceSlack, box.max[axis] += kFaceSlack;
  std::array<Vec3, 8> corners{};
  for (int row = 0; row < 3; ++row) corners[0][row] = dot(camera_rows_[row], box.min - eye);
  if (orthographic) corners[0][2] = 1;
  for (int axis = 0; axis < 3; ++axis) {
    const Vec3 along{{camera_rows_[0][axis], camera_rows_[1][axis], orthographic ? 0 : camera_rows_[2][axis]}};
    for (int n = 0; n < 1 << axis; ++n) corners[n + (1 << axis)] = corners[n] + (box.max[axis] - box.min[axis]) * along;
  }
  return corners;
}

Stage::PixelRange Stage::outline() const {
  PixelRange rows{kEndless, -kEndless};
  for (const Vec3& corner : corners_in_view({{}, size_})) {
    if (!(corner[2] > 0)) return {0, height_ - 1.0};
    const double row = centre_row - corner[1] / (corner[2] * row_pitch);
    rows = {std::min(rows.first, row - kOutlineSlack), std::max(rows.last, row + kOutlineSlack)};
  }
  return rows;
}

// The box's outline is made of its edges, so it is enough to cut each of them to the stripe.
Columns Stage::columns_of(const Box& box, int stripe_index) const {
  std::array<Vec3, 8> corners = corners_in_view(box);
  const Columns all{0, static_cast<int16_t>((width_ + kQuadSide - 1) / kQuadSide)};
  const double middle_row = stripe_index * kStripeRows + (kStripeRows - 1) / 2.0;
  const double columns_per_row = row_pitch / column_pitch;
  for (Vec3& corner : corners) {
    if (!(corner[2] > 0)) return all;
    const double scale = 1 / (corner[2] * row_pitch);
    corner = {{centre_column + corner[0] * scale * columns_per_row, centre_row - middle_row - corner[1] * scale}};
    if (!(std::abs(corner[0]) + std::abs(corner[1]) < kFarOutsidePixels)) return all;
  }
  constexpr double kReach = (kStripeRows - 1) / 2.0 + kOutlineSlack;
  double least = kEndless, most = -kEndless;
  for (int axis = 0; axis < 3; ++axis) {
    for (int n = 0; n < 8; ++n) {
      const Vec3 &from = corners[n], &to = corners[n | 1 << axis];
      if (&from == &to || std::min(from[1], to[1]) > kReach || std::max(from[1], to[1]) < -kReach) continue;
      const double slope = from[1] == to[1] ? 0 : (to[0] - from[0]) / (to[1] - from[1]);
      for (const Vec3* end : {&from, &to}) {
        const double x = (*end)[0] + slope * (std::clamp((*end)[1], -kReach, kReach) - (*end)[1]);
        least = std::min(least, x), most = std::max(most, x);
      }
    }
  }
  const double first = std::max(0.0, std::ceil(least - kOutlineSlack));
  const double last = std::min(width_ - 1.0, std::floor(most + kOutlineSlack));
  if (first > last) return {};
  return {static_cast<int16_t>(first / kQuadSide), static_cast<int16_t>(last / kQuadSide + 1)};
}

Box Stage::bounds_of(const IndexBox& blocks) const {
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    box.min[axis] = (blocks.low[axis] - corner_[axis]) * block_edge;
    box.max[axis] = std::min<double>((blocks.high[axis] - corner_[axis]) * block_edge, size_[axis]);
  }
  return box;
}

double Stage::widest_pitch_in(const Box& box) const {
  if (orthographic) return wider_pitch();
  Vec3 farthest{};
  for (int axis = 0; axis < 3; ++axis) {
    farthest[axis] = std::max(eye[axis] - box.min[axis], box.max[axis] - eye[axis]) / voxels_per_step[axis];
  }
  return wider_pitch() * (length(farthest) + (1 << kCoarsest));  // A last step may reach that far outside.
}

VoxelRay Stage::ray_through(int column, int row) const {
  return rays.through((column + 0.5) * pixels_.width / width_ - 0.5, (row + 0.5) * pixels_.height / height_ - 0.5);
}

bool Stage::passes_a_face(const VoxelRay& ray, int axis) const {
  const double place = ray.start[axis] + time_before() * ray.direction[axis];
  const double reach = longest_time() * std::abs(ray.direction[axis]) + kFaceSlack;
  const std::array faces{std::round(place / block_edge) * block_edge, rays.drawn().min[axis], rays.drawn().max[axis]};
  return std::ranges::any_of(faces, [&](double face) { return std::abs(face - place) <= reach; });
}

double Stage::longest_time() const {
  Vec3 diagonal{};
  for (int axis = 0; axis < 3; ++axis) diagonal[axis] = size_[axis] / voxels_per_step[axis];
  return length(diagonal) + (1 << kCoarsest);
}

double Stage::pitch_at(const Vec3& position) const {
  return wider_pitch() * (orthographic ? 1 : std::abs(dot(camera_rows_[2], position - eye)));
}

}  // namespace dlvr
