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

constexpr int kChannels = 4;
constexpr int kWidthBits = 4;

// The most that the writer or the reader touches for one patch, whatever the input.
constexpr size_t kPatchRoomBytes =
    (1 + kWidthBits + 3 * (1 << kWidthBits) + kChannels * plane_code::kMostBits) / 8 + 1 + kBitStreamSlack;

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

HWY_INLINE void read_patch(BitReader& in, Base& base, Predictor& roots, Patch& patch) {
  read_base(in, base);
  patch.base = base;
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

// Each stage takes a batch of patches before the next stage starts. That way the processor overlaps their long chains,
// and wide loads do not wait for narrow stores.
constexpr size_t kBatchPatches = 8;

class BodyWriter {
 public:
  BodyWriter(const Steps& steps, char* body) : steps_(steps), out_(body) {}

  // Takes the four tiles of each patch, or null for a clear one.
  HWY_INLINE void write(std::span<const Tile* const> batch) {
    size_t count = 0;
    for (const Tile* tiles : batch) {
      if (tiles) quantise::choose_base(tiles, patches_[count++]);
    }
    count = 0;
    for (const Tile* tiles : batch) {
      if (tiles) quantise::to_steps(tiles, steps_, patches_[count++]);
    }
    predict(batch);
    for (size_t n = 0; n < kChannels * count; ++n) plane_code::fold(residuals_[n], folded_[n]);
    for (size_t n = 0; n < kChannels * count; ++n) plane_code::prepare(folded_[n], codes_[n]);
    emit(batch);
  }

  char* finish() { return out_.finish(); }

 private:
  // Tints are predicted within their patch alone, because the next patch has another base.
  HWY_INLINE void predict(std::span<const Tile* const> batch) {
    const Patch* patch = patches_.data();
    Residuals* residuals = residuals_.data();
    for (const Tile* tiles : batch) {
      if (!tiles) {
        roots_ = {};
        continue;
      }
      roots_.subtract(patch->roots, *residuals++);
      for (const Samples& tints : patch++->tints) Predictor().subtract(tints, *residuals++);
    }
  }

  HWY_INLINE void emit(std::span<const Tile* const> batch) {
    BitWriter out = out_;  // A local stays in registers.
    const Patch* patch = patches_.data();
    const plane_code::Code* code = codes_.data();
    for (const Tile* tiles : batch) {
      out.put(tiles != nullptr, 1);
      if (!tiles) continue;
      write_base(patch->base, last_base_, out);
      last_base_ = patch++->base;
      for (int c = 0; c < kChannels; ++c) plane_code::write(*code++, out);
    }
    out_ = out;
  }

  std::array<Patch, kBatchPatches> patches_;
  std::array<Residuals, kChannels * kBatchPatches> residuals_;
  std::array<plane_code::Folded, kChannels * kBatchPatches> folded_;
  std::array<plane_code::Code, kChannels * kBatchPatches> codes_;
  Predictor roots_;
  Steps steps_;
  BitWriter out_;
  Base last_base_{};
};

// Returns the end of what it wrote.
HWY_INLINE char* write_body(std::span<const Tile> tiles, const Steps& steps, char* body) {
  BodyWriter writer(steps, body);
  std::array<Tile, kPatchTiles> padded;
  std::array<const Tile*, kBatchPatches> batch;
  for (size_t first = 0; first < tiles.size();) {
    size_t count = 0;
    for (; count < kBatchPatches && first < tiles.size(); first += kPatchTiles) {
      const Tile* four = &tiles[first];
      if (tiles.size() - first < kPatchTiles) {
        padded = {four[0], four[1]};
        four = padded.data();
      }
      batch[count++] = quantise::is_clear(four, kPatchTiles, steps) ? nullptr : four;
    }
    writer.write({batch.data(), count});
  }
  return writer.finish();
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
  stripe.body.copy(body, stripe.body.size());
  BitReader in(body);
  const Steps steps(stripe.header);
  Predictor roots;
  Base base{};
  std::array<Patch, kBatchPatches> patches;
  std::array<size_t, kBatchPatches> first_tiles;
  for (size_t first = 0; first < canvas.size();) {
    size_t count = 0;
    for (; count < kBatchPatches && first < canvas.size(); first += kPatchTiles) {
      if (in.take(1) == 0) {
        roots = {};
      } else {
        read_patch(in, base, roots, patches[count]);
        first_tiles[count++] = first;
      }
      if (in.bits_read() > 8 * stripe.body.size()) return;
    }
    for (size_t n = 0; n < count; ++n) {
      const auto rest = canvas.subspan(first_tiles[n]);
      quantise::blend(patches[n], steps, rest.first(std::min<size_t>(kPatchTiles, rest.size())));
    }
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
