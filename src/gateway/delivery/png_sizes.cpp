#include "gateway/delivery/png_sizes.h"

#include <boost/container_hash/hash.hpp>

#include <algorithm>

namespace dlvr {
namespace {

// Floors of thin shells, the busiest that were measured, take this much. Noise takes all three bytes.
constexpr double kFloorBytesPerPixel = 1, kMostBytesPerPixel = 3.02;
constexpr double kManifestBytesPerBlock = 8, kEventBytesPerBlock = 8, kOtherBytes = 4096;

// How much larger than the largest so far a floor of one look can be: from nearly the same place, and from anywhere.
constexpr double kNearGrowth = 1.1, kFarGrowth = 2;
// Nearly the same place, as a share of the distance to the target.
constexpr double kNearShare = 0.2;
constexpr size_t kSamples = 512;

double bytes_at(const Shot& shot, double bytes_per_pixel) {
  return bytes_per_pixel * shot.pixels + kManifestBytesPerBlock * shot.blocks + kEventBytesPerBlock * shot.lost_blocks +
         kOtherBytes;
}

bool is_near(const Camera& a, const Camera& b) {
  return a.lens == b.lens && std::abs(a.opening - b.opening) <= kNearShare * a.opening &&
         length(a.position - b.position) + length(a.target - b.target) <= kNearShare * length(a.position - a.target);
}

}  // namespace

Shot::Shot(const FrameRequest& request)
    : camera(request.view.camera), pixels(1.0 * request.view.width * request.view.height) {
  const auto mix = [this](const auto&... values) { (boost::hash_combine(look, values), ...); };
  const View& view = request.view;
  mix(request.dataset, view.width, view.height, view.transfer.unit_length);
  for (const TransferPoint& point : view.transfer.points) mix(point.value, point.colour, point.opacity);
  for (int axis = 0; view.clip && axis < 3; ++axis) mix(view.clip->min[axis], view.clip->max[axis]);
}

size_t Shot::most_bytes() const { return bytes_at(*this, kMostBytesPerPixel); }

size_t PngSizes::floor_bytes(const Shot& shot) const {
  double near = 0, anywhere = 0;
  for (const Sample& sample : samples_) {
    if (sample.look != shot.look) continue;
    const size_t newly_lost = shot.lost_blocks - std::min(shot.lost_blocks, sample.lost_blocks);
    const double sample_bytes = sample.bytes + kEventBytesPerBlock * newly_lost;
    anywhere = std::max(anywhere, sample_bytes);
    if (near == 0 && is_near(shot.camera, sample.camera)) near = sample_bytes;
  }
  const double unknown = bytes_at(shot, kFloorBytesPerPixel);
  const double bytes = near > 0       ? kNearGrowth * near
                       : anywhere > 0 ? std::clamp(unknown, kNearGrowth * anywhere, kFarGrowth * anywhere)
                                      : unknown;
  return std::min<size_t>(bytes, shot.most_bytes());
}

void PngSizes::note_floor(const Shot& shot, size_t bytes) {
  samples_.push_front({shot.look, shot.camera, bytes, shot.lost_blocks});
  if (samples_.size() > kSamples) samples_.pop_back();
}

}  // namespace dlvr
