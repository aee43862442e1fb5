#include "tools/formats/hdf5_encoding.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/lexical_cast.hpp>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace dlvr::h5 {
namespace {

using Kind = NumberType::Kind;

// The NC_FILL_* values of netcdf.h, but for bytes, where any value may be data.
double netcdf_default_fill(const NumberType& type) {
  if (type.kind == Kind::floating) return 9.9692099683868690e+36;
  if (type.bytes == 1) return NAN;
  const double values = std::ldexp(1, 8 * type.bytes);
  return type.kind == Kind::signed_integer ? 1 - values / 2 : values - 1;
}

NumberType number_type(hid_t type) {
  const Kind integer = H5Tget_sign(type) == H5T_SGN_NONE ? Kind::unsigned_integer : Kind::signed_integer;
  return {.kind = H5Tget_class(type) == H5T_FLOAT ? Kind::floating : integer,
          .bytes = static_cast<int>(H5Tget_size(type)),
          .order = H5Tget_order(type) == H5T_ORDER_BE ? std::endian::big : std::endian::little};
}

// HDF5's own fill value is only what unwritten chunks read as, often a true zero, unless it is NetCDF's default.
bool has_netcdf_default_fill(hid_t array, const NumberType& type) {
  const Handle properties(H5Dget_create_plist(array));
  H5D_fill_value_t state{};
  check(H5Pfill_value_defined(properties, &state));
  if (state != H5D_FILL_VALUE_USER_DEFINED) return false;
  double fill = 0;
  check(H5Pget_fill_value(properties, H5T_NATIVE_DOUBLE, &fill));
  return fill == netcdf_default_fill(type);
}

// The numbers of an attribute that has `count` of them or is absent.
std::vector<double> counted_attribute(hid_t array, const char* name, size_t count) {
  std::vector<double> numbers = numbers_attribute(array, name);
  if (numbers.empty() || numbers.size() == count) return numbers;
  throw Error(std::string("its attribute ") + name + (count == 1 ? " is not a number" : " is not two numbers") +
              ". Correct it.");
}

}  // namespace

hid_t reading_type(hid_t array) {
  const Handle type(H5Dget_type(array));
  if (H5Tget_class(type) != H5T_FLOAT && H5Tget_class(type) != H5T_INTEGER) {
    throw Error(
        "the array holds neither floats nor integers. A dataset is one real field. For booleans, use `python3 -m dlvr "
        "ingest`.");
  }
  const std::array standard{H5T_IEEE_F32LE, H5T_IEEE_F32BE, H5T_IEEE_F64LE, H5T_IEEE_F64BE, H5T_STD_I8LE,
                            H5T_STD_U8LE,   H5T_STD_I16LE,  H5T_STD_I16BE,  H5T_STD_U16LE,  H5T_STD_U16BE,
                            H5T_STD_I32LE,  H5T_STD_I32BE,  H5T_STD_U32LE,  H5T_STD_U32BE,  H5T_STD_I8BE,
                            H5T_STD_U8BE,   H5T_STD_I64LE,  H5T_STD_I64BE,  H5T_STD_U64LE,  H5T_STD_U64BE};
  const auto* const same = std::ranges::find_if(standard, [&](hid_t known) { return H5Tequal(type, known) > 0; });
  return same == standard.end() ? H5T_NATIVE_DOUBLE : *same;
}

Encoding encoding_of(hid_t array) {
  Encoding encoding{.type = number_type(reading_type(array))};
  for (const char* name : {"_FillValue", "missing_value"}) {
    for (const double mark : numbers_attribute(array, name)) {
      encoding.fill_values.push_back(mark);
      // A float32 attribute may have been meant as it is typed: 1e20f is not the 1e20 in a float64 array.
      const NumberType type = number_type(attribute_type(array, name));
      if (type.kind != Kind::floating || type.bytes != sizeof(float)) continue;
      encoding.fill_values.push_back(boost::lexical_cast<double>(fmt::format("{}", static_cast<float>(mark))));
    }
  }

  for (const double scale : counted_attribute(array, "scale_factor", 1)) encoding.scale = scale;
  for (const double offset : counted_attribute(array, "add_offset", 1)) encoding.offset = offset;

  // NetCDF's classic model has only signed integers, and marks those that are meant as unsigned.
  const bool is_unsigned =
      encoding.type.kind == Kind::signed_integer && boost::iequals(text_attribute(array, "_Unsigned"), "true");
  if (is_unsigned) {
    encoding.type.kind = Kind::unsigned_integer;  // NetCDF's default fill is then in the middle of the range: data.
  } else if (has_netcdf_default_fill(array, encoding.type)) {
    encoding.fill_values.push_back(netcdf_default_fill(encoding.type));
  }
  const auto as_stored = [&](double marker) {
    return is_unsigned && marker < 0 ? marker + std::ldexp(1, 8 * encoding.type.bytes) : marker;
  };
  std::ranges::transform(encoding.fill_values, encoding.fill_values.begin(), as_stored);

  // A limit in floating point on packed integers is in the unpacked units, as NetCDF's guide has it.
  const auto set_limit = [&](const char* name, double limit, bool is_min) {
    const bool is_unpacked = H5Tget_class(attribute_type(array, name)) == H5T_FLOAT &&
                             encoding.type.kind != Kind::floating && encoding.is_scaled();
    const bool is_stored_min = is_min != (is_unpacked && encoding.scale < 0);
    (is_stored_min ? encoding.valid_min : encoding.valid_max) =
        is_unpacked ? std::rint((limit - encoding.offset) / encoding.scale) : as_stored(limit);
  };
  if (const auto range = counted_attribute(array, "valid_range", 2); !range.empty()) {
    set_limit("valid_range", range[0], true);
    set_limit("valid_range", range[1], false);
  } else {
    for (const double limit : counted_attribute(array, "valid_min", 1)) set_limit("valid_min", limit, true);
    for (const double limit : counted_attribute(array, "valid_max", 1)) set_limit("valid_max", limit, false);
  }
  return encoding;
}

}  // namespace dlvr::h5
