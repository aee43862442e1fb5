// What comes before a patch's coefficients: its base colour, its mean root, its colour axes and its steps.
#pragma once

#include <bit>

#include "image/composite/colour_axes.h"
#include "image/composite/streams.h"

namespace dlvr {

struct Preface {
  Base base;
  int mean_root;  // The root's first coefficient, which is far larger than the others.
  Turns turns;
  int notch = 0;  // Beyond kLastNotch, the patch is not packed.
  bool has_highs = false;
};

// Numbers of 16 bits that are sent as changes from the last patch's: their common width, and then each, folded so that
// 0, -1, 1, -2... are 0, 1, 2, 3...
template <size_t kCount>
class Drifting {
 public:
  using Numbers = std::array<int, kCount>;

  [[gnu::always_inline]] void write(const Numbers& numbers, const CodeBook& book, BitWriter& out) {
    std::array<uint16_t, kCount> folded;
    uint16_t any = 0;
#pragma GCC unroll 3
    for (size_t n = 0; n < kCount; ++n) {
      const auto change = static_cast<int16_t>(numbers[n] - last_[n]);
      any |= folded[n] = (2 * change) ^ (change >> 15);
    }
    const unsigned width = std::bit_width(any);
    width_.write(width, book, out);
    uint64_t bits = 0;
#pragma GCC unroll 3
    for (size_t n = 0; n < kCount; ++n) bits |= uint64_t{folded[n]} << n * width;
    out.put_short(bits, kCount * width);
    last_ = numbers;
  }

  [[gnu::always_inline]] const Numbers& read(const CodeBook& book, BitReader& in) {
    const unsigned width = width_.read(book, in);
#pragma GCC unroll 3
    for (int& number : last_) {
      const auto folded = static_cast<int>(in.take(width));
      number = static_cast<int16_t>(number + ((folded >> 1) ^ -(folded & 1)));
    }
    return last_;
  }

 private:
  Numbers last_{};
  CountCoder width_{12};
};

// Serves one stripe, for writing or for reading.
class PrefaceCoder {
 public:
  [[gnu::always_inline]] void write(const Preface& preface, BitWriter& out) {
    base_.write(preface.base, book_, out);
    mean_root_.write({preface.mean_root}, book_, out);
    const auto [bits, angles] = preface.turns;
    angle_bits_.write(bits, book_, out);
    out.put_short(angles[0] | (angles[1] | angles[2] << bits) << bits, 3 * bits);
    notch_.write({preface.notch}, book_, out);
    out.put_short(preface.has_highs, 1);
  }

  [[gnu::always_inline]] Preface read(BitReader& in) {
    Preface preface{base_.read(book_, in), mean_root_.read(book_, in)[0], {}};
    preface.turns.bits = std::min(angle_bits_.read(book_, in), Turns::kMostBits);
    for (uint32_t& angle : preface.turns.angles) angle = in.take(preface.turns.bits);
    preface.notch = std::max(notch_.read(book_, in)[0], 0);
    preface.has_highs = in.take(1);
    return preface;
  }

 private:
  const CodeBook& book_ = code_book();
  Drifting<3> base_;
  Drifting<1> mean_root_, notch_;
  CountCoder angle_bits_{8};
};

}  // namespace dlvr
