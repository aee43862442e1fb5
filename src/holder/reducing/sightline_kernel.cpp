#include "holder/reducing/sightline_kernel.h"

#include <cfloat>

#include "holder/reducing/tile_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "holder/reducing/sightline_kernel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A lane is a ray.
constexpr hn::CappedTag<double, kSumLanes> kRays;
constexpr int kRayLanes = hn::MaxLanes(kRays);
using ByRay = decltype(hn::Zero(kRays));

HWY_INLINE ByRay all(double number) { return hn::Set(kRays, number); }

// How rays pass the faces across one axis.
class FaceCrossings {
 public:
  FaceCrossings(const Sightlines& rays, const ColumnPatch::Addition& to, int axis)
      : start_(rays.start[axis]),
        across_(rays.across[axis]),
        upward_(rays.upward[axis]),
        along_(rays.along[axis]),
        per_voxel_(along_ == 0 ? 0 : 1 / along_),
        low_(to.part.low[axis]),
        high_(to.part.high[axis]),
        first_(to.tile.low[axis]),
        stride_(std::array{1, to.tile.size(0), to.tile.size(0) * to.tile.size(1)}[axis]) {}

  // Narrows the rays' stretches to what lies between the outer faces.
  HWY_INLINE void aim(ByRay rows, ByRay columns, ByRay& from, ByRay& until) {
    place_ = all(start_) + rows * all(upward_) + columns * all(across_);
    if (along_ == 0) {
      until = hn::IfThenElse(hn::And(place_ >= all(low_), place_ < all(high_)), until, all(-HUGE_VAL));
      return;
    }
    from = hn::Max(from, (all(along_ > 0 ? low_ : high_) - place_) * all(per_voxel_));
    until = hn::Min(until, (all(along_ > 0 ? high_ : low_) - place_) * all(per_voxel_));
  }

  // Gives its part of the first voxels' offsets.
  HWY_INLINE ByRay enter(ByRay from) {
    const ByRay voxel = hn::Min(hn::Max(hn::Floor(place_ + from * all(along_)), all(low_)), all(high_ - 1));
    next = along_ == 0 ? all(HUGE_VAL) : (voxel + all(along_ > 0 ? 1 : 0) - place_) * all(per_voxel_);
    return (voxel - all(first_)) * all(stride_);
  }

  // Gives what the offsets change by.
  HWY_INLINE ByRay pass(ByRay reached) {
    const auto crosses = next <= reached;
    next = hn::IfThenElse(crosses, next + all(std::abs(per_voxel_)), next);
    return hn::IfThenElseZero(crosses, all(std::copysign(stride_, along_)));
  }

  ByRay next = all(0);

 private:
  ByRay place_ = all(0);
  const double start_, across_, upward_, along_, per_voxel_, low_, high_, first_, stride_;
};

// The pixels of some rays. Lanes past the count hold any others.
struct RayPacket {
  std::array<double, kRayLanes> columns{}, rows{};
  int count = 0;
};

struct TileCrossings {
  // Gives where the rays enter the tile, and where they leave it.
  HWY_INLINE std::array<ByRay, 2> aim(ByRay rows, ByRay columns, int count) {
    ByRay from = all(-reach), until = hn::IfThenElse(hn::FirstN(kRays, count), all(reach), from);
    x.aim(rows, columns, from, until);
    y.aim(rows, columns, from, until);
    z.aim(rows, columns, from, until);
    return {from, until};
  }

  FaceCrossings x, y, z;
  double reach, shortest;
};

template <wire::Columns::Of kOf, bool kWeighted>
HWY_NOINLINE void follow_packet(TileCrossings tile, const RayPacket& packet, const ColumnPatch::Addition& to) {
  const hn::Rebind<float, decltype(kRays)> floats;
  const hn::Rebind<int32_t, decltype(kRays)> ints;
  const ByRay rows = hn::LoadU(kRays, packet.rows.data()), columns = hn::LoadU(kRays, packet.columns.data());
  const ByRay shortest = all(tile.shortest), sign = all(to.sign);
  const auto last_voxel = hn::Set(ints, static_cast<int32_t>(to.tile.count()) - 1);
  auto [from, until] = tile.aim(rows, columns, packet.count);
  ByRay offset = tile.x.enter(from) + tile.y.enter(from) + tile.z.enter(from);
  ByRay total = all(kOf == wire::Columns::MAX ? -HUGE_VAL : 0), weights = all(0);
  do {
    const auto voxel = hn::Min(hn::Max(hn::DemoteTo(ints, offset), hn::Zero(ints)), last_voxel);
    const ByRay value = hn::PromoteTo(kRays, hn::GatherIndex(floats, to.values, voxel));
    const ByRay reached = hn::Min(hn::Min(tile.x.next, tile.y.next), tile.z.next);
    ByRay weight = hn::Min(reached, until) - from;
    const auto counts = hn::And(weight > shortest, hn::Abs(value) <= all(FLT_MAX));
    if constexpr (kWeighted) weight *= hn::PromoteTo(kRays, hn::GatherIndex(floats, to.weights, voxel));
    if constexpr (kOf == wire::Columns::MEAN) weights = hn::IfThenElse(counts, weights + weight, weights);
    total = hn::IfThenElse(counts, kOf == wire::Columns::MAX ? hn::Max(total, value * sign) : total + value * weight,
                           total);
    from = hn::Max(from, reached);
    offset += tile.x.pass(reached) + tile.y.pass(reached) + tile.z.pass(reached);
  } while (!hn::AllFalse(kRays, from < until));

  std::array<double, kRayLanes> pixels{}, totals{}, total_weights{};
  hn::StoreU((rows - all(to.face.low[1])) * all(to.face.size(0)) + columns - all(to.face.low[0]), kRays, pixels.data());
  hn::StoreU(total, kRays, totals.data());
  hn::StoreU(weights, kRays, total_weights.data());
  for (int lane = 0; lane < packet.count; ++lane) {
    const auto pixel = static_cast<int64_t>(pixels[lane]);
    to.totals[pixel] =
        kOf == wire::Columns::MAX ? std::max(to.totals[pixel], totals[lane]) : to.totals[pixel] + totals[lane];
    if constexpr (kOf == wire::Columns::MEAN) to.total_weights[pixel] += total_weights[lane];
  }
}

// A packet takes as long as its longest ray, and neighbours differ much in so small a tile. So rays go by their
// lengths.
template <wire::Columns::Of kOf, bool kWeighted>
void follow_rays(const Sightlines& rays, const ColumnPatch::Addition& to) {
  constexpr int kClasses = 16, kVoxelsPerClass = 3;
  const IndexBox pixels = rays.pixels_meeting(to.part);
  const double speed = std::abs(rays.along[0]) + std::abs(rays.along[1]) + std::abs(rays.along[2]);
  TileCrossings tile{
      {rays, to, 0}, {rays, to, 1}, {rays, to, 2}, rays.reach, speed > 0 ? Sightlines::kGrazing / speed : 0};
  std::array<RayPacket, kClasses> packets;
  const auto add = [&](RayPacket& packet, double column, double row) HWY_ATTR {
    packet.columns[packet.count] = column;
    packet.rows[packet.count] = row;
    if (++packet.count < kRayLanes) return;
    follow_packet<kOf, kWeighted>(tile, packet, to);
    packet.count = 0;
  };
  for (int row = pixels.low[1]; row < pixels.high[1]; ++row) {
    for (int column = pixels.low[0]; column < pixels.high[0]; column += kRayLanes) {
      const int count = std::min(pixels.high[0] - column, kRayLanes);
      const auto [from, until] = tile.aim(all(row), hn::Iota(kRays, 0) + all(column), count);
      const ByRay length = hn::Min((until - from) * all(speed / kVoxelsPerClass), all(kClasses - 1));
      std::array<double, kRayLanes> classes{};
      hn::StoreU(hn::IfThenElse(from < until, length, all(-1)), kRays, classes.data());
      for (int lane = 0; lane < count; ++lane) {
        if (classes[lane] >= 0) add(packets[static_cast<int>(classes[lane])], column + lane, row);
      }
    }
  }
  RayPacket rest;
  for (const RayPacket& packet : packets) {
    for (int lane = 0; lane < packet.count; ++lane) add(rest, packet.columns[lane], packet.rows[lane]);
  }
  if (rest.count > 0) follow_packet<kOf, kWeighted>(tile, rest, to);
}

template <bool kWeighted>
constexpr std::array kFollowers{&follow_rays<wire::Columns::INTEGRAL, kWeighted>,
                                &follow_rays<wire::Columns::MEAN, kWeighted>, &follow_rays<wire::Columns::MAX, false>,
                                &follow_rays<wire::Columns::MAX, false>};

void follow(const Sightlines& rays, const ColumnPatch::Addition& addition) {
  (addition.weights ? kFollowers<true> : kFollowers<false>)[addition.of](rays, addition);
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(follow);

}  // namespace

void add_sightlines(const Sightlines& rays, const ColumnPatch::Addition& addition) {
  HWY_DYNAMIC_DISPATCH(follow)(rays, addition);
}

}  // namespace dlvr
#endif
