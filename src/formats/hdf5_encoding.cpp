#include "formats/hdf5_encoding.h"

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

// NetCDF's classic model has only signed integers, and marks those that are meant as unsigned.
void make_unsigned(Encoding& encoding) {
  encoding.type.kind = Kind::unsigned_integer;
  const auto wrap = [&](double& marker) { marker += marker < 0 ? std::ldexp(1, 8 * encoding.type.bytes) : 0; };
  std::ranges::for_each(encoding.fill_values, wrap);
  wrap(encoding.valid_min);
  wrap(encoding.valid_max);
}

}  // namespace

hid_t reading_type(hid_t array) {
  const Handle type(H5Dget_type(array));
  if (H5Tget_class(type) != H5T_FLOAT && H5Tget_class(type) != H5T_INTEGER) {
    throw Error("the array holds neither floats nor integers. A dataset is one real field.");
  }
  const std::array standard{H5T_IEEE_F32LE, H5T_IEEE_F32BE, H5T_IEEE_F64LE, H5T_IEEE_F64BE, H5T_STD_I8LE,
                            H5T_STD_U8LE,   H5T_STD_I16LE,  H5T_STD_I16BE,  H5T_STD_U16LE,  H5T_STD_U16BE,
                            H5T_STD_I32LE,  H5T_STD_I32BE,  H5T_STD_U32LE,  H5T_STD_U32BE,  H5T_STD_I8BE,
                            H5T_STD_U8BE,   H5T_STD_I64LE,  H5T_STD_I64BE,  H5T_STD_U64LE,  H5T_STD_U64BE};
  const auto* const same = std::ranges::find_if(standard, [&](hid_t known) { return H5Tequal(type, known) > 0; });
  return same == standard.end() ? H5T_NATIVE_DOUBLE : *same;
}

Encoding encoding_of(hid_t array) {
  Encoding encoding{.type = number_type(reading_type(array)), .fill_values = numbers_attribute(array, "_FillValue")};
  if (has_netcdf_default_fill(array, encoding.type)) encoding.fill_values.push_back(netcdf_default_fill(encoding.type));
  for (const double missing : numbers_attribute(array, "missing_value")) encoding.fill_values.push_back(missing);

  const auto read_into = [&](const char* name, double& number) {
    const std::vector<double> numbers = numbers_attribute(array, name);
    if (numbers.size() > 1) throw Error(std::string("its attribute ") + name + " is not one number");
    if (!numbers.empty()) number = numbers[0];
  };
  read_into("scale_factor", encoding.scale);
  read_into("add_offset", encoding.offset);
  read_into("valid_min", encoding.valid_min);
  read_into("valid_max", encoding.valid_max);
  if (const auto range = numbers_attribute(array, "valid_range"); range.size() == 2) {
    encoding.valid_min = range[0];
    encoding.valid_max = range[1];
  }
  const std::string is_unsigned = text_attribute(array, "_Unsigned");
  if (encoding.type.kind == Kind::signed_integer && (is_unsigned == "true" || is_unsigned == "True")) {
    make_unsigned(encoding);
  }
  return encoding;
}

}  // namespace dlvr::h5
