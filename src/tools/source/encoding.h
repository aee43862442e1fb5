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

// A stored number means `stored * scale + offset`, unless it is a fill value: then no data.
struct Encoding {
  NumberType type;
  std::vector<double> fill_values;
  double scale = 1, offset = 0;

  bool is_scaled() const { return scale != 1 || offset != 0; }
  // Whether float32 holds every value that a stored number could mean.
  bool is_exact_in_float32() const;
};

void decode(const Encoding& encoding, std::span<const std::byte> stored, std::span<float> values);

// A field's finite values, before they are rounded to float32.
struct FiniteRange {
  double low = std::numeric_limits<double>::infinity(), high = -std::numeric_limits<double>::infinity();
  bool underflows = false;  // Some are not zero, but below float32's smallest normal number.

  bool is_empty() const { return low > high; }
  FiniteRange& operator+=(const FiniteRange& other);
};

FiniteRange measure(const Encoding& encoding, std::span<const std::byte> stored);

// Each throws a Fault that names the cause and the cure, if float32 would lose the field. Values that vanish more than
// twelve decades below the largest, such as a Gaussian's tails, are no loss. `scale` is what the user has already
// multiplied by.
void require_size_fits_float32(const FiniteRange& range, double scale, std::string_view file);
void require_variation_fits_float32(const FiniteRange& range, std::string_view file);

}  // namespace dlvr
