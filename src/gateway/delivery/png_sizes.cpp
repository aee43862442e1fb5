#include "gateway/delivery/png_sizes.h"

#include <boost/container_hash/hash.hpp>

#include <algorithm>

namespace dlvr {
namespace {

// Floors of thin shells, the busiest that were measured, take this much. Noise takes all three bytes.
constexpr double kFloorBytesPerPixel = 1, kMostBytesPerPixel = 3.02;
constexpr double kManifestBytesPerBlock = 8, kEventBytesPerBlock = 8, kBytesPerPoint = 45, kOtherBytes = 4096;

// How much larger than the largest so far a floor of one look can be, if its blocks cover no more pixels and show no
// more detail: from nearly the same place in the same timestep, and otherwise.
constexpr double kNearGrowth = 1.1, kFarGrowth = 2;
// A picture with less detail says nothing of another timestep. One that covers its pixels with so few bytes is a flat
// face, and says nothing of another side either.
constexpr double kLeastDetail = 0.05, kFlatBytesPerPixel = 0.05;
// Nearly the same place, as a share of the distance to the target.
constexpr double kNearShare = 0.2;
constexpr size_t kSamples = 512;

double bytes_at(const Shot& shot, double bytes_per_pixel) {
  return bytes_per_pixel * shot.pixels + kManifestBytesPerBlock * shot.blocks + kEventBytesPerBlock * shot.lost_blocks +
         kBytesPerPoint * shot.points + kOtherBytes;
}

bool is_near(const Camera& a, const Camera& b) {
  return a.lens == b.lens && std::abs(a.opening - b.opening) <= kNearShare * a.opening &&
         length(a.position - b.position) + length(a.target - b.target) <= kNearShare * length(a.position - a.target);
}

}  // namespace

Shot::Shot(const FrameRequest& request)
    : camera(request.view.camera),
      pixels(1.0 * request.view.width * request.view.height),
      points(request.view.transfer.points.size()) {
  const auto mix = [this](const auto&... values) { (boost::hash_combine(look, values), ...); };
  const View& view = request.view;
  boost::hash_combine(voxels, request.timestep);
  boost::hash_combine(voxels, request.data);
  mix(request.dataset, view.width, view.height, view.transfer.scale, view.transfer.unit_length, view.background);
  for (const TransferPoint& point : view.transfer.points) mix(point.value, point.colour, point.opacity);
  for (int axis = 0; view.clip && axis < 3; ++axis) mix(view.clip->min[axis], view.clip->max[axis]);
}

size_t Shot::most_bytes() const { return bytes_at(*this, kMostBytesPerPixel); }

size_t Shot::bytes_at_full_size(size_t bytes, double own_pixels) const {
  return bytes + kFloorBytesPerPixel * std::max(pixels - own_pixels, 0.0);
}

size_t PngSizes::floor_bytes(const Shot& shot) const {
  double near = 0, largest = 0, most = 0;
  for (const auto& [earlier, earlier_bytes] : samples_) {
    if (earlier.look != shot.look || earlier.pixels != shot.pixels) continue;
    const size_t newly_lost = shot.lost_blocks - std::min(shot.lost_blocks, earlier.lost_blocks);
    const double bytes = earlier_bytes + kEventBytesPerBlock * newly_lost;
    largest = std::max(largest, bytes);
    const bool has_same_voxels = earlier.voxels == shot.voxels;
    const bool is_alike = has_same_voxels && is_near(shot.camera, earlier.camera);
    const bool is_flat = earlier_bytes < kFlatBytesPerPixel * std::min(earlier.tinted, earlier.pixels);
    if ((is_flat && !is_alike) || (!has_same_voxels && earlier.detail < kLeastDetail)) continue;
    const double grown = bytes * std::max(shot.tinted / std::max(earlier.tinted, 1.0), 1.0) *
                         std::max(shot.detail / (kFarGrowth * std::max(earlier.detail, kLeastDetail)), 1.0);
    most = std::max(most, kFarGrowth * grown);
    if (near == 0 && is_alike) near = grown;
  }
  const double unknown = bytes_at(shot, kFloorBytesPerPixel);
  const double bytes =
      near > 0 ? kNearGrowth * near : std::max(kNearGrowth * largest, most > 0 ? std::min(unknown, most) : unknown);
  return std::min<size_t>(bytes, shot.most_bytes());
}

void PngSizes::note_floor(const Shot& shot, size_t bytes) {
  samples_.push_front({shot, bytes});
  if (samples_.size() > kSamples) samples_.pop_back();
}

}  // namespace dlvr
