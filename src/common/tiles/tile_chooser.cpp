#include "common/tiles/tile_chooser.h"

#include <algorithm>
#include <bit>

namespace dlvr {
namespace {

// A voxel counts in samples up to half a voxel outside it. The rest is for rounding.
constexpr double kSampleReach = 0.75;

}  // namespace

TileChooser::TileChooser(const NearZero& near)
    : geometry_(near.geometry()),
      drawn_(drawn_box(near.geometry(), near.view())),
      kind_(near.geometry(), near.view()),
      tinted_(near.view().transfer),
      camera_(near.view().camera),
      axes_(near.view().camera),
      width_(near.view().rays().width * near.view().ray_aspect()),
      height_(near.view().rays().height) {}

// Any value may show, wherever the first field has an opacity.
TileChooser TileChooser::for_colours(const Geometry& geometry, const View& view) {
  View everywhere = view;
  everywhere.transfer = {.points = {{.opacity = 1}}};
  everywhere.surfaces.reset();
  return {geometry, everywhere};
}

TileSelection TileChooser::choose(const TileIndex& index, Level level, const IndexBox& blocks,
                                  const StripeRange& stripes, int bits) const {
  const TileGrid& grid = index.grid();
  const IndexBox tiles = grid.tiles_meeting(geometry_.voxels_of(blocks, level, 1));
  const Box drawn = overlap(drawn_, geometry_.bounds_of(blocks));
  const double reach = kSampleReach + kind_.sample_spread();
  TileSelection selection = index.nothing();
  for (Index3 at = tiles.low; at[2] < tiles.high[2]; ++at[2]) {
    for (at[1] = tiles.low[1]; at[1] < tiles.high[1]; ++at[1]) {
      for (at[0] = tiles.low[0]; at[0] < tiles.high[0]; ++at[0]) {
        const int64_t tile = grid.tiles().offset(at);
        const TileRange range = with_bits(index.entries()[tile].range, bits);
        if (!tinted_.meet(range)) continue;
        const IndexBox voxels = grid.voxels_of(at);
        Box sampled;
        for (int axis = 0; axis < 3; ++axis) {
          const double edge = (1 << level) * geometry_.spacing[axis];
          sampled.min[axis] = geometry_.origin[axis] + (voxels.low[axis] - reach) * edge;
          sampled.max[axis] = geometry_.origin[axis] + (voxels.high[axis] + reach) * edge;
        }
        if (!kind_.shows(sampled, range.low, range.high)) continue;
        if (!is_seen(overlap(sampled, drawn), stripes)) continue;
        selection[tile] = sections_for(bits);
      }
    }
  }
  return selection;
}

bool TileChooser::is_seen(const Box& box, const StripeRange& stripes) const {
  const Vec3 half = 0.5 * (box.max - box.min), centre = box.min + half - camera_.position;
  if (std::ranges::min(half) < 0) return false;
  // A distant camera's own rounding moves the box too.
  const double rounding = 1e-14 * (std::abs(centre[0]) + std::abs(centre[1]) + std::abs(centre[2]));
  const auto most_along = [&](const Vec3& direction) {
    double most = dot(direction, centre);
    for (int axis = 0; axis < 3; ++axis) most += std::abs(direction[axis]) * (half[axis] + rounding);
    return most;
  };
  // Whether some of the box lies at least this many pixels from the picture's centre, towards `side`.
  const bool is_perspective = camera_.lens == Lens::perspective;
  const double pixel = 2 * axes_.half_height / height_;
  const auto reaches = [&](const Vec3& side, double pixels) {
    return is_perspective ? most_along(side - pixels * pixel * axes_.forward) >= 0 : most_along(side) >= pixels * pixel;
  };
  const auto meets_stripes = [&](int first, int end) {
    return reaches(-1 * axes_.up, first * kStripeRows - height_ / 2) &&
           reaches(axes_.up, height_ / 2 - std::min<double>(end * kStripeRows, height_));
  };
  const int end = std::min(stripes.end, stripe_count(height_));
  if (most_along(axes_.forward) < 0 || !reaches(axes_.right, -width_ / 2) || !reaches(-1 * axes_.right, -width_ / 2) ||
      !meets_stripes(stripes.first, end))
    return false;
  // Halves the stripes until a part is wanted whole.
  const auto search = [&](const auto& self, int first, int last) -> bool {
    const StripeMask all =
        last - first >= kStripePeriod ? ~StripeMask{0} : std::rotl((StripeMask{1} << (last - first)) - 1, first);
    if (!(all & stripes.mask)) return false;
    if ((all & stripes.mask) == all) return true;
    const int middle = (first + last) / 2;
    return (meets_stripes(first, middle) && self(self, first, middle)) ||
           (meets_stripes(middle, last) && self(self, middle, last));
  };
  return stripes.first < end && search(search, stripes.first, end);
}

}  // namespace dlvr
