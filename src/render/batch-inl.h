// What the kernel's passes hand each other. Each pass is a long, flat loop over many packets, so its lanes are full and
// its branches are seldom guessed wrong, however short each ray's way through a block is.
#if defined(DLVR_RENDER_BATCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_BATCH_INL_H
#undef DLVR_RENDER_BATCH_INL_H
#else
#define DLVR_RENDER_BATCH_INL_H
#endif

#include "render/march.h"
#include "render/packet-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// A packet's way through one block. Times count steps of the block's level. Positions are in the brick, where the
// voxels' centres are at whole numbers, and their axes are in the Grid's order.
struct alignas(64) Crossing {
  float start[3][kLanes], direction[3][kLanes];
  float enter[kLanes], leave[kLanes];  // Both kMissed in a lane that misses the block.
};

constexpr float kMissed = -1e30f;

// An array that may be indexed from -kBefore.
template <class T, int kBefore, int kSize>
struct alignas(64) Padded {
  T all[kBefore + kSize]{};

  T& operator[](int64_t n) { return all[kBefore + n]; }
  const T& operator[](int64_t n) const { return all[kBefore + n]; }
};

// A station is a crossing at one whole time. There each lane samples at that time, or at its entry or exit if that is
// less than a step away. A step runs from one station to the next.
//
// A route lists the stations that one leg of some crossings needs, crossing by crossing.
struct Route {
  static constexpr int kMaxCrossings = 32;
  static constexpr int kLegStations = 64;
  static constexpr int kRoom = kMaxCrossings * kLegStations + 128;

  // An id is the crossing's index, shifted by this, plus the station's place in the leg.
  static constexpr int kCrossingShift = 9;
  // Flags of a window: its samples need a fourth plane of voxels, or are too far apart for any window.
  static constexpr int32_t kDeep = 1 << 30, kScattered = std::numeric_limits<int32_t>::min();

  Padded<int32_t, 16, kRoom> id;
  float time[kRoom]{};
  int32_t window[kRoom]{};     // The offset of its first voxel, and flags.
  float window_bias[kRoom]{};  // Added to a cell's x + 4y + 16z, it leaves the place in the window in the lowest bits.
  int count = 0;

  Route() { id[-1] = -2; }  // So that no step ends at the first station.
};

// Up to 64 stations of a route on their way to being light, so that a set of them is one word.
struct alignas(64) Batch {
  static constexpr int kCapacity = 64;

  // Index -1 is the last station of the batch before.
  Padded<float[kLanes], 1, kCapacity> values;  // Minus Curve::centre. NaN where there is no sample or no data.
  Padded<float[kLanes], 1, kCapacity> sample_times;
  Padded<float, 16, kCapacity> least, greatest;  // Of the values.
  // The means over the step that ends at each station: colour times opacity, and opacity. All zero between batches.
  float means[kCapacity][4][kLanes];
};

// The stations from whose index `test` makes a set lane.
template <class Test>
HWY_INLINE uint64_t stations_where(Test test) {
  uint64_t bits = 0;
  unrolled<Batch::kCapacity / kLanes>([&](int n) { bits |= bits_of(test(n * kLanes)) << (n * kLanes); });
  return bits;
}

// Where a batch's stations are listed.
struct Stations {
  const Route& route;
  const Crossing* crossings;
  int64_t first;
  uint64_t all;

  int64_t crossing_index(int64_t station) const {
    return static_cast<uint32_t>(route.id[first + station]) >> Route::kCrossingShift;
  }

  // Those that directly follow the station before them.
  HWY_INLINE uint64_t step_ends() const {
    const int32_t* ids = &route.id[first];
    return all & stations_where([&](int n) { return load(ids + n) == load(ids + n - 1) + splat_int(1); });
  }
};

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
