// How a file spells its numbers, and their conversion to float32.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace dlvr {

struct NumberType {
  enum class Kind { floating, signed_integer, unsigned_integer };
  Kind kind = Kind::floating;
  int bytes = 4;
  std::endian order = std::endian::little;
};

// Reads NumPy's spellings: ">f8", "u1", "float32", "int16". Nothing if it is none of the types that can be decoded.
std::optional<NumberType> parse_number_type(std::string_view text);

// A stored number means `stored * scale + offset`, unless it is a fill value or outside the valid range: then no data.
struct Encoding {
  NumberType type;
  std::vector<double> fill_values;
  double valid_min = -std::numeric_limits<double>::infinity(), valid_max = std::numeric_limits<double>::infinity();
  double scale = 1, offset = 0;

  // Whether some stored number could mean a value that float32 cannot hold.
  bool may_leave_float32() const;
};

void decode(const Encoding& encoding, std::span<const std::byte> stored, std::span<float> values);

// The sizes of a field's finite values, before they are rounded to float32.
struct Magnitudes {
  double largest = 0;
  int64_t too_small = 0;  // How many are not zero, but below float32's smallest normal number.

  Magnitudes& operator+=(const Magnitudes& other);
};

Magnitudes measure(const Encoding& encoding, std::span<const std::byte> stored);

// Throws a Fault that names the cause and the cure, if float32 would lose the field. Values that vanish more than
// twelve decades below the largest, such as a Gaussian's tails, are no loss.
void require_fits_float32(const Magnitudes& magnitudes, std::string_view file);

}  // namespace dlvr
