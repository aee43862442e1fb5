// A stripe's body is a run of patches. This file is compiled once for each kind of vector unit.
#include "image/composite/codec.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/base/hash.h"
#include "image/composite/blend.h"
#include "image/composite/preface.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "image/composite/codec.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "image/composite/quick_code-inl.h"
#include "image/composite/thrifty_code-inl.h"
#include "image/composite/tints-inl.h"
#include "image/composite/transform-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

using quick_code::QuickCoder, thrifty_code::ThriftyCoder;

// The quick code leaves the colour axes as they are.
template <class Coder>
constexpr bool kTurnsAxes = std::is_same_v<Coder, ThriftyCoder>;

// Each stage takes a batch of patches before the next stage starts. That way the processor overlaps their long chains.
constexpr size_t kBatchPatches = 4;

HWY_INLINE std::span<const PixelQuad> without_clear_ends(std::span<const PixelQuad> quads) {
  while (!quads.empty() && tints::is_clear(quads.data())) quads = quads.subspan(kQuadsPerColumn);
  while (!quads.empty() && tints::is_clear(quads.last(kQuadsPerColumn).data())) {
    quads = quads.first(quads.size() - kQuadsPerColumn);
  }
  return quads;
}

template <class Coder>
class BodyWriter {
 public:
  BodyWriter(uint32_t seed, const Output& out) : out_(out) { transform::make_dither(seed, dither_); }

  // The last column is not clear.
  HWY_NOINLINE Output write(std::span<const PixelQuad> quads) {
    while (!quads.empty()) {
      size_t count = 0;
      while (count < kBatchPatches && !quads.empty()) split(quads, batch_[count++]);
      const std::span<Work> batch(batch_.data(), count);
      for (Work& work : batch)
        work.moments = tints::take_off_base<kTurnsAxes<Coder>>(work.preface.base, work.white, work.planes);
      if (kTurnsAxes<Coder>) turn(batch);
      for (Work& work : batch) {
        transform::analyse(work.planes, basis_, dither_, work.channels);
        work.preface.mean_root = transform::take_mean(work.channels[0]);
      }
      emit(batch);
    }
    return out_;
  }

 private:
  struct Work {
    Planes planes;
    Plane white;
    Channels channels;
    Preface preface;
    ColourAxes::Moments moments;
    ColourAxes axes;
    int clear_columns_before;
  };

  // Takes the next patch off `quads`. It starts at a tinted column.
  HWY_INLINE void split(std::span<const PixelQuad>& quads, Work& work) {
    for (work.clear_columns_before = 0; tints::is_clear(quads.data()); ++work.clear_columns_before) {
      quads = quads.subspan(kQuadsPerColumn);
    }
    if (quads.size() < kPatchQuads) {
      std::fill(std::ranges::copy(quads, padded_.begin()).out, padded_.end(), PixelQuad{});
      quads = padded_;
    }
    work.preface.base = tints::split(quads.data(), work.planes, work.white);
    quads = quads.subspan(kPatchQuads);
  }

  HWY_INLINE void turn(std::span<Work> batch) {
    for (Work& work : batch) {
      work.preface.turns = axes_.fit(work.moments);
      work.axes = axes_;
    }
    for (Work& work : batch) tints::turn(work.axes, work.planes);
  }

  HWY_INLINE void emit(std::span<Work> batch) {
    Output out = out_;  // A local stays in registers.
    for (Work& work : batch) {
      for (int clear = 0; clear < work.clear_columns_before; ++clear) out.codes.put_short(0, 1);
      out.codes.put_short(1, 1);
      prefaces_.write(work.preface, out.codes);
      coder_.write(work.channels, out);
    }
    out_ = out;
  }

  Planes dither_;
  std::array<PixelQuad, kPatchQuads> padded_;
  std::array<Work, kBatchPatches> batch_;
  const Basis& basis_ = basis();
  ColourAxes axes_;
  PrefaceCoder prefaces_;
  Coder coder_;
  Output out_;
};

// Room that this thread keeps from stripe to stripe.
char* scratch(size_t bytes) {
  thread_local std::vector<char> room;
  if (room.size() < bytes) room.resize(bytes);
  return room.data();
}

void pack(const Stripe& stripe, StripeHeader header, std::string& packed) {
  const std::span<const PixelQuad> quads = without_clear_ends(stripe.quads);
  if (quads.empty()) return;
  const size_t part_bytes = (quads.size() / kPatchQuads + 1) * kPatchPartBytes;
  char *const codes = scratch(3 * part_bytes), *const tops = codes + part_bytes, *const lows = tops + part_bytes;
  Output out{BitWriter(codes), BitWriter(tops), lows};
  out = header.thrifty ? BodyWriter<ThriftyCoder>(header.seed, out).write(quads)
                       : BodyWriter<QuickCoder>(header.seed, out).write(quads);
  const size_t low_bytes = out.lows - lows;
  header.code_bytes = out.codes.finish() - codes;
  header.tops_bytes = out.tops.finish() - tops;
  header.first_column = stripe.first_column + (quads.data() - stripe.quads.data()) / kQuadsPerColumn;
  header.last_column = header.first_column + quads.size() / kQuadsPerColumn - 1;
  header.body_bytes = header.code_bytes + header.tops_bytes + low_bytes;
  packed.append(reinterpret_cast<const char*>(&header), sizeof header);
  packed.append(codes, header.code_bytes).append(tops, header.tops_bytes).append(lows, low_bytes);
}

// Reads from a copy with room for one more patch behind it, so that the bounds need one check a patch.
template <class Coder>
HWY_NOINLINE void read_body(const PackedStripe& stripe, std::span<PixelQuad> canvas) {
  const size_t code_bytes = stripe.header.code_bytes, tops_bytes = stripe.header.tops_bytes;
  if (code_bytes + tops_bytes > stripe.body.size()) return;
  char* body = scratch(stripe.body.size() + kPatchPartBytes);
  stripe.body.copy(body, stripe.body.size());
  Input in{BitReader(body), BitReader(body + code_bytes), body + code_bytes + tops_bytes};
  const Basis& functions = basis();
  Planes dither, planes;
  transform::make_dither(stripe.header.seed, dither);
  PrefaceCoder prefaces;
  Coder coder;
  ColourAxes axes;
  Channels channels;
  while (!canvas.empty() && in.codes.bits_read() < 8 * code_bytes) {
    if (in.codes.take(1) == 0) {
      canvas = canvas.subspan(kQuadsPerColumn);
      continue;
    }
    const Preface preface = prefaces.read(in.codes);
    coder.read(in, channels);
    channels[0].members[0][0] = preface.mean_root;
    if (in.lows > body + stripe.body.size() || in.tops.bits_read() > 8 * tops_bytes) return;
    axes.follow(preface.turns);
    transform::synthesise(channels, functions, dither, planes);
    const size_t shown = std::min<size_t>(kPatchQuads, canvas.size());
    tints::blend(planes, preface.base, axes, canvas.first(shown));
    canvas = canvas.subspan(shown);
  }
}

void unpack(const PackedStripe& stripe, std::span<PixelQuad> canvas) {
  stripe.header.thrifty ? read_body<ThriftyCoder>(stripe, canvas) : read_body<QuickCoder>(stripe, canvas);
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(pack);
HWY_EXPORT(unpack);

void pack_stripe(const Stripe& stripe, Packing packing, uint32_t seed, std::string& packed) {
  StripeHeader header{kStripeFormatVersion};
  header.index = stripe.index;
  header.thrifty = packing == Packing::thrifty;
  header.seed = scramble(uint64_t{seed} + 1) >> (64 - kSeedBits);
  HWY_DYNAMIC_DISPATCH(pack)(stripe, header, packed);
}

void blend_behind(const PackedStripe& stripe, std::span<PixelQuad> canvas) {
  HWY_DYNAMIC_DISPATCH(unpack)(stripe, canvas);
}

}  // namespace dlvr
#endif
