#include "gateway/delivery/png_sizes.h"

#include <boost/container_hash/hash.hpp>

#include <algorithm>

#include "common/protocol/figure_json.h"

namespace dlvr {
namespace {

// Enlarged sketches of thin shells, the busiest that were measured, take this much. Noise takes all three bytes.
constexpr double kSketchBytesPerPixel = 1, kMostBytesPerPixel = 3.02;
constexpr double kManifestBytesPerBlock = 8, kEventBytesPerBlock = 8, kBytesPerPoint = 45, kOtherBytes = 4096;

// How much larger than the largest so far a sketch of one look can be, if its blocks cover no more pixels and show no
// more detail: from nearly the same place in the same timestep, and otherwise.
constexpr double kNearGrowth = 1.1, kFarGrowth = 2;
// A picture with less detail says nothing of another timestep. One that covers its pixels with so few bytes is a flat
// face, and says nothing of another side either.
constexpr double kLeastDetail = 0.05, kFlatBytesPerPixel = 0.05;
// Nearly the same place, as a share of the distance to the target.
constexpr double kNearShare = 0.2;
// A pass's PNG is so many times a sketch's or an earlier pass's, and grows with its pixels to this power.
constexpr double kSketchGrowth = 1.8, kPassGrowth = 1.2, kGrowthWithPixels = 0.8;
constexpr size_t kSamples = 512;

double bytes_at(const Shot& shot, RayGrid grid, double bytes_per_pixel) {
  return bytes_per_pixel * (shot.has_alpha ? 4.0 / 3 : 1) * shot.pixels(grid) + kManifestBytesPerBlock * shot.blocks +
         kEventBytesPerBlock * shot.lost_blocks + kBytesPerPoint * shot.points + kOtherBytes;
}

bool is_near(const Camera& a, const Camera& b) {
  return a.lens == b.lens && std::abs(a.opening - b.opening) <= kNearShare * a.opening &&
         length(a.position - b.position) + length(a.target - b.target) <= kNearShare * length(a.position - a.target);
}

}  // namespace

Shot::Shot(const FrameRequest& request)
    : camera(request.view.camera),
      size(request.view.pixels()),
      may_shrink(request.allow_smaller && !request.needs_every_ray()),
      has_alpha(request.view.transparent),
      points(request.view.transfer.points.size()) {
  const auto mix = [this](const auto&... values) { (boost::hash_combine(look, values), ...); };
  const View& view = request.view;
  boost::hash_combine(voxels, request.timestep);
  boost::hash_combine(voxels, request.data);
  mix(request.dataset, view.width, view.height, view.transfer.scale, view.transfer.unit_length, view.background);
  for (const TransferPoint& point : view.transfer.points) mix(point.value, point.colour, point.opacity);
  for (int axis = 0; view.clip && axis < 3; ++axis) mix(view.clip->min[axis], view.clip->max[axis]);
  if (view.has_figure_of({}) && !has_alpha) return;
  Json figure;
  write_figure(view, figure);
  mix(std::hash<Json>()(figure));
  points += (view.surfaces ? view.surfaces->faces.points.size() : 0) +
            (view.colour_by ? view.colour_by->colours.points.size() : 0);
}

void Shot::note_ranking(const Ranking& ranking, size_t lost) {
  blocks = ranking.size();
  lost_blocks = lost;
  tinted = detail = 0;
  for (const RankedBlock& block : ranking) tinted += block.pixels, detail += block.error[kCoarsest];
}

size_t Shot::most_bytes(RayGrid grid) const { return bytes_at(*this, grid, kMostBytesPerPixel); }

size_t Shot::pass_bytes(const PngSample& earlier, RayGrid grid) const {
  const double manifest = std::min(earlier.bytes / 2.0, kManifestBytesPerBlock / 2 * blocks);
  const double growth = (earlier.is_sketch ? kSketchGrowth : kPassGrowth) *
                        std::pow(pixels(grid) / pixels(earlier.grid), kGrowthWithPixels);
  return std::min<size_t>(manifest + growth * (earlier.bytes - manifest), most_bytes(grid));
}

// One that is not enlarged is small, and has little to compress.
size_t PngSizes::sketch_bytes(const Shot& shot, RayGrid grid) const {
  if (shot.may_shrink && grid > 0) return shot.most_bytes(grid);
  double near = 0, largest = 0, most = 0;
  for (const auto& [earlier, sample] : samples_) {
    if (earlier.look != shot.look || (sample.grid == 0) != (grid == 0)) continue;
    const size_t earlier_bytes = sample.bytes;
    const size_t newly_lost = shot.lost_blocks - std::min(shot.lost_blocks, earlier.lost_blocks);
    const double bytes = earlier_bytes + kEventBytesPerBlock * newly_lost;
    largest = std::max(largest, bytes);
    const bool has_same_voxels = earlier.voxels == shot.voxels;
    const bool is_alike = has_same_voxels && is_near(shot.camera, earlier.camera);
    const bool is_flat = earlier_bytes < kFlatBytesPerPixel * std::min(earlier.tinted, earlier.pixels(0));
    if ((is_flat && !is_alike) || (!has_same_voxels && earlier.detail < kLeastDetail)) continue;
    const double grown = bytes * std::max(shot.tinted / std::max(earlier.tinted, 1.0), 1.0) *
                         std::max(shot.detail / (kFarGrowth * std::max(earlier.detail, kLeastDetail)), 1.0);
    most = std::max(most, kFarGrowth * grown);
    if (near == 0 && is_alike) near = grown;
  }
  const double unknown = bytes_at(shot, grid, kSketchBytesPerPixel);
  const double bytes =
      near > 0 ? kNearGrowth * near : std::max(kNearGrowth * largest, most > 0 ? std::min(unknown, most) : unknown);
  return std::min<size_t>(bytes, shot.most_bytes(grid));
}

void PngSizes::note_sketch(const Shot& shot, RayGrid grid, size_t bytes) {
  if (shot.may_shrink && grid > 0) return;
  samples_.push_front({shot, {bytes, grid}});
  if (samples_.size() > kSamples) samples_.pop_back();
}

}  // namespace dlvr
