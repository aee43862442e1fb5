#include "tools/verify/voxel_source.h"

#include <algorithm>
#include <atomic>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "common/volume/tree_box.h"

namespace dlvr {
namespace {

// The mean of the finite voxels in the cube that `at` stands for, or NaN if there are none.
float cube_mean(const Voxels& finest, Level level, const Index3& at) {
  const auto first = [&](int axis) { return at[axis] << level; };
  const auto end = [&](int axis) { return std::min((at[axis] + 1) << level, finest.box.high[axis]); };
  double total = 0;
  int count = 0;
  for (int z = first(2); z < end(2); ++z) {
    for (int y = first(1); y < end(1); ++y) {
      for (const float value :
           std::span(finest.values).subspan(finest.box.offset({first(0), y, z}), end(0) - first(0))) {
        total += std::isfinite(value) ? value : 0;
        count += std::isfinite(value);
      }
    }
  }
  return count > 0 ? static_cast<float>(total / count) : NAN;
}

// `finest` holds whole cubes, but for those that the volume's faces cut off.
Voxels reduce(const Voxels& finest, Level level) {
  Voxels coarse{level};
  for (int axis = 0; axis < 3; ++axis) {
    coarse.box.low[axis] = finest.box.low[axis] >> level;
    coarse.box.high[axis] = ((finest.box.high[axis] - 1) >> level) + 1;
  }
  coarse.values.resize(coarse.box.count());
  for (int64_t n = 0; n < coarse.box.count(); ++n) coarse.values[n] = cube_mean(finest, level, coarse.box.at(n));
  return coarse;
}

std::vector<float> tabulate(const IndexBox& box, const std::function<float(const Index3&)>& value_at) {
  std::vector<float> values(box.count());
  for (int64_t n = 0; n < box.count(); ++n) values[n] = value_at(box.at(n));
  return values;
}

// Block by block, which suits every kind of source.
std::vector<float> read_all(const Geometry& geometry, const VolumeSource& source) {
  const IndexBox whole{{}, geometry.shape};
  std::vector<float> values(whole.count());
  for_each_in_parallel(geometry.block_count(), usable_cores(), [&](size_t block) {
    const Voxels own = read_voxels(source, geometry.voxels_of(IndexBox::of(geometry.block_at(block))));
    copy_overlap(own.box, own.values, whole, values);
  });
  return values;
}

// A lazy volume reads chunks of 2^kChunkBits[level] level-0 voxels a side. Rows of 16 fill a generator's vector lanes.
constexpr std::array<Index3, kLevels> kChunkBits{{{4, 1, 1}, {4, 1, 1}, {4, 2, 2}, {4, 3, 3}}};
constexpr size_t kChunksKept = 8192;

struct Chunk {
  uint64_t volume = 0;
  int tier = 0;
  Voxels voxels;
};

std::atomic<uint64_t> last_serial = 0;

}  // namespace

WholeVolume::WholeVolume(const Geometry& geometry, std::vector<float> values)
    : VoxelSource(geometry), levels_{Voxels{0, {{}, geometry.shape}, std::move(values)}} {
  DLVR_CHECK(std::ssize(levels_[0].values) == levels_[0].box.count());
  for_each_in_parallel(kCoarsest, kCoarsest,
                       [&](size_t n) { levels_[n + 1] = reduce(levels_[0], static_cast<Level>(n + 1)); });
}

WholeVolume::WholeVolume(const Geometry& geometry, const std::function<float(const Index3&)>& value_at)
    : WholeVolume(geometry, tabulate({{}, geometry.shape}, value_at)) {}

LazyVolume::LazyVolume(const Geometry& geometry, std::unique_ptr<const VolumeSource> source)
    : VoxelSource(geometry, std::string(source->split())), source_(std::move(source)), serial_(++last_serial) {}

float LazyVolume::voxel_of_tier(int tier, Level level, const Index3& at) const {
  IndexBox box;
  Index3 corner;
  uint64_t key = kLevels * tier + level;
  for (int axis = 0; axis < 3; ++axis) {
    const int bits = kChunkBits[level][axis];
    box.low[axis] = at[axis] << level >> bits << bits;
    box.high[axis] = box.low[axis] + (1 << bits);
    corner[axis] = box.low[axis] >> level;
    key = key * 0x9E37'79B9'7F4B + box.low[axis];
  }
  thread_local std::vector<Chunk> kept(kChunksKept);
  Chunk& chunk = kept[scramble(key) % kChunksKept];
  if (chunk.volume != serial_ || chunk.tier != tier || chunk.voxels.level != level || chunk.voxels.box.low != corner) {
    Voxels finest = read_voxels(*source_, overlap(box, {{}, tree().geometry(tier).shape}), tier);
    chunk = {serial_, tier, level == 0 ? std::move(finest) : reduce(finest, level)};
  }
  return chunk.voxels.at(at);
}

std::unique_ptr<VoxelSource> voxels_for_rays(const Geometry& geometry, std::unique_ptr<const VolumeSource> source,
                                             double rays, double memory_bytes) {
  constexpr double kBytesPerVoxel = sizeof(float) * 8.0 / 7, kLazyReadsPerVoxelOfRay = 100;
  const auto voxels = static_cast<double>(IndexBox{{}, geometry.shape}.count());
  if (!source->split().empty() || voxels * kBytesPerVoxel > memory_bytes ||
      rays * std::cbrt(voxels) * kLazyReadsPerVoxelOfRay < voxels) {
    return std::make_unique<LazyVolume>(geometry, std::move(source));
  }
  return std::make_unique<WholeVolume>(geometry, read_all(geometry, *source));
}

}  // namespace dlvr
