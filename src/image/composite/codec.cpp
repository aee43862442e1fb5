// A stripe's body is a run of patches. This file is compiled once for each kind of vector unit.
#include "image/composite/codec.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/base/check.h"
#include "image/composite/blend.h"
#include "image/composite/preface.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "image/composite/codec.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "image/composite/limits-inl.h"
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

// About how many notches shorten a step by this factor.
HWY_INLINE float notches_in(float factor) {
  return kNotchesPerHalving * (static_cast<float>(std::bit_cast<uint32_t>(factor)) * 0x1p-23F - 126.95F);
}

// A patch's first try has so many notches more than the last patches would suggest, and each of those counts so much.
constexpr float kSpareNotches = 1.5F, kWeightOfLastPatch = 0.3F;

HWY_INLINE void from_steps(const Channels& steps, const Basis& basis, int notch, Planes& planes) {
  transform::synthesise(steps, basis, notch, planes);
  tints::clear_faintest(notch, planes[0]);
}

// Some columns of a stripe.
struct Columns {
  std::span<const PixelQuad> quads;
  std::span<const float> shares;
  float margin;  // On the pixels' scale.

  size_t size() const { return shares.size(); }
  Columns part(size_t first, size_t end) const {
    return {quads.subspan(first * kQuadsPerColumn, (end - first) * kQuadsPerColumn), shares.subspan(first, end - first),
            margin};
  }
  // Whether it may be left out.
  HWY_INLINE bool is_clear(size_t column) const {
    return tints::is_clear(&quads[column * kQuadsPerColumn], kClearPart * margin * shares[column]);
  }
};

template <class Coder>
class BodyWriter {
 public:
  explicit BodyWriter(const Output& out) : out_(out) {}

  HWY_NOINLINE Output write(const Columns& columns) {
    for (size_t first = 0; first < columns.size();) {
      const bool is_clear = columns.is_clear(first);
      out_.codes.put_short(!is_clear, 1);
      const size_t end = std::min(first + (is_clear ? 1 : kPatchColumns), columns.size());
      if (!is_clear) write_patch(padded(columns.part(first, end)));
      first = end;
    }
    return out_;
  }

 private:
  HWY_INLINE Columns padded(const Columns& patch) {
    if (patch.size() == kPatchColumns) return patch;
    std::fill(std::ranges::copy(patch.quads, padded_quads_.begin()).out, padded_quads_.end(), PixelQuad{});
    std::fill(std::ranges::copy(patch.shares, padded_shares_.begin()).out, padded_shares_.end(), 1);
    return {padded_quads_, padded_shares_, patch.margin};
  }

  HWY_INLINE void write_patch(const Columns& patch) {
    Planes planes;
    Plane white;
    Preface preface{tints::split(patch.quads.data(), planes, white), 0, {}};
    const auto moments = tints::take_off_base<kTurnsAxes<Coder>>(preface.base, white, planes);
    if (kTurnsAxes<Coder>) preface.turns = axes_.fit(moments);
    const limits::PatchLimits limits(patch.quads.data(), planes[0], patch.margin, patch.shares.data());
    if (kTurnsAxes<Coder>) tints::turn(axes_, planes);
    std::array<Channels, 2> parts;
    round_within(limits, planes, preface, parts[0]);
    if (preface.notch > kLastNotch) {
      prefaces_.write(preface, out_.codes);
      std::memcpy(out_.lows, patch.quads.data(), kUnpackedPatchBytes);
      out_.lows += kUnpackedPatchBytes;
      return;
    }
    if (preface.has_highs) transform::take_highs(parts[0], parts[1]);
    preface.mean_root = transform::take_mean(parts[0][0]);
    Output out = out_;  // A local stays in registers.
    prefaces_.write(preface, out.codes);
    for (int part = 0; part <= int{preface.has_highs}; ++part) coders_[part].write(parts[part], out);
    out_ = out;
  }

  // Shortens the steps until every pixel passes, or no notch is left. Overwrites `planes`.
  HWY_INLINE void round_within(const limits::PatchLimits& limits, Planes& planes, Preface& preface, Channels& steps) {
    Planes frequencies;
    transform::analyse(planes, basis_, frequencies);
    const float usual = std::max(notches_in(limits.usual_excess()), 0.F);
    int& notch = preface.notch = std::clamp(static_cast<int>(usual + surprise_ + kSpareNotches), 0, kLastNotch);
    while (notch <= kLastNotch) {
      preface.has_highs = transform::to_steps(frequencies, notch, steps);
      from_steps(steps, basis_, notch, planes);
      const float excess = limits.excess(planes, preface.base, axes_), lacking = notches_in(excess);
      if (excess <= 1) {
        const float needed = static_cast<float>(notch) + std::max<float>(lacking, -kNotchesPerHalving);
        surprise_ += kWeightOfLastPatch * (needed - usual - surprise_);
        return;
      }
      notch += 1 + static_cast<int>(std::min<float>(lacking, kNotchesPerHalving));
    }
  }

  std::array<PixelQuad, kPatchQuads> padded_quads_;
  std::array<Coder, 2> coders_;  // Of low parts, and of high ones.
  std::array<float, kPatchColumns> padded_shares_;
  const Basis& basis_ = basis();
  ColourAxes axes_;
  float surprise_ = 0;  // The notches that recent patches needed beyond the usual.
  PrefaceCoder prefaces_;
  Output out_;
};

// Room that this thread keeps from stripe to stripe.
char* scratch(size_t bytes) {
  thread_local std::vector<char> room;
  if (room.size() < bytes) room.resize(bytes);
  return room.data();
}

void pack(const Stripe& stripe, const StripeAllowance& allowance, StripeHeader header, std::string& packed) {
  const Columns all{stripe.quads, allowance.shares, allowance.levels / 255};
  size_t first = 0, end = all.size();
  while (first < end && all.is_clear(first)) ++first;
  while (first < end && all.is_clear(end - 1)) --end;
  if (first == end) return;
  const Columns tinted = all.part(first, end);
  const size_t part_bytes = (tinted.size() / kPatchColumns + 1) * kPatchPartBytes;
  char *const codes = scratch(3 * part_bytes), *const tops = codes + part_bytes, *const lows = tops + part_bytes;
  Output out{BitWriter(codes), BitWriter(tops), lows};
  out = header.thrifty ? BodyWriter<ThriftyCoder>(out).write(tinted) : BodyWriter<QuickCoder>(out).write(tinted);
  const size_t low_bytes = out.lows - lows;
  header.code_bytes = out.codes.finish() - codes;
  header.tops_bytes = out.tops.finish() - tops;
  header.first_column = stripe.first_column + first;
  header.last_column = stripe.first_column + end - 1;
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
  Planes planes;
  PrefaceCoder prefaces;
  std::array<Coder, 2> coders;
  ColourAxes axes;
  std::array<Channels, 2> parts;
  while (!canvas.empty() && in.codes.bits_read() < 8 * code_bytes) {
    if (in.codes.take(1) == 0) {
      canvas = canvas.subspan(kQuadsPerColumn);
      continue;
    }
    const Preface preface = prefaces.read(in.codes);
    axes.follow(preface.turns);
    const std::span<PixelQuad> shown = canvas.first(std::min<size_t>(kPatchQuads, canvas.size()));
    canvas = canvas.subspan(shown.size());
    const bool is_packed = preface.notch <= kLastNotch;
    for (int part = 0; is_packed && part <= int{preface.has_highs}; ++part) coders[part].read(in, parts[part]);
    if (!is_packed) in.lows += kUnpackedPatchBytes;
    if (in.lows > body + stripe.body.size() || in.tops.bits_read() > 8 * tops_bytes) return;
    if (!is_packed) {
      tints::blend_unpacked(in.lows - kUnpackedPatchBytes, shown);
      continue;
    }
    parts[0][0].members[0][0] = preface.mean_root;
    if (preface.has_highs) transform::add_highs(parts[1], parts[0]);
    from_steps(parts[0], functions, preface.notch, planes);
    tints::blend(planes, preface.base, axes, shown);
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

void pack_stripe(const Stripe& stripe, Packing packing, const StripeAllowance& allowance, std::string& packed) {
  DLVR_CHECK(allowance.shares.size() * kQuadsPerColumn == stripe.quads.size());
  StripeHeader header{kStripeFormatVersion};
  header.index = stripe.index;
  header.thrifty = packing == Packing::thrifty;
  HWY_DYNAMIC_DISPATCH(pack)(stripe, allowance, header, packed);
}

void blend_behind(const PackedStripe& stripe, std::span<PixelQuad> canvas) {
  HWY_DYNAMIC_DISPATCH(unpack)(stripe, canvas);
}

}  // namespace dlvr
#endif
