#include "tools/source/npy.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>

namespace dlvr {
namespace {

constexpr uint32_t kLongestHeader = 1 << 16;

// Leaves `file` at the first value.
std::string read_header(const std::filesystem::path& path, std::ifstream& file) {
  std::string start(kNpyMagic.size() + 2, '\0');
  file.read(start.data(), std::ssize(start));
  if (!start.starts_with(kNpyMagic)) throw bad_file(path, "it is not a NumPy .npy file");
  const int version = start[kNpyMagic.size()];
  if (version < 1 || version > 3) throw bad_file(path, fmt::format(".npy version {} is unknown", version));
  uint32_t length = 0;
  file.read(reinterpret_cast<char*>(&length), version == 1 ? 2 : 4);
  std::string header(std::min(length, kLongestHeader), '\0');
  if (length > kLongestHeader || !file.read(header.data(), length)) throw bad_file(path, "its header is damaged");
  return header;
}

// The header is a Python dictionary. Returns what follows the key and its colon.
std::string_view after_key(const std::filesystem::path& path, std::string_view header, std::string_view key) {
  const size_t value = header.find_first_not_of(": ", header.find(':', header.find(key)));
  if (value == std::string_view::npos) throw bad_file(path, fmt::format("its header has no '{}'", key));
  return header.substr(value);
}

NumberType parse_descr(const std::filesystem::path& path, std::string_view value) {
  const bool is_record = value.starts_with('[');
  const std::string_view descr = is_record ? "records" : value.substr(1, value.find(value[0], 1) - 1);
  if (const auto type = parse_number_type(descr)) return *type;
  throw bad_file(path, fmt::format("it holds '{}', not float16, float32, float64 or integers. Save one real field, for "
                                   "example with array.astype('float32').",
                                   descr));
}

std::vector<uint64_t> parse_shape(std::string_view value) {
  std::string tuple(value.substr(0, value.find(')')));
  std::ranges::replace_if(tuple, [](char letter) { return letter == '(' || letter == ',' || letter == 'L'; }, ' ');
  std::istringstream numbers(tuple);
  return {std::istream_iterator<uint64_t>(numbers), {}};
}

// nx, ny and nz of an array whose sizes are given slowest axis first. Further axes of length 1 are dropped.
Index3 volume_shape(const std::filesystem::path& path, std::vector<uint64_t> sizes) {
  const std::string shown = fmt::format("({})", fmt::join(sizes, ", "));
  while (sizes.size() > 3 && std::ranges::count(sizes, 1U) > 0) sizes.erase(std::ranges::find(sizes, 1U));
  if (sizes.size() != 3 || std::ranges::min(sizes) == 0 || std::ranges::max(sizes) > INT32_MAX) {
    throw bad_file(
        path, fmt::format("an array of shape {} is no volume, which has the shape (nz, ny, nx). Cut or reshape it{}.",
                          shown, sizes.size() == 4 ? ", or if its first axis is time, give --first-axis-is-time" : ""));
  }
  return {static_cast<int32_t>(sizes[2]), static_cast<int32_t>(sizes[1]), static_cast<int32_t>(sizes[0])};
}

}  // namespace

std::unique_ptr<StoredArray> open_npy(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw bad_file(path, std::strerror(errno));
  const std::string header = read_header(path, file);
  const bool fortran = after_key(path, header, "fortran_order").starts_with("True");
  const ArrayLayout layout{.shape = volume_shape(path, parse_shape(after_key(path, header, "shape"))),
                           .fastest = fortran ? FastestAxis::z : FastestAxis::x,
                           .encoding = {.type = parse_descr(path, after_key(path, header, "descr"))}};
  return std::make_unique<StoredArray>(path, layout, file.tellg());
}

std::string npy_header(std::string_view type, const std::vector<int32_t>& shape) {
  constexpr size_t kHeaderBytes = 128, kPreambleBytes = 10;
  const std::string fields = fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({}{})}}", type,
                                         fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
  return std::string(kNpyMagic) + '\1' + '\0' + static_cast<char>(kHeaderBytes - kPreambleBytes) + '\0' +
         fmt::format("{:<{}}\n", fields, kHeaderBytes - kPreambleBytes - 1);
}

}  // namespace dlvr
