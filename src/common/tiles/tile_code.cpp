#include "common/tiles/tile_code.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <memory>

#include "common/base/hash.h"

#ifndef DLVR_TILE_CODE_SHARED
#define DLVR_TILE_CODE_SHARED
namespace dlvr {
namespace {

// Residuals are packed in groups, each as wide as its largest member. A width is stored in four bits.
constexpr int kGroup = 16, kWidthCodes = 16;
constexpr int kMaxVoxels = kMaxTileSide * kMaxTileSide * kMaxTileSide, kMaxGroups = (kMaxVoxels + kGroup - 1) / kGroup;
constexpr int kRoom = (kMaxGroups + 4) * kGroup;  // Whole vectors may be read past a tile's end.
constexpr int kTopHeadBytes = 5;                  // The first value, and the base of the widths.
constexpr int kLayeredBits = kLayerBits * kMaxLayers;
constexpr uint32_t kMagnitude = 0x7FFF'FFFF, kInfinite = 0x7F80'0000, kLeastNormal = 0x0080'0000;

struct Scratch {
  alignas(64) uint32_t ordered[kRoom], top[kRoom], residuals[kRoom];
  alignas(64) uint8_t planes[2][kRoom];  // The layers' high and low byte of each voxel.
  alignas(64) uint8_t packed[sizeof(uint32_t) * kRoom + kMaxGroups];
  uint8_t widths[kMaxGroups + 1];
  float narrow[kMaxTileSide * kMaxTileSide * kGroup];
};

Scratch& scratch() {
  thread_local const auto own = std::make_unique<Scratch>();
  return *own;
}

// Voxel n's dither is the low bits of table[n] + offset. The table is part of the format.
struct Dither {
  static constexpr int kStarts = 4096;

  explicit Dither(uint64_t seed) : offset(seed >> 32) {
    static const auto kTable = [] {
      std::array<uint16_t, kStarts + kRoom> all{};
      for (size_t n = 0; n < all.size(); ++n) all[n] = scramble(n + 1);
      return all;
    }();
    table = &kTable[seed % kStarts];
  }

  const uint16_t* table;
  uint32_t offset;
};

// Maps a float's bits to an integer that rises with its value, and back.
inline int32_t flip_negative(int32_t bits, uint32_t magnitude = kMagnitude) {
  return bits ^ ((bits >> 31) & magnitude);
}

constexpr int width_of(int code, int base) { return code == 0 ? 0 : std::min(base + code, 32); }

// Layers cost a smooth tile space, and save a rough one reading. This weighs the tile's size against typical reads.
inline int choose_layers(std::span<const uint8_t> widths) {
  constexpr float kDitherNoise = 5;
  static const auto kTopBits = [] {
    std::array<float, 33 + kLayeredBits> bits{};
    for (int n = 0; n < std::ssize(bits); ++n) bits[n] = std::log2(std::exp2(n - kLayeredBits) + kDitherNoise);
    return bits;
  }();
  std::array<int, 33> counts{};
  for (const uint8_t width : widths) ++counts[width];
  const auto cost = [&](int bits) {
    float top = 0;
    for (int width = 0; width <= 32; ++width)
      top += counts[width] * (bits ? kTopBits[width - bits + kLayeredBits] : width);
    return 4.25F * top / widths.size() + 2 * bits + std::max(bits - 6, 0) + std::max(bits - 12, 0);
  };
  std::array<float, kMaxLayers + 1> costs{};
  for (int layers = 0; layers <= kMaxLayers; ++layers) costs[layers] = cost(kLayerBits * layers);
  return std::ranges::min_element(costs) - costs.begin();
}

}  // namespace
}  // namespace dlvr
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/tiles/tile_code.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<uint32_t, kGroup> kWords;
constexpr hn::RebindToSigned<decltype(kWords)> kInts;
constexpr int kLanes = hn::MaxLanes(kWords);
using Words = hn::Vec<hn::CappedTag<uint32_t, kGroup>>;

HWY_INLINE Words splat(uint32_t value) { return hn::Set(kWords, value); }
HWY_INLINE Words load_words(const void* from) { return hn::LoadU(kWords, static_cast<const uint32_t*>(from)); }

template <class Narrow>
HWY_INLINE Words widen(const Narrow* from) {
  return hn::PromoteTo(kWords, hn::LoadU(hn::Rebind<Narrow, decltype(kWords)>(), from));
}

// Each value is predicted from its neighbours along y and z, so columns are independent. Fills in residuals and widths.
void predict(const Index3& size, const uint32_t* HWY_RESTRICT values, Scratch& work) {
  const int row = size[0], area = row * size[1], count = area * size[2];
  uint32_t* HWY_RESTRICT const out = work.residuals;
  for (int n = 0; n < row; ++n) out[n] = values[n] - values[0];
  for (int n = row; n < area; ++n) out[n] = values[n] - values[n - row];
  for (int start = area; start < count; start += area) {
    for (int n = start; n < start + row; ++n) out[n] = values[n] - values[n - area];
    for (int n = start + row; n < start + area; ++n)
      out[n] = values[n] - values[n - area] - values[n - row] + values[n - row - area];
  }
  for (int n = 0; n < count; ++n) out[n] = (out[n] << 1) ^ (static_cast<int32_t>(out[n]) >> 31);
  std::fill_n(out + count, kGroup, 0);
  for (int group = 0; group * kGroup < count; ++group) {
    Words most = hn::Zero(kWords);
    for (int n = 0; n < kGroup; n += kLanes) most = hn::Max(most, load_words(out + group * kGroup + n));
    work.widths[group] = std::bit_width(hn::GetLane(hn::MaxOfLanes(kWords, most)));
  }
}

size_t pack_top(uint32_t first, int groups, Scratch& work) {
  const int base = std::max(*std::max_element(work.widths, work.widths + groups) - (kWidthCodes - 1), 0);
  std::memcpy(work.packed, &first, sizeof first);
  work.packed[sizeof first] = base;
  uint8_t *const codes = work.packed + kTopHeadBytes, *next = std::fill_n(codes, (groups + 1) / 2, 0);
  for (int group = 0; group < groups; ++group) {
    if (work.widths[group] == 0) continue;
    const int code = std::max(work.widths[group] - base, 1), width = width_of(code, base);
    codes[group / 2] |= code << (4 * (group % 2));
    const uint32_t* const values = &work.residuals[group * kGroup];
    uint64_t pending = 0;
    unsigned bits = 0;
    const auto put = [&](uint64_t value, unsigned length) {
      pending |= value << bits;
      bits += length;
      std::memcpy(next, &pending, sizeof pending);
      next += bits / 8;
      pending >>= bits & ~7U;
      bits %= 8;
    };
    if (width <= 28) {
      for (int n = 0; n < kGroup; n += 2) put(values[n] | uint64_t{values[n + 1]} << width, 2 * width);
    } else {
      for (int n = 0; n < kGroup; ++n) put(values[n], width);
    }
  }
  return next - work.packed;
}

// Byte n of a layer holds voxels n, n + quarter, n + 2 quarter and n + 3 quarter, from its lowest bits up.
void append_layers(int layers, int count, Scratch& work, std::string& out) {
  const int quarter = layer_bytes(count);
  for (auto& plane : work.planes) std::fill_n(plane + count, 4, 0);
  out.resize(out.size() + layers * quarter);
  auto* HWY_RESTRICT to = reinterpret_cast<uint8_t*>(out.data() + out.size() - layers * quarter);
  for (int layer = 0; layer < layers; ++layer, to += quarter) {
    const uint8_t* HWY_RESTRICT const from = work.planes[layer / 4];
    const int shift = 6 - kLayerBits * (layer % 4);
    for (int n = 0; n < quarter; ++n) {
      const auto bits = [&](int part) { return (from[part * quarter + n] >> shift & 3) << (kLayerBits * part); };
      to[n] = bits(0) | bits(1) | bits(2) | bits(3);
    }
  }
}

TileForm encode_any_tile(const Index3& size, std::span<const float> values, uint64_t seed, std::string& out) {
  constexpr uint32_t kReach = 1 << kLayeredBits;
  constexpr int kLeastShift = 8;
  Scratch& work = scratch();
  const int count = values.size(), groups = (count + kGroup - 1) / kGroup;
  std::memcpy(work.ordered, values.data(), values.size_bytes());
  uint32_t used_bits = 0, near_edge = 0;  // Rounding could turn a number into no data, or the other way round.
  for (int n = 0; n < count; ++n) {
    const uint32_t magnitude = work.ordered[n] & kMagnitude;
    used_bits |= work.ordered[n];
    near_edge |= (magnitude - (kInfinite - kReach) <= 2 * kReach) | (magnitude >= kMagnitude - kReach);
  }
  TileForm form;
  if (const int zeros = std::countr_zero(used_bits) % 32; zeros >= kLeastShift) form.shift = zeros;
  const int shift = form.shift;
  for (int n = 0; n < count; ++n)
    work.ordered[n] = flip_negative(static_cast<int32_t>(work.ordered[n]) >> shift, kMagnitude >> shift);
  predict(size, work.ordered, work);
  if (!shift && !near_edge && count >= kLeastLayeredVoxels)
    form.layers = choose_layers({work.widths, work.widths + groups});
  if (const int bits = kLayerBits * form.layers) {
    const Dither dither(seed);
    const uint16_t* HWY_RESTRICT const table = dither.table;
    const uint32_t mask = (1U << bits) - 1, offset = dither.offset;
    for (int n = 0; n < count; ++n) {
      const uint32_t dithered = work.ordered[n] + ((table[n] + offset) & mask), low = dithered << (kLayeredBits - bits);
      work.top[n] = static_cast<int32_t>(dithered) >> bits;
      work.planes[0][n] = low >> 8;
      work.planes[1][n] = low;
    }
    predict(size, work.top, work);
  }
  form.top_bytes = pack_top(form.layers ? work.top[0] : work.ordered[0], groups, work);
  out.append(reinterpret_cast<const char*>(work.packed), form.top_bytes);
  append_layers(form.layers, count, work, out);
  return form;
}

// From work.packed into work.residuals. The layers are fetched into the cache meanwhile.
bool unpack_top(size_t top_bytes, int groups, std::span<const std::byte* const> layers, Scratch& work) {
  constexpr int kGroupsPerLine = 64 * 8 / (kGroup * kLayerBits);
  const uint8_t *const codes = work.packed + kTopHeadBytes, *next = codes + (groups + 1) / 2;
  std::array<uint32_t, kWidthCodes> widths{}, masks{};
  for (int code = 0; code < kWidthCodes; ++code) {
    widths[code] = width_of(code, work.packed[sizeof(uint32_t)]);
    masks[code] = (uint64_t{1} << widths[code]) - 1;
  }
  const Words lanes = hn::Iota(kWords, 0), one = splat(1), last_bit = splat(31);
  const auto unpack = [&](int group, int code) HWY_ATTR {
    const uint32_t width = widths[code];
    const Words starts = lanes * splat(width), mask = splat(masks[code]);
    for (int n = 0; n < kGroup; n += kLanes) {
      const uint8_t* const from = next + n * width / 8;
      const Words at = starts + splat(n * width % 8), shift = at & last_bit;
      const auto word = hn::IndicesFromVec(kWords, hn::ShiftRight<5>(at));
      const Words low = hn::TableLookupLanes(load_words(from), word),
                  high = hn::TableLookupLanes(load_words(from + 4), word);
      const Words folded = ((low >> shift) | ((high + high) << (last_bit - shift))) & mask;
      hn::Store(hn::ShiftRight<1>(folded) ^ (hn::Zero(kWords) - (folded & one)), kWords,
                &work.residuals[group * kGroup + n]);
    }
    next += width * kGroup / 8;
  };
  for (int group = 0; group < groups; group += 2) {
    if (group % kGroupsPerLine == 0) {
      for (const std::byte* layer : layers) __builtin_prefetch(layer + layer_bytes(size_t{kGroup} * group));
    }
    const int both = codes[group / 2];
    unpack(group, both % kWidthCodes);
    if (group + 1 < groups) unpack(group + 1, both / kWidthCodes);
  }
  return next == work.packed + top_bytes;
}

// Up to four layers make one byte of each voxel.
void gather_plane(std::span<const std::byte* const> layers, int quarter, uint8_t* plane) {
  constexpr int kStep = sizeof(uint32_t) * kLanes;
  const Words top_bits = splat(0xC0C0'C0C0);
  for (int next = 0; next < quarter; next += kStep) {
    const int n = std::min(next, quarter - kStep);
    Words parts[4] = {hn::Zero(kWords), hn::Zero(kWords), hn::Zero(kWords), hn::Zero(kWords)};
    for (const std::byte* const* layer = layers.data() + layers.size(); layer-- != layers.data();) {
      const Words bits = load_words(*layer + n);
      parts[0] = hn::OrAnd(hn::ShiftRight<kLayerBits>(parts[0]), hn::ShiftLeft<6>(bits), top_bits);
      parts[1] = hn::OrAnd(hn::ShiftRight<kLayerBits>(parts[1]), hn::ShiftLeft<4>(bits), top_bits);
      parts[2] = hn::OrAnd(hn::ShiftRight<kLayerBits>(parts[2]), hn::ShiftLeft<2>(bits), top_bits);
      parts[3] = hn::OrAnd(hn::ShiftRight<kLayerBits>(parts[3]), bits, top_bits);
    }
    for (int part = 0; part < 4; ++part)
      hn::StoreU(parts[part], kWords, reinterpret_cast<uint32_t*>(plane + part * quarter + n));
  }
}

// Rows that are narrower than a vector are written as whole vectors.
template <int kPlanes>
void rebuild(const Index3 size, const TileForm form, int layers_read, const Dither dither, const Scratch& work,
             const TileTarget target) {
  const int bits = kLayerBits * form.layers, left_out = bits - kLayerBits * layers_read, shift = form.shift;
  const Words dither_mask = splat((1U << bits) - 1), offset = splat(dither.offset), half = splat(1U << left_out >> 1);
  const Words scale = splat(bits), alignment = splat(kLayeredBits - bits), zeros = splat(shift);
  const Words magnitude = splat(kMagnitude >> shift);
  const auto least = hn::Set(kInts, left_out ? kLeastNormal : 0);  // Dither must not make zeros into slow subnormals.
  uint32_t first = 0;
  std::memcpy(&first, work.packed, sizeof first);
  for (int next = 0; next < size[0]; next += kLanes) {
    const int x = std::max(std::min(next, size[0] - kLanes), 0);
    Words tops[kMaxTileSide];
    for (int y = 0; y < size[1]; ++y) tops[y] = splat(first);
    for (int z = 0, n = x; z < size[2]; ++z) {
      Words change = hn::Zero(kWords);
      float* to = target.first + z * target.plane + x;
      for (int y = 0; y < size[1]; ++y, n += size[0], to += target.row) {
        change += load_words(&work.residuals[n]);
        tops[y] += change;
        Words value = (tops[y] << scale) + half - ((widen(dither.table + n) + offset) & dither_mask);
        if constexpr (kPlanes == 1) value += hn::ShiftLeft<8>(widen(&work.planes[0][n])) >> alignment;
        if constexpr (kPlanes == 2)
          value += (hn::ShiftLeft<8>(widen(&work.planes[0][n])) | widen(&work.planes[1][n])) >> alignment;
        const Words sign = hn::BitCast(kWords, hn::ShiftRight<31>(hn::BitCast(kInts, value)));
        const auto result = hn::BitCast(kInts, (value ^ (sign & magnitude)) << zeros);
        const auto flushed = hn::IfThenZeroElse((result & hn::Set(kInts, kMagnitude)) < least, result);
        const hn::RebindToFloat<decltype(kWords)> floats;
        hn::StoreU(hn::BitCast(floats, flushed), floats, to);
      }
    }
  }
}

bool decode_any_tile(const Index3& size, const TileForm& form, uint64_t seed,
                     std::span<const std::byte* const> sections, const TileTarget& target) {
  Scratch& work = scratch();
  const int count = size[0] * size[1] * size[2];
  if (form.top_bytes > sizeof work.packed) return false;
  std::memcpy(work.packed, sections[0], form.top_bytes);
  const auto layers = sections.subspan(1);
  if (!unpack_top(form.top_bytes, (count + kGroup - 1) / kGroup, layers, work)) return false;
  for (size_t first = 0; first < layers.size(); first += 4) {
    gather_plane(layers.subspan(first, std::min<size_t>(layers.size() - first, 4)), layer_bytes(count),
                 work.planes[first / 4]);
  }
  const bool is_narrow = size[0] < kLanes;
  const auto with_planes = std::array{&rebuild<0>, &rebuild<1>, &rebuild<2>}[(layers.size() + 3) / 4];
  with_planes(size, form, layers.size(), Dither(seed), work,
              is_narrow ? TileTarget{work.narrow, kLanes, kLanes * size[1]} : target);
  for (int z = 0; is_narrow && z < size[2]; ++z) {
    for (int y = 0; y < size[1]; ++y) {
      std::memcpy(target.first + z * target.plane + y * target.row, &work.narrow[(z * size[1] + y) * kLanes],
                  sizeof(float) * size[0]);
    }
  }
  return true;
}

TileRange measure_finite(std::span<const float> values) {
  const int32_t highest = kInfinite, lowest = flip_negative(~kMagnitude | kInfinite);
  int32_t low = highest, high = lowest;
  for (const float value : values) {
    const auto bits = std::bit_cast<int32_t>(value);
    const int32_t ordered = flip_negative(bits), no_data = -static_cast<int32_t>((bits & kInfinite) == kInfinite);
    low = std::min(low, (ordered & ~no_data) | (highest & no_data));
    high = std::max(high, (ordered & ~no_data) | (lowest & no_data));
  }
  return {std::bit_cast<float>(flip_negative(low)), std::bit_cast<float>(flip_negative(high))};
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(encode_any_tile);
HWY_EXPORT(decode_any_tile);
HWY_EXPORT(measure_finite);

}  // namespace

TileForm encode_tile(const Index3& size, std::span<const float> values, uint64_t seed, std::string& out) {
  return HWY_DYNAMIC_DISPATCH(encode_any_tile)(size, values, seed, out);
}

bool decode_tile(const Index3& size, const TileForm& form, uint64_t seed, std::span<const std::byte* const> sections,
                 const TileTarget& target) {
  return HWY_DYNAMIC_DISPATCH(decode_any_tile)(size, form, seed, sections, target);
}

TileRange finite_range(std::span<const float> values) { return HWY_DYNAMIC_DISPATCH(measure_finite)(values); }

}  // namespace dlvr
#endif
