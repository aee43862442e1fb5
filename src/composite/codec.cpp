// A stripe's body is a run of patches. This file is compiled once for each kind of vector unit.
#include "composite/codec.h"

#include <algorithm>
#include <bit>
#include <utility>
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

// A body begins with the number of its words.
using WordCount = uint16_t;

// The most that the writer or the reader touches for one patch, whatever the input.
constexpr size_t kPatchWordBytes = kChannels * plane_code::kMostWordBytes;
constexpr size_t kPatchBitBytes =
    (1 + kWidthBits + 3 * (1 << kWidthBits)) / 8 + 1 + kChannels * plane_code::kMostBitBytes + kBitStreamSlack;
constexpr size_t kPatchBytes = kPatchWordBytes + kPatchBitBytes;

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

HWY_INLINE void read_patch(plane_code::Input& in, Base& base, Predictor& roots, Patch& patch) {
  read_base(in.bits, base);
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

HWY_INLINE bool is_clear(std::span<const Tile> column, const Steps& steps) {
  return quantise::is_clear(quantise::totals_of(column.data(), kTilesPerColumn), steps);
}

HWY_INLINE std::span<const Tile> without_clear_ends(std::span<const Tile> tiles, const Steps& steps) {
  while (!tiles.empty() && is_clear(tiles.first(kTilesPerColumn), steps)) tiles = tiles.subspan(kTilesPerColumn);
  while (!tiles.empty() && is_clear(tiles.last(kTilesPerColumn), steps))
    tiles = tiles.first(tiles.size() - kTilesPerColumn);
  return tiles;
}

// Each stage takes a batch of patches before the next stage starts. That way the processor overlaps their long chains,
// and wide loads do not wait for narrow stores.
constexpr size_t kBatchPatches = 8;

class BodyWriter {
 public:
  BodyWriter(const Steps& steps, char* words, char* bits) : steps_(steps), out_{words, BitWriter(bits)} {}

  // Takes the tiles of up to kBatchPatches patches.
  HWY_INLINE void write(std::span<const Tile> tiles) {
    survey(tiles);
    for (size_t n = 0; n < count_; ++n) quantise::to_steps(tiles_[n], steps_, patches_[n]);
    predict();
    for (size_t n = 0; n < kChannels * count_; ++n) plane_code::fold(residuals_[n], folded_[n]);
    for (size_t n = 0; n < kChannels * count_; ++n) plane_code::prepare(folded_[n], codes_[n]);
    emit();
  }

  plane_code::Output& output() { return out_; }

 private:
  // Only tinted patches go through the other stages.
  HWY_INLINE void survey(std::span<const Tile> tiles) {
    count_ = 0;
    for (size_t first = 0; first < tiles.size(); first += kPatchTiles) {
      const Tile* four = &tiles[first];
      if (tiles.size() - first < kPatchTiles) {
        padded_ = {four[0], four[1]};
        four = padded_.data();
      }
      const quantise::Totals totals = quantise::totals_of(four, kPatchTiles);
      if (quantise::is_clear(totals, steps_)) {
        ++clear_run_;
        continue;
      }
      tiles_[count_] = four;
      clear_before_[count_] = std::exchange(clear_run_, 0);
      patches_[count_++].base = quantise::base_of(totals);
    }
  }

  // Tints are predicted within their patch alone, because the next patch has another base.
  HWY_INLINE void predict() {
    for (size_t n = 0; n < count_; ++n) {
      if (clear_before_[n] > 0) roots_ = {};
      roots_.subtract(patches_[n].roots, residuals_[kChannels * n]);
      for (int c = 0; c < 3; ++c) Predictor().subtract(patches_[n].tints[c], residuals_[kChannels * n + 1 + c]);
    }
  }

  HWY_INLINE void emit() {
    plane_code::Output out = out_;  // A local stays in registers.
    for (size_t n = 0; n < count_; ++n) {
      for (int clear = 0; clear < clear_before_[n]; ++clear) out.bits.put(0, 1);
      out.bits.put(1, 1);
      write_base(patches_[n].base, last_base_, out.bits);
      last_base_ = patches_[n].base;
      for (int c = 0; c < kChannels; ++c) plane_code::write(codes_[kChannels * n + c], out);
    }
    out_ = out;
  }

  std::array<Tile, kPatchTiles> padded_;
  std::array<Patch, kBatchPatches> patches_;
  std::array<Residuals, kChannels * kBatchPatches> residuals_;
  std::array<plane_code::Folded, kChannels * kBatchPatches> folded_;
  std::array<plane_code::Code, kChannels * kBatchPatches> codes_;
  Predictor roots_;
  std::array<const Tile*, kBatchPatches> tiles_;
  std::array<int, kBatchPatches> clear_before_;
  size_t count_ = 0;
  int clear_run_ = 0;
  Steps steps_;
  plane_code::Output out_;
  Base last_base_{};
};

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
  const size_t most_patches = tiles.size() / kPatchTiles + 1;
  char *const words = scratch(most_patches * kPatchBytes), *const bits = words + most_patches * kPatchWordBytes;
  BodyWriter writer(steps, words, bits);
  for (size_t first = 0; first < tiles.size(); first += kBatchPatches * kPatchTiles) {
    writer.write(tiles.subspan(first, std::min(kBatchPatches * kPatchTiles, tiles.size() - first)));
  }
  const size_t word_bytes = writer.output().words - words, bit_bytes = writer.output().bits.finish() - bits;
  const auto word_count = static_cast<WordCount>(word_bytes / sizeof(uint64_t));
  header.first_column = stripe.first_column + (tiles.data() - stripe.tiles.data()) / kTilesPerColumn;
  header.last_column = header.first_column + tiles.size() / kTilesPerColumn - 1;
  header.body_bytes = sizeof word_count + word_bytes + bit_bytes;
  packed.append(reinterpret_cast<const char*>(&header), sizeof header);
  packed.append(reinterpret_cast<const char*>(&word_count), sizeof word_count);
  packed.append(words, word_bytes).append(bits, bit_bytes);
}

// Reads from a copy with room for one more patch behind it, so that the bounds need one check a patch.
void unpack(const PackedStripe& stripe, std::span<Tile> canvas) {
  char* body = scratch(stripe.body.size() + kPatchBytes);
  stripe.body.copy(body, stripe.body.size());
  WordCount word_count = 0;
  std::memcpy(&word_count, body, sizeof word_count);
  const size_t bits_offset = sizeof word_count + word_count * sizeof(uint64_t);
  if (bits_offset > stripe.body.size()) return;
  plane_code::Input in{body + sizeof word_count, BitReader(body + bits_offset)};
  const Steps steps(stripe.header);
  Predictor roots;
  Base base{};
  std::array<Patch, kBatchPatches> patches;
  std::array<size_t, kBatchPatches> first_tiles;
  for (size_t first = 0; first < canvas.size();) {
    size_t count = 0;
    for (; count < kBatchPatches && first < canvas.size(); first += kPatchTiles) {
      if (in.bits.take(1) == 0) {
        roots = {};
      } else {
        read_patch(in, base, roots, patches[count]);
        first_tiles[count++] = first;
      }
      if (in.words > body + bits_offset || in.bits.bits_read() > 8 * (stripe.body.size() - bits_offset)) return;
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
