#include "gateway/reduce/picture_plane.h"

#include <fmt/format.h>

#include <cfloat>

#include "common/base/fault.h"
#include "common/protocol/convert.h"
#include "common/reduction/sightlines.h"

namespace dlvr {
namespace {

// The cosine of a right angle is not quite 0 in doubles. Rays in a face would then change sides halfway.
Vec3 without_noise(Vec3 direction) {
  constexpr double kNoise = 1e-14;
  direction = unit(direction);
  for (double& part : direction) part = std::abs(part) < kNoise ? 0 : part;
  return direction;
}

Vec3 direction_of(const JsonField& field) {
  Vec3 direction{};
  if (field.json().is_string()) {
    direction[field.one_of({"x", "y", "z"})] = 1;
    return direction;
  }
  if (!std::isnormal(length(field.vec3()))) field.refuse("has no direction");
  return without_noise(field.vec3());
}

bool are_parallel(const Vec3& a, const Vec3& b) {
  constexpr double kLeastSine = 1e-6;
  return length(cross(a, b)) < kLeastSine;
}

// One number stands for both.
template <class Read>
std::array<double, 2> pair_of(const JsonField& field, Read read) {
  const std::vector<JsonField> items = field.json().is_array() ? field.items(2, 2) : std::vector{field, field};
  return {read(items[0]), read(items[1])};
}

// Then its parts lie on opposite sides of the volume.
bool crosses_periodic_face(const wire::BinAxis& sphere, const Geometry& geometry) {
  const Box volume = geometry.bounds_of(geometry.grid());
  return std::ranges::any_of(std::array{0, 1, 2}, [&](int axis) {
    const double room = std::min(sphere.centre(axis) - volume.min[axis], volume.max[axis] - sphere.centre(axis));
    return std::isfinite(period_of(sphere, geometry, axis)) && room < sphere.edges(1);
  });
}

// Along `side` and about `centre`, enough for all of the tier's voxels that count.
double width_for(const wire::Reduction& reduction, int tier, const Vec3& side, const Vec3& centre,
                 const Vec3& off_sphere) {
  const Geometry geometry = geometry_of(reduction, tier);
  const LevelBox box = box_of(reduction, tier);
  if (box.bytes() == 0) return 0;
  const Box bounds = box.bounds(geometry);
  const Vec3 spacing = (1 << box.level) * geometry.spacing;
  double width = 2 * std::abs(dot(side, 0.5 * (bounds.min + bounds.max) - centre)), voxel_width = 0;
  for (int axis = 0; axis < 3; ++axis) {
    width += std::abs(side[axis]) * spacing[axis] * box.voxels.size(axis);
    voxel_width += std::abs(side[axis]) * spacing[axis];
  }
  if (!std::isfinite(width)) return HUGE_VAL;
  if (!reduction.has_sphere() || crosses_periodic_face(reduction.sphere(), geometry)) return width;
  return std::min(width, 2 * (reduction.sphere().edges(1) + std::abs(dot(side, off_sphere))) + voxel_width);
}

double voxels_along(Vec3 side, double side_length, const Vec3& spacing) {
  constexpr double kSpare = 1e-6;  // Of a pixel: rounding adds none.
  for (int axis = 0; axis < 3; ++axis) side[axis] /= spacing[axis];
  return std::max(1.0, std::ceil(side_length * length(side) - kSpare));
}

Fault out_of_proportion() {
  return {FaultKind::bad_input, "bad_request",
          "the centre or the width is out of all proportion to the voxels: give them in the dataset's units"};
}

}  // namespace

bool PlaneRequest::is_in(const JsonField& request) {
  const auto axis = request.find("axis");
  return (axis && !axis->json().is_string()) ||
         std::ranges::any_of(kKeys, [&](const char* key) { return request.find(key).has_value(); });
}

PlaneRequest::PlaneRequest(const JsonField& request, bool is_slice) : depth_(is_slice ? 0 : DBL_MAX) {
  constexpr Vec3 kY{{0, 1, 0}}, kZ{{0, 0, 1}};
  const auto axis = request.find("axis"), up = request.find("up");
  normal_ = axis ? direction_of(*axis) : kZ;
  if (axis && axis->json() == "y") normal_[1] = -1;  // So that x runs to the right, as it does without a plane.
  const Vec3 upward = up ? direction_of(*up) : are_parallel(normal_, kZ) ? kY : kZ;
  if (are_parallel(normal_, upward)) request["up"].refuse("must not lie along the axis");
  sides_[0] = without_noise(cross(upward, normal_));
  sides_[1] = without_noise(cross(normal_, sides_[0]));

  if (const auto centre = request.find("centre")) centre_ = centre->vec3();
  if (const auto width = request.find("width")) lengths_ = pair_of(*width, std::mem_fn(&JsonField::positive));
  if (const auto pixels = request.find("pixels")) {
    pixels_ = pair_of(*pixels, [](const JsonField& side) { return static_cast<double>(side.integer(1, kMaxColumns)); });
    keeps_proportion_ = !pixels->json().is_array();
  }
  if (const auto depth = request.find("depth")) {
    if (is_slice) depth->refuse("is for a projection");
    depth_ = std::max(depth->positive(), DBL_MIN);
  }
}

void PlaneRequest::place_in(wire::Reduction& reduction, std::optional<int> tier, int coarsest) const {
  const int finest = finest_tier(reduction);
  const Geometry geometry = geometry_of(reduction, finest);
  const LevelBox box = box_of(reduction, finest);
  const Box bounds = box.bounds(geometry);
  // A coarse level's last voxels may reach past the volume, which must not move a slice.
  Vec3 centre = geometry.bounds_of(geometry.grid()).max;
  for (int axis = 0; axis < 3; ++axis) centre[axis] = (bounds.min[axis] + std::min(centre[axis], bounds.max[axis])) / 2;
  if (reduction.has_sphere()) std::ranges::copy(reduction.sphere().centre(), centre.begin());
  const Vec3 off_sphere = centre_.value_or(centre) - centre;
  centre = centre_.value_or(centre);

  std::array<double, 2> lengths{}, pixels{};
  for (int n = 0; n < 2; ++n) {
    for (int each = coarsest; each <= finest; ++each)
      lengths[n] = std::max(lengths[n], width_for(reduction, each, sides_[n], centre, off_sphere));
    if (lengths_) lengths[n] = (*lengths_)[n];
    if (!std::isfinite(lengths[n])) throw out_of_proportion();
  }
  for (int tried = tier.value_or(finest); tried >= 0; --tried) {
    reduction.mutable_columns()->set_tier(tried);
    const Vec3 voxel = (1 << box.level) * geometry_of(reduction, tried).spacing;
    for (int n = 0; n < 2; ++n) pixels[n] = pixels_ ? (*pixels_)[n] : voxels_along(sides_[n], lengths[n], voxel);
    if (tier || pixels_ || pixels[0] * pixels[1] <= kUsualMostPixels) break;
  }
  for (int n = 0; n < 2 && keeps_proportion_; ++n)
    pixels[n] = std::max(1.0, std::round(pixels[n] * (lengths[n] / std::ranges::max(lengths))));
  if (pixels[0] * pixels[1] > kMaxColumns) {
    throw Fault(FaultKind::too_large, "too_large",
                fmt::format("a picture may have {} pixels, not {} x {}: give pixels, a width or a coarser level",
                            kMaxColumns, pixels[0], pixels[1]));
  }

  wire::PicturePlane& plane = *reduction.mutable_columns()->mutable_plane();
  plane.mutable_centre()->Assign(centre.begin(), centre.end());
  plane.mutable_normal()->Assign(normal_.begin(), normal_.end());
  plane.set_depth(depth_);
  for (int n = 0; n < 2; ++n) {
    wire::PicturePlane::Side& side = *plane.add_sides();
    side.mutable_direction()->Assign(sides_[n].begin(), sides_[n].end());
    side.set_length(lengths[n]);
    side.set_pixels(static_cast<int32_t>(pixels[n]));
    side.set_high(side.pixels());
  }
  if (!Sightlines(reduction, finest).is_resolvable()) throw out_of_proportion();
}

}  // namespace dlvr
