#include "image/render/brick.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/base/check.h"
#include "common/volume/left_out.h"
#include "image/render/caster.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "image/render/brick.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "image/render/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

void replace_infinities(std::span<float> values) {
  Floats largest = hn::Zero(kFloats);
  size_t n = 0;
  for (; n + kLanes <= values.size(); n += kLanes) largest = max_skipping_nan(hn::Abs(load(&values[n])), largest);
  const bool has_none = hn::AllTrue(kFloats, largest < splat(kInfinity));
  std::ranges::replace_if(values.subspan(has_none ? n : 0), [](float value) { return std::isinf(value); }, NAN);
}

// Past the caches, which saves reading the lines that it overwrites.
void stream_bytes(const std::byte* from, size_t count, std::byte* to) {
  constexpr size_t kLineBytes = 64;
  const size_t lead = std::min(-reinterpret_cast<uintptr_t>(to) % kLineBytes, count);
  const size_t end = lead + (count - lead) / kLineBytes * kLineBytes;
  std::memcpy(to, from, lead);
  for (size_t n = lead; n < end; n += sizeof(Floats)) {
    Floats some;
    std::memcpy(&some, from + n, sizeof some);
    hn::Stream(some, kFloats, reinterpret_cast<float*>(to + n));
  }
  std::memcpy(to + end, from + end, count - end);
}

template <class Voxel>
bool any_lacks_data(const Voxel* values, int64_t count) {
  const auto left_out = hn::Set(kWords, sizeof(Voxel) == sizeof(float) ? kLeftOutBits : kLeftOutBits >> 16 << 16);
  const auto lacking = [&](int64_t n) {
    const Floats some = load(values + n);
    return hn::AndNot(hn::RebindMask(kFloats, hn::BitCast(kWords, some) == left_out), hn::IsNaN(some));
  };
  int64_t n = 0;
  for (; n + kLanes < count; n += kLanes) {
    if (!hn::AllFalse(kFloats, lacking(n))) return true;
  }
  return !hn::AllFalse(kFloats, hn::And(lacking(n), hn::FirstN(kFloats, count - n)));
}

bool any_is_no_data(const BrickVoxels& voxels, int64_t first, int64_t count) {
  return voxels.has_half_words ? any_lacks_data(reinterpret_cast<const HalfWord*>(voxels.data()) + first, count)
                               : any_lacks_data(reinterpret_cast<const float*>(voxels.data()) + first, count);
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(replace_infinities);
HWY_EXPORT(stream_bytes);
HWY_EXPORT(any_is_no_data);

// 64 a side and a border, which about fill a core's own cache.
constexpr int64_t kSmallBrickVoxels = 66 * 66 * 66;

// A larger brick has left the caches by the time that it is drawn.
constexpr size_t kLeastStreamedBytes = 8 << 20;

// The box with a border past each face of the volume that it touches, and at least a window wide.
IndexBox with_borders(const Geometry& geometry, Level level, IndexBox box) {
  DLVR_CHECK(box.count() > 0);
  const IndexBox volume = geometry.voxels_of(geometry.grid(), level);
  for (int axis = 0; axis < 3; ++axis) {
    if (box.low[axis] == 0) box.low[axis] -= kBorder;
    if (box.high[axis] == volume.high[axis]) box.high[axis] += kBorder;
    box.high[axis] = std::max(box.high[axis], box.low[axis] + kWindowSide);
  }
  return box;
}

// In place: `values` has those of `from`, and room for those of `box`.
template <class Voxel>
void repeat_faces(Voxel* values, const IndexBox& from, const IndexBox& box) {
  const int width = box.size(0), lead = from.low[0] - box.low[0], length = from.size(0);
  const auto row_at = [&](int y, int z) { return values + box.offset({box.low[0], y, z}); };
  // Rows only move up, so the last goes first.
  for (int z = from.high[2] - 1; z >= from.low[2]; --z) {
    for (int y = from.high[1] - 1; y >= from.low[1]; --y) {
      Voxel* const row = row_at(y, z);
      std::memmove(row + lead, values + from.offset({from.low[0], y, z}), length * sizeof(Voxel));
      std::fill_n(row, lead, row[lead]);
      std::fill(row + lead + length, row + width, row[lead + length - 1]);
    }
  }
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      const Voxel* nearest =
          row_at(std::clamp(y, from.low[1], from.high[1] - 1), std::clamp(z, from.low[2], from.high[2] - 1));
      if (nearest != row_at(y, z)) std::copy_n(nearest, width, row_at(y, z));
    }
  }
}

template <class Voxel>
void fill(const BrickSource& source, const BrickSource::Read<Voxel>& read, BrickVoxels& voxels) {
  constexpr bool kAreFloats = std::is_same_v<Voxel, float>;
  const auto make = [&](const IndexBox& own, const IndexBox& bordered, Voxel* into) {
    const std::span values(into, own.count());
    read(own, values);
    if constexpr (kAreFloats) HWY_DYNAMIC_DISPATCH(replace_infinities)(values);
    if (bordered != own) repeat_faces(into, own, bordered);
  };
  const IndexBox& box = voxels.box;
  auto* const values = reinterpret_cast<Voxel*>(voxels.data());
  if (source.parts.size() == 1) return make(source.box, box, values);
  thread_local std::vector<Voxel> part;
  for (const auto& [own, is_left_out] : source.parts) {
    IndexBox bordered = own;
    for (int axis = 0; axis < 3; ++axis) {
      if (own.low[axis] == source.box.low[axis]) bordered.low[axis] = box.low[axis];
      if (own.high[axis] == source.box.high[axis]) bordered.high[axis] = box.high[axis];
    }
    if (std::ssize(part) < bordered.count()) part.resize(bordered.count());
    const int64_t area = int64_t{bordered.size(0)} * bordered.size(1);
    if (is_left_out) {
      std::fill_n(part.data(), area, kAreFloats ? kLeftOut : kLeftOutBits >> 16);
    } else {
      make(own, bordered, part.data());
    }
    for (Index3 at = bordered.low; at[2] < bordered.high[2]; ++at[2]) {
      const Voxel* from = &part[is_left_out ? 0 : bordered.offset(at)];
      if (voxels.bytes() < kLeastStreamedBytes) {
        std::copy_n(from, area, values + box.offset(at));
      } else {
        HWY_DYNAMIC_DISPATCH(stream_bytes)(reinterpret_cast<const std::byte*>(from), area * sizeof(Voxel),
                                           reinterpret_cast<std::byte*>(values + box.offset(at)));
      }
    }
  }
  hwy::FlushStream();
}

// Smaller cells skip more, but take a quarter of a float for each voxel. That only pays for small, coarse bricks, which
// are drawn often, and in which a cell is many pixels wide.
int shift_of_fine_cells(const BrickVoxels& voxels) {
  return voxels.level > 0 && voxels.box.count() <= kSmallBrickVoxels ? 1 : 2;
}

}  // namespace

Brick::Brick(const Geometry& geometry, const BrickSource& source)
    : voxels(source.level, with_borders(geometry, source.level, source.box),
             std::holds_alternative<BrickSource::Read<HalfWord>>(source.read)) {
  std::visit([&](const auto& read) { fill(source, read, voxels); }, source.read);
  if (source.ranges) coarse_ = Cells::known(voxels.box, source.box, *source.ranges);
  range = coarse_cells().range;
}

const Cells& Brick::fine_cells() const {
  std::call_once(measured_,
                 [&] { fine_ = Cells::measured(voxels, shift_of_fine_cells(voxels), coarse_ ? &*coarse_ : nullptr); });
  return fine_;
}

void Brick::warm() const {
  if (voxels.box.count() > kSmallBrickVoxels) return;
  constexpr size_t kLineBytes = 64;
  const volatile std::byte* bytes = voxels.data();
  for (size_t n = 0, count = voxels.bytes(); n < count; n += kLineBytes) [[maybe_unused]]
    const std::byte read = bytes[n];
}

bool Brick::has_no_data() const {
  std::call_once(searched_,
                 [&] { has_no_data_ = HWY_DYNAMIC_DISPATCH(any_is_no_data)(voxels, 0, voxels.box.count()); });
  return has_no_data_;
}

bool Brick::has_no_data_in(const IndexBox& box) const {
  if (!has_no_data()) return false;
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      if (HWY_DYNAMIC_DISPATCH(any_is_no_data)(voxels, voxels.box.offset({box.low[0], y, z}), box.size(0))) return true;
    }
  }
  return false;
}

std::shared_ptr<const Brick> make_brick(const Geometry& geometry, const Voxels& voxels) {
  DLVR_CHECK(std::ssize(voxels.values) == voxels.box.count());
  const BrickSource::Read<float> copy = [&](const IndexBox&, std::span<float> into) {
    std::ranges::copy(voxels.values, into.begin());
  };
  return std::make_shared<Brick>(geometry, BrickSource{voxels.level, voxels.box, {{voxels.box}}, copy});
}

// The fine cells count whether or not they have been measured yet.
size_t memory_bytes(const Brick& brick) {
  const size_t cells = brick.voxels.box.count() >> (3 * shift_of_fine_cells(brick.voxels));
  return sizeof(Brick) + brick.voxels.bytes() + 2 * sizeof(float) * cells;
}

}  // namespace dlvr
#endif
