#include "tools/sim/sim_disk.h"

#include <cmath>

namespace dlvr {
namespace {

// Of a brick's floats, what a view reads as coded tiles.
constexpr double kShareOfSmall = 0.3, kShareOfLarge = 0.4, kShareOfIndex = 0.002;

// Large bricks are read into fresh memory, through the system's cache.
constexpr double kCpuSecondsPerSmallByte = 0.3e-9, kCpuSecondsPerLargeByte = 1.5e-9;

}  // namespace

// In coded bytes.
struct SimDisk::Tiles {
  size_t held = 0, lacking = 0;
  double decoded_bytes = 0;
};

// What the cache holds was read for other views, so it has a task's tiles by chance.
FetchState SimDisk::look_up(const Job& job, Fetch& fetch) const {
  const double need = fetch.is_large() && !job.is_prefetch ? need_(job, fetch.key) : 1;
  const double whole =
      (fetch.is_large() ? kShareOfLarge : kShareOfSmall) * read_share(fetch.key.bits) * fetch.brick_bytes;
  const std::optional<Loaded> cached = cache_.find(fetch.key, BrickForm::coded);
  const size_t held = cached ? cached->bytes : 0;
  const Tiles tiles{held, static_cast<size_t>(need * std::max(std::floor(whole) - held, 0.0)),
                    need * fetch.brick_bytes};
  fetch.workspace = std::make_shared<Tiles>(tiles);
  return cached ? FetchState{tiles.lacking, fetch.is_large() ? tiles.decoded_bytes : 0} : FetchState{};
}

double SimDisk::read(ReadStep& step) {
  const Fetch& fetch = *step.fetch;
  Tiles& tiles = *static_cast<Tiles*>(fetch.workspace.get());
  const bool lacks_index = fetch.is_large() && !fetch.state.bytes_left;
  step.bytes = std::min<size_t>(tiles.lacking, lacks_index ? kShareOfIndex * fetch.brick_bytes : step.most_bytes);
  tiles.lacking -= step.bytes;
  tiles.held += step.bytes;
  step.state = {tiles.lacking, tiles.decoded_bytes};
  const bool follows_index = fetch.is_large() && fetch.bytes_read <= kShareOfIndex * fetch.brick_bytes;
  const bool seeks = std::exchange(last_read_, fetch.key) != fetch.key || follows_index;
  step.wait_seconds = step.bytes * 1e-6 / scenario_.disk_mb_per_s + (seeks ? scenario_.seek_ms / 1000 : 0);
  if (step.state.is_loaded()) cache_.offer(fetch.key, BrickForm::coded, {nullptr, tiles.held, fetch.is_large()});
  return step.bytes * (fetch.is_large() ? kCpuSecondsPerLargeByte : kCpuSecondsPerSmallByte);
}

}  // namespace dlvr
