#include "tools/source/encoding.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "common/base/check.h"
#include "common/base/fault.h"

namespace dlvr {
namespace {

using Kind = NumberType::Kind;
constexpr double kLargestFloat = std::numeric_limits<float>::max();
constexpr double kSmallestFloat = std::numeric_limits<float>::min();
constexpr double kRangeToKeep = 1e12;

// A field that varies by less than this share of its size is a constant with float64's rounding errors.
constexpr double kRoundingNoise = 1e-13;
constexpr double kLeastVariation = 4.0 * std::numeric_limits<float>::epsilon();

struct Spelling {
  std::string_view code, name;
  Kind kind;
  int bytes;
};

constexpr std::array<Spelling, 11> kSpellings{{{"f2", "float16", Kind::floating, 2},
                                               {"f4", "float32", Kind::floating, 4},
                                               {"f8", "float64", Kind::floating, 8},
                                               {"i1", "int8", Kind::signed_integer, 1},
                                               {"i2", "int16", Kind::signed_integer, 2},
                                               {"i4", "int32", Kind::signed_integer, 4},
                                               {"i8", "int64", Kind::signed_integer, 8},
                                               {"u1", "uint8", Kind::unsigned_integer, 1},
                                               {"u2", "uint16", Kind::unsigned_integer, 2},
                                               {"u4", "uint32", Kind::unsigned_integer, 4},
                                               {"u8", "uint64", Kind::unsigned_integer, 8}}};

// Calls `use` with a zero of the C++ type that `type` stands for.
template <typename Use>
void with_type(const NumberType& type, Use use) {
  if (type.kind == Kind::floating && type.bytes == 2) return use(_Float16{});
  if (type.kind == Kind::floating) return type.bytes == 4 ? use(float{}) : use(double{});
  const bool is_signed = type.kind == Kind::signed_integer;
  if (type.bytes == 1) return is_signed ? use(int8_t{}) : use(uint8_t{});
  if (type.bytes == 2) return is_signed ? use(int16_t{}) : use(uint16_t{});
  if (type.bytes == 4) return is_signed ? use(int32_t{}) : use(uint32_t{});
  return is_signed ? use(int64_t{}) : use(uint64_t{});
}

template <typename Number>
Number load(const std::byte* at, std::endian order) {
  std::array<std::byte, sizeof(Number)> bytes;
  std::memcpy(bytes.data(), at, bytes.size());
  if (order != std::endian::native) std::ranges::reverse(bytes);
  return std::bit_cast<Number>(bytes);
}

bool has_gaps(const Encoding& encoding) { return !encoding.fill_values.empty(); }

// Markers are compared in the array's own precision, since 1e20 typed as a double is not the 1e20 in a float32 file.
template <typename Number>
bool is_gap(const Encoding& encoding, Number stored) {
  using Marker = std::conditional_t<std::is_integral_v<Number>, double, Number>;
  const auto value = static_cast<Marker>(stored);
  return std::ranges::any_of(encoding.fill_values, [&](double fill) { return value == static_cast<Marker>(fill); });
}

// Calls take(index, meaning) for each stored number.
template <typename Take>
void for_each_value(const Encoding& encoding, std::span<const std::byte> stored, Take take) {
  const bool gaps = has_gaps(encoding), scaled = encoding.is_scaled();
  with_type(encoding.type, [&]<typename Number>(Number) {
    for (size_t index = 0; index < stored.size() / sizeof(Number); ++index) {
      const auto number = load<Number>(&stored[index * sizeof(Number)], encoding.type.order);
      const auto value = static_cast<double>(number);
      if (gaps && is_gap(encoding, number)) {
        take(index, std::numeric_limits<double>::quiet_NaN());
      } else {
        take(index, scaled ? value * encoding.scale + encoding.offset : value);
      }
    }
  });
}

}  // namespace

std::optional<NumberType> parse_number_type(std::string_view text) {
  const std::endian order = text.starts_with('>') ? std::endian::big : std::endian::little;
  if (text.find_first_of("<>|") == 0) text.remove_prefix(1);
  if (text == "b1") text = "u1";
  for (const Spelling& spelling : kSpellings) {
    if (text == spelling.code || text == spelling.name) return NumberType{spelling.kind, spelling.bytes, order};
  }
  return std::nullopt;
}

bool Encoding::is_exact_in_float32() const {
  return !is_scaled() && type.bytes <= (type.kind == Kind::floating ? 4 : 2);
}

void decode(const Encoding& encoding, std::span<const std::byte> stored, std::span<float> values) {
  const NumberType& type = encoding.type;
  DLVR_CHECK(stored.size() == values.size() * type.bytes);
  if (type.kind == Kind::floating && type.bytes == 4 && type.order == std::endian::native && !encoding.is_scaled() &&
      !has_gaps(encoding)) {
    std::memcpy(values.data(), stored.data(), stored.size());
    return;
  }
  for_each_value(encoding, stored, [&](size_t index, double value) { values[index] = static_cast<float>(value); });
}

FiniteRange& FiniteRange::operator+=(const FiniteRange& other) {
  low = std::min(low, other.low);
  high = std::max(high, other.high);
  underflows |= other.underflows;
  return *this;
}

FiniteRange measure(const Encoding& encoding, std::span<const std::byte> stored) {
  FiniteRange found;
  for_each_value(encoding, stored, [&](size_t, double value) {
    if (std::isfinite(value)) found += {value, value, value != 0 && std::abs(value) < kSmallestFloat};
  });
  return found;
}

void require_size_fits_float32(const FiniteRange& range, double scale, std::string_view file) {
  const double largest = std::max(-range.low, range.high);
  const bool too_large = largest > kLargestFloat;
  const bool too_small = range.underflows && largest < kSmallestFloat * kRangeToKeep;
  if (!too_large && !too_small) return;
  throw Fault(
      FaultKind::bad_input, "out_of_range",
      fmt::format("{}: its largest value is {:.3g}, and float32 holds only 1.2e-38 to 3.4e38, so values would "
                  "become {}. Change the units with --scale 1e{:.0f}{}.",
                  file, largest, too_large ? "infinite" : "zero", 0 - std::floor(std::log10(largest / std::abs(scale))),
                  too_large ? ", or give --fill VALUE if that value marks missing data" : ""));
}

void require_variation_fits_float32(const FiniteRange& range, std::string_view file) {
  const double largest = std::max(-range.low, range.high), width = range.high - range.low;
  if (width <= kRoundingNoise * largest || width >= kLeastVariation * largest) return;
  const int digits = static_cast<int>(std::ceil(std::log10(largest / width))) + 1;
  throw Fault(FaultKind::bad_input, "out_of_range",
              fmt::format("{}: its values differ by only {:.3g} in {:.3g}, which float32 would lose. Take the "
                          "background away with --offset {:.{}g}. An offset of 0 accepts the loss.",
                          file, width, largest, -(range.low + width / 2), digits));
}

}  // namespace dlvr
