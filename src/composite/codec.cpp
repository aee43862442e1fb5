// A stripe's body is a run of patches. This file is compiled once for each kind of vector unit.
#include "composite/codec.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "base/hash.h"
#include "composite/blend.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "composite/codec.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "composite/plane_code-inl.h"
#include "composite/quantise-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

using quantise::Patch;
using Base = std::array<int, 3>;

constexpr int kWidthBits = 4;

// The most that the writer or the reader touches for one patch, whatever the input.
constexpr size_t kPatchRoomBytes =
    (1 + kWidthBits + 3 * (1 << kWidthBits) + 4 * plane_code::kMostBits) / 8 + 1 + kBitStreamSlack;

// The change from the last base: the width of its three numbers, and then those, folded to be positive.
HWY_INLINE void write_base(const Base& base, const Base& last, BitWriter& out) {
  std::array<uint64_t, 3> folded{};
#pragma GCC unroll 3
  for (int c = 0; c < 3; ++c) folded[c] = (2 * (base[c] - last[c])) ^ ((base[c] - last[c]) >> 31);
  const unsigned width = std::bit_width(folded[0] | folded[1] | folded[2]);
  out.put(width | (folded[0] | (folded[1] | folded[2] << width) << width) << kWidthBits, kWidthBits + 3 * width);
}

HWY_INLINE void read_base(BitReader& in, Base& base) {
  const unsigned width = in.take(kWidthBits);
#pragma GCC unroll 3
  for (int& channel : base) {
    const auto folded = static_cast<int>(in.take(width));
    channel = (channel + ((folded >> 1) ^ -(folded & 1))) & quantise::kBaseWhite;
  }
}

// Tints are predicted within their patch alone, because the next patch has another base.
HWY_INLINE void write_patch(const Patch& patch, const Base& last_base, Predictor& roots, BitWriter& out) {
  std::array<Residuals, 4> residuals;
  roots.subtract(patch.roots, residuals[0]);
  for (int c = 0; c < 3; ++c) Predictor().subtract(patch.tints[c], residuals[c + 1]);
  write_base(patch.base, last_base, out);
  for (const Residuals& channel : residuals) plane_code::write(channel, out);
}

HWY_INLINE void read_patch(BitReader& in, Predictor& roots, Patch& patch) {
  read_base(in, patch.base);
  Residuals residuals;
  if (!plane_code::read(in, residuals)) residuals = {};
  roots.add(residuals, patch.roots);
  for (Samples& tints : patch.tints) {
    if (plane_code::read(in, residuals)) {
      Predictor().add(residuals, tints);
    } else {
      tints = {};
    }
  }
}

HWY_INLINE std::span<const Tile> without_clear_ends(std::span<const Tile> tiles, const Steps& steps) {
  while (!tiles.empty() && quantise::is_clear(tiles.data(), kTilesPerColumn, steps))
    tiles = tiles.subspan(kTilesPerColumn);
  while (!tiles.empty() && quantise::is_clear(&*(tiles.end() - kTilesPerColumn), kTilesPerColumn, steps)) {
    tiles = tiles.first(tiles.size() - kTilesPerColumn);
  }
  return tiles;
}

// Returns the end of what it wrote.
HWY_INLINE char* write_body(std::span<const Tile> tiles, const Steps& steps, char* body) {
  BitWriter out(body);
  Predictor roots;
  Patch patch;
  Base last_base{};
  std::array<Tile, kPatchTiles> padded;
  for (size_t first = 0; first < tiles.size(); first += kPatchTiles) {
    const Tile* four = &tiles[first];
    if (tiles.size() - first < kPatchTiles) {
      padded = {four[0], four[1]};
      four = padded.data();
    }
    if (quantise::is_clear(four, kPatchTiles, steps)) {
      out.put(0, 1);
      roots = {};
      continue;
    }
    out.put(1, 1);
    quantise::to_steps(four, steps, patch);
    write_patch(patch, last_base, roots, out);
    last_base = patch.base;
  }
  return out.finish();
}

// Room that this thread keeps from stripe to stripe.
char* scratch(size_t bytes) {
  thread_local std::vector<char> room;
  if (room.size() < bytes) room.resize(bytes);
  return room.data();
}

void pack(const Stripe& stripe, StripeHeader header, std::string& packed) {
  const Steps steps(header);
  const std::span<const Tile> tiles = without_clear_ends(stripe.tiles, steps);
  if (tiles.empty()) return;
  char* body = scratch((tiles.size() / kPatchTiles + 1) * kPatchRoomBytes);
  header.first_column = stripe.first_column + (tiles.data() - stripe.tiles.data()) / kTilesPerColumn;
  header.last_column = header.first_column + tiles.size() / kTilesPerColumn - 1;
  header.body_bytes = write_body(tiles, steps, body) - body;
  packed.append(reinterpret_cast<const char*>(&header), sizeof header).append(body, header.body_bytes);
}

// Reads from a copy with room for one more patch behind it, so that the bounds need one check a patch.
void unpack(const PackedStripe& stripe, std::span<Tile> canvas) {
  char* body = scratch(stripe.body.size() + kPatchRoomBytes);
  std::ranges::copy(stripe.body, body);
  BitReader in(body);
  const Steps steps(stripe.header);
  Predictor roots;
  Patch patch;
  patch.base = {};
  for (size_t first = 0; first < canvas.size() && in.bits_read() < 8 * stripe.body.size(); first += kPatchTiles) {
    if (in.take(1) == 0) {
      roots = {};
      continue;
    }
    read_patch(in, roots, patch);
    if (in.bits_read() > 8 * stripe.body.size()) return;
    quantise::blend(patch, steps, canvas.subspan(first, std::min<size_t>(kPatchTiles, canvas.size() - first)));
  }
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(pack);
HWY_EXPORT(unpack);

void pack_stripe(const Stripe& stripe, int layers, uint32_t seed, std::string& packed) {
  StripeHeader header{kStripeFormatVersion};
  header.index = stripe.index;
  header.precision = precision_for(layers);
  header.dither = scramble(uint64_t{seed} + 1) % kDithers;
  HWY_DYNAMIC_DISPATCH(pack)(stripe, header, packed);
}

void blend_behind(const PackedStripe& stripe, std::span<Tile> canvas) { HWY_DYNAMIC_DISPATCH(unpack)(stripe, canvas); }

}  // namespace dlvr
#endif
