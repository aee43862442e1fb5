// What the kernel's passes hand each other. Each pass is a long, flat loop over many beams, so its lanes are full and
// its branches are seldom guessed wrong, however short each ray's way through a box is.
#if defined(DLVR_RENDER_BATCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_BATCH_INL_H
#undef DLVR_RENDER_BATCH_INL_H
#else
#define DLVR_RENDER_BATCH_INL_H
#endif

#include "image/render/march.h"
#include "image/render/packet-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// A packet's way through one box. Times count steps of the box's level. Positions are in the brick, where the
// voxels' centres are at whole numbers, and their axes are in the Grid's order.
struct alignas(64) Crossing {
  float start[3][kLanes], direction[3][kLanes];
  float enter[kLanes], leave[kLanes];  // Both kMissed in a lane that misses the box.
};

constexpr float kMissed = -1e30f;

// A station is where a beam's rays each take a sample, and a step runs from one station to the next. A whole station
// lies at a whole time. Before it comes a cut for each face between the box's blocks that the beam passes since the
// whole time before. A lane that passes the face in another step samples at the nearer end of this one. So a whole
// station between two cuts for one face is left out: each lane takes its sample at one of those. A lane whose entry or
// exit is less than a step away samples there instead.
//
// A route lists the stations that one leg of some beams needs, beam by beam.
struct Route {
  static constexpr int kMaxBeams = 32;
  static constexpr int kMaxLegSteps = 63;
  static constexpr int kMaxWholes = kMaxBeams * (kMaxLegSteps + 1) + 80;  // With room for whole vectors.
  static constexpr int kMaxStations = 4 * kMaxWholes;

  // The lowest byte of a station.
  enum Flag : uint8_t {
    kStepEnd = 1,
    kCut = 2,
    kAtRim = 4,  // Some lane may be outside the box.
    // How it is sampled, if not through a window of three planes.
    kInCell = 8,
    kAroundVoxel = 16,
    kDeep = 32,
    kScattered = 64,
    kMoreCuts = 128,  // The next station is a cut too, and some lanes may come to that one first.
  };
  // Above the flags, a station holds the axis of a cut, its beam, and its slot.
  static constexpr int kAxisShift = 8, kBeamShift = 10, kSlotShift = 15;

  int32_t stations[kMaxStations];
  uint8_t flags[kMaxStations];
  int count = 0;

  // Slot n says when and where whole station n samples. Its cuts share slot kMaxWholes + n.
  float time[2 * kMaxWholes];
  int32_t window[2 * kMaxWholes];   // The offset of the first voxel to load,
  float corner[3][2 * kMaxWholes];  // and its position.
  // Of cuts alone. They lie between `time` and `cut_until`, on these faces of the stage.
  float cut_until[kMaxWholes], cut_face[3][kMaxWholes];
  int wholes = 0;
};

struct Station {
  int32_t bits;

  int64_t axis() const { return bits >> Route::kAxisShift & 3; }
  int64_t beam() const { return bits >> Route::kBeamShift & (Route::kMaxBeams - 1); }
  int64_t slot() const { return bits >> Route::kSlotShift; }
};

// Some stations of a route on their way to being light. There are few enough that a set of them is one word, and that
// their samples stay in the nearest cache.
template <int kPackets>
struct alignas(64) Batch {
  static constexpr int kCapacity = std::min(64, 2048 / (kPackets * kLanes));

  struct alignas(64) Samples {
    // Both are NaN where there is no sample. Values are also NaN where there is no data.
    float times[kPackets][kLanes], values[kPackets][kLanes];
  };

  // Station -1 is the last of the batch before.
  Samples& operator[](int64_t station) { return samples[1 + station]; }

  Samples samples[1 + kCapacity];
  float lows[kCapacity][kLanes], highs[kCapacity][kLanes];  // Of a station's values, over its packets.
  ValueRange last_range;                                    // Of station -1.
};

// Where a batch's stations are listed.
struct Stations {
  const Route& route;
  int64_t first, count;

  Station operator[](int64_t station) const { return {route.stations[first + station]}; }
  uint64_t all() const { return ~uint64_t{0} >> (64 - count); }

  inline uint64_t with(uint8_t flag) const {
    constexpr hn::CappedTag<uint8_t, 64> kBytes;
    uint64_t bits = 0;
    for (size_t n = 0; n < 64; n += hn::Lanes(kBytes)) {
      uint64_t some = 0;
      hn::StoreMaskBits(kBytes, hn::TestBit(hn::LoadU(kBytes, route.flags + first + n), hn::Set(kBytes, flag)),
                        reinterpret_cast<uint8_t*>(&some));
      bits |= some << n;
    }
    return bits & all();
  }
};

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
