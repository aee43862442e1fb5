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

// Lane by lane, which is quicker than the processor's gather.
HWY_INLINE ByRay look_up(const float* values, const uint32_t* voxels) {
  HWY_ALIGN float found[kRayLanes];
  for (int lane = 0; lane < kRayLanes; ++lane) found[lane] = values[voxels[lane]];
  return hn::PromoteTo(kRays, hn::Load(hn::Rebind<float, decltype(kRays)>(), found));
}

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
  HWY_INLINE void aim(int row, ByRay columns, ByRay& from, ByRay& until) {
    place_ = all(start_ + row * upward_) + columns * all(across_);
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

template <wire::Columns::Of kOf, bool kWeighted>
void follow_rays(const Sightlines& rays, const ColumnPatch::Addition& to) {
  const hn::Rebind<uint32_t, decltype(kRays)> words;
  const hn::Rebind<int32_t, decltype(kRays)> ints;
  const IndexBox pixels = rays.pixels_meeting(to.part);
  const double speed = std::abs(rays.along[0]) + std::abs(rays.along[1]) + std::abs(rays.along[2]);
  const ByRay shortest = all(speed > 0 ? Sightlines::kGrazing / speed : 0), sign = all(to.sign);
  const auto last_voxel = hn::Set(words, static_cast<uint32_t>(to.tile.count()) - 1);
  FaceCrossings x(rays, to, 0), y(rays, to, 1), z(rays, to, 2);
  for (int row = pixels.low[1]; row < pixels.high[1]; ++row) {
    for (int column = pixels.low[0]; column < pixels.high[0];) {
      const ByRay columns = hn::Iota(kRays, 0) + all(column);
      ByRay from = all(-rays.reach), until = hn::IfThenElse(columns < all(pixels.high[0]), all(rays.reach), from);
      x.aim(row, columns, from, until);
      y.aim(row, columns, from, until);
      z.aim(row, columns, from, until);
      if (const auto first = static_cast<int>(hn::FindFirstTrue(kRays, from < until)); first != 0) {
        column += first < 0 ? kRayLanes : first;
        continue;
      }
      const int64_t pixel = to.face.offset({column, row, 0});
      ByRay offset = x.enter(from) + y.enter(from) + z.enter(from), total = hn::LoadU(kRays, to.totals + pixel);
      ByRay weights = kOf == wire::Columns::MEAN ? hn::LoadU(kRays, to.total_weights + pixel) : sign;
      do {
        HWY_ALIGN uint32_t voxels[kRayLanes];
        hn::Store(hn::Min(hn::BitCast(words, hn::DemoteTo(ints, offset)), last_voxel), words, voxels);
        asm("" : "+m"(voxels));  // Or the compiler takes the vector apart in registers.
        const ByRay value = look_up(to.values, voxels);
        const ByRay reached = hn::Min(hn::Min(x.next, y.next), z.next);
        ByRay weight = hn::Min(reached, until) - from;
        const auto counts = hn::And(weight > shortest, hn::Abs(value) <= all(FLT_MAX));
        if constexpr (kWeighted) weight *= look_up(to.weights, voxels);
        if constexpr (kOf == wire::Columns::MEAN) weights = hn::IfThenElse(counts, weights + weight, weights);
        total = hn::IfThenElse(
            counts, kOf == wire::Columns::MAX ? hn::Max(total, value * sign) : total + value * weight, total);
        from = hn::Max(from, reached);
        offset += x.pass(reached) + y.pass(reached) + z.pass(reached);
      } while (!hn::AllFalse(kRays, from < until));
      hn::StoreU(total, kRays, to.totals + pixel);
      if constexpr (kOf == wire::Columns::MEAN) hn::StoreU(weights, kRays, to.total_weights + pixel);
      column += kRayLanes;
    }
  }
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
