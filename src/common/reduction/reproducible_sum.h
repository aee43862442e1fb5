#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

namespace dlvr {

// A sum of finite doubles that has the same bits in any order and any grouping (after Demmel and Nguyen's binned sums).
// Each term is cut into digits at fixed binary places, and the digits of each place are added as integers, with no
// carry. Only the three highest places are kept, which is at least 80 bits below the largest term's first. It takes
// up to 2^23 terms.
struct ReproducibleSum {
  static constexpr int kDigitBits = 40, kDigits = 3, kPlaces = 53;

  static ReproducibleSum of(double term) {
    const auto bits = std::bit_cast<uint64_t>(term);
    const int exponent = static_cast<int>(bits >> kFractionBits & 0x7FF), lowest_bit = std::max(exponent - 1, 0);
    const uint64_t leading = uint64_t{1} << kFractionBits, fraction = bits & (leading - 1);
    ReproducibleSum sum{.top = (lowest_bit + kFractionBits) / kDigitBits};
    auto rest = static_cast<__uint128_t>(exponent == 0 ? fraction : fraction | leading)
                << (lowest_bit - sum.lowest_bit());
    for (int n = kDigits - 1; n >= 0; --n, rest >>= kDigitBits) {
      const uint64_t digit = static_cast<uint64_t>(rest) & kDigitMask;
      sum.digits[n] = term < 0 ? -digit : digit;
    }
    return sum;
  }

  void add(ReproducibleSum other) {
    if (other.top > top) std::swap(*this, other);
    for (int n = top - other.top, from = 0; n < kDigits; ++n, ++from) digits[n] += other.digits[from];
  }

  double value() const {
    const auto digit = [this](int n) { return static_cast<__int128_t>(static_cast<int64_t>(digits[n])); };
    const __int128_t high = (digit(0) << kDigitBits) + digit(1) + (digit(2) >> kDigitBits);
    const double whole =
        std::ldexp(static_cast<double>(high), kDigitBits) + static_cast<double>(digits[2] & kDigitMask);
    return std::ldexp(whole, lowest_bit() + kLeastExponent);
  }

  bool operator==(const ReproducibleSum&) const = default;

  int top = 0;                             // The place of the first digit, counted from a double's lowest bit.
  std::array<uint64_t, kDigits> digits{};  // In two's complement.

 private:
  static constexpr int kFractionBits = 52, kLeastExponent = -1074;
  static constexpr uint64_t kDigitMask = (uint64_t{1} << kDigitBits) - 1;

  int lowest_bit() const { return (top - (kDigits - 1)) * kDigitBits; }
};

}  // namespace dlvr
