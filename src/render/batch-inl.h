// The kernel works on batches. Each pass over one is a long, flat loop, so the processor overlaps its turns and seldom
// guesses a branch wrong, however short each ray's way through a block is.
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

// A packet's way through one block. Times count steps of the block's level, and positions are in the brick, where the
// voxels' centres are at whole numbers.
struct alignas(64) Crossing {
  float start[3][kLanes];
  float enter[kLanes], leave[kLanes];  // Both kNever in a lane that misses the block.
  // Over the lanes that meet the block: the first entry and exit, and then minus the last entry and exit.
  float times[16];
  const Packet* packet;
  Pixels pixels;
};

constexpr float kNever = 1e30f;

// A station is a crossing at one whole time. There each lane samples at that time, or at its entry or exit if that is
// less than a step away. A step runs from one station to the next.
struct alignas(64) Batch {
  static constexpr int kCapacity = 64;  // A set of stations is one word.
  static constexpr int kPadded = kCapacity + 16;
  static constexpr int32_t kNoWindow = -1;

  // The lanes' values at the stations, minus Optics::centre. NaN where there is no sample or no data.
  float values[kCapacity][kLanes];
  float sample_times[kCapacity][kLanes];
  // The means over the step that ends at each station: colour times opacity, and opacity. All zero between batches.
  float means[kCapacity][4][kLanes];

  // Of each station. Index -1 is valid, and belongs to no crossing.
  template <class T>
  struct alignas(64) Column {
    T before[16], at[kPadded];
  };
  Column<float> time, least, greatest;
  Column<int32_t> crossing;
  // The offset of the window's first voxel, its x + 4y, and its z.
  int32_t window[kPadded], window_xy[kPadded], window_z[kPadded];
  int count;

  static constexpr int kMaxCrossings = 32;
  Crossing crossings[kMaxCrossings];

  uint64_t all() const { return count == kCapacity ? ~uint64_t{0} : (uint64_t{1} << count) - 1; }
};

// The stations from whose index `test` makes a set lane.
template <class Test>
HWY_INLINE uint64_t stations_where(Test test) {
  uint64_t bits = 0;
  unrolled<Batch::kCapacity / kLanes>([&](int n) { bits |= bits_of(kFloats, test(n * kLanes)) << (n * kLanes); });
  return bits;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
