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
    const int top = (lowest_bit + kFractionBits) / kDigitBits, below_top = top * kDigitBits - lowest_bit;
    const uint64_t whole = exponent == 0 ? fraction : fraction | leading, rest = whole << (64 - below_top);
    const uint64_t sign = 1 - 2 * (bits >> 63);
    return {top,
            {sign * (whole >> below_top), sign * (rest >> (64 - kDigitBits)),
             sign * (rest << kDigitBits >> (64 - kDigitBits))}};
  }

  void add(const ReproducibleSum& other) {
    const int highest = std::max(top, other.top);
    const auto [a, b, c] = digits_from(highest);
    const auto [x, y, z] = other.digits_from(highest);
    *this = {highest, {a + x, b + y, c + z}};
  }

  double value() const {
    const auto carry = [](uint64_t digit) { return static_cast<int64_t>(digit) >> kDigitBits; };
    const auto kept = [](uint64_t digit) { return static_cast<double>(digit & kDigitMask); };
    const auto two_to = [](int64_t power) { return std::bit_cast<double>((power + 1023) << kFractionBits); };
    const uint64_t second = digits[1] + carry(digits[2]);
    const auto first = static_cast<double>(static_cast<int64_t>(digits[0] + carry(second)));
    const double whole = (first * two_to(kDigitBits) + kept(second)) * two_to(kDigitBits) + kept(digits[2]);
    const double root = two_to(((top - (kDigits - 1)) * kDigitBits + kLeastExponent) / 2);  // Its square may not fit.
    return whole * root * root;
  }

  bool operator==(const ReproducibleSum&) const = default;

  int top = 0;                             // The place of the first digit, counted from a double's lowest bit.
  std::array<uint64_t, kDigits> digits{};  // In two's complement.

 private:
  static constexpr int kFractionBits = 52, kLeastExponent = -1074;
  static constexpr uint64_t kDigitMask = (uint64_t{1} << kDigitBits) - 1;

  std::array<uint64_t, kDigits> digits_from(int place) const {
    if (place == top) return digits;
    if (place == top + 1) return {0, digits[0], digits[1]};
    return {0, 0, place == top + 2 ? digits[0] : 0};
  }
};

}  // namespace dlvr
