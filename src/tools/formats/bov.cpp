#include "tools/formats/bov.h"

#include <boost/algorithm/string.hpp>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <fstream>
#include <map>
#include <set>

#include "tools/source/raw.h"

namespace dlvr {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Any other key might change what the bytes mean, or be one of these mistyped.
const std::set<std::string> kKeys{"BRICK_ORIGIN",
                                  "BRICK_SIZE",
                                  "BYTE_OFFSET",
                                  "CENTERING",
                                  "CYCLE",
                                  "DATA_BRICKLETS",
                                  "DATA_COMPONENTS",
                                  "DATA_ENDIAN",
                                  "DATA_FILE",
                                  "DATA_FORMAT",
                                  "DATA_SIZE",
                                  "DIVIDE_BRICK",
                                  "TIME",
                                  "VARIABLE",
                                  "BRICK_X_AXIS",
                                  "BRICK_Y_AXIS",
                                  "BRICK_Z_AXIS",
                                  "VARIABLE_PALETTE_MIN",
                                  "VARIABLE_PALETTE_MAX"};

// Lines of "KEY: value". A '#' at the start of a word begins a comment.
class Header {
 public:
  explicit Header(const std::filesystem::path& path) : path_(path) {
    std::ifstream file(path);
    std::string line;
    for (int number = 1; std::getline(file, line); ++number) {
      if (number == 1 && line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
      if (line.find('\0') != std::string::npos) throw bad_file(path, "it is not plain text. Save it as UTF-8.");
      std::vector<std::string> parts;
      for (const std::string& part : boost::split(parts, line, boost::is_any_of("\r"))) add(part, number);
    }
  }

  bool has(const std::string& key) const { return values_.contains(key); }

  const std::string& text(const std::string& key) const {
    if (!has(key)) throw bad_file(path_, fmt::format("it has no {} line", key));
    return values_.at(key);
  }

  template <typename Meaning>
  Meaning choice(const std::string& key, const std::map<std::string, Meaning>& meanings) const {
    const auto found = meanings.find(boost::to_upper_copy(text(key)));
    if (found != meanings.end()) return found->second;
    std::vector<std::string> names;
    names.reserve(meanings.size());
    for (const auto& [name, meaning] : meanings) names.push_back(name);
    refuse(key, fmt::format("one of {}", fmt::join(names, ", ")));
  }

  template <typename Number, size_t kCount>
  std::array<Number, kCount> numbers(const std::string& key) const {
    const std::string rule = fmt::format("{} {}{}", kCount, std::is_integral_v<Number> ? "whole number" : "number",
                                         kCount > 1 ? "s, with spaces between them" : "");
    std::vector<std::string> words;
    boost::split(words, text(key), boost::is_space(), boost::token_compress_on);
    if (words.size() != kCount) refuse(key, rule);
    std::array<Number, kCount> numbers{};
    for (size_t n = 0; n < kCount; ++n) {
      std::string& word = words[n];
      if (word.starts_with('+')) word.erase(0, 1);
      std::ranges::replace_if(word, boost::is_any_of("dD"), 'e');  // Fortran's exponents.
      const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), numbers[n]);
      if (error != std::errc() || end != word.data() + word.size() || !std::isfinite(numbers[n])) refuse(key, rule);
    }
    return numbers;
  }

  [[noreturn]] void refuse(const std::string& key, const std::string& rule) const {
    throw bad_file(path_, fmt::format("{} is '{}', but must be {}", key, text(key), rule));
  }

 private:
  void add(std::string line, int number) {
    line.resize(std::min({line.size(), line.find(" #"), line.find("\t#")}));
    boost::trim(line);
    if (line.empty() || line.starts_with('#')) return;
    const size_t colon = line.find(':');
    const std::string key =
        boost::replace_all_copy(boost::to_upper_copy(boost::trim_copy(line.substr(0, colon))), " ", "_");
    if (colon == std::string::npos || !kKeys.contains(key)) {
      throw bad_file(path_, fmt::format("line {}, '{:.60}', is not 'KEY: value' with one of the keys {}", number, line,
                                        fmt::join(kKeys, ", ")));
    }
    const std::string value = boost::trim_copy_if(line.substr(colon + 1), boost::is_space() || boost::is_any_of("\""));
    if (values_.try_emplace(key, value).first->second != value) {
      throw bad_file(path_, fmt::format("line {} gives {} a second value", number, key));
    }
  }

  std::filesystem::path path_;
  std::map<std::string, std::string> values_;
};

ArrayLayout layout_of(const Header& header) {
  const std::map<std::string, std::string_view> types{{"BYTE", "u1"}, {"CHAR", "u1"},  {"SHORT", "i2"},
                                                      {"INT", "i4"},  {"FLOAT", "f4"}, {"FLOATS", "f4"},
                                                      {"REAL", "f4"}, {"DOUBLE", "f8"}};
  NumberType type = *parse_number_type(header.choice("DATA_FORMAT", types));
  if (header.has("DATA_ENDIAN")) {
    type.order =
        header.choice<std::endian>("DATA_ENDIAN", {{"LITTLE", std::endian::little}, {"BIG", std::endian::big}});
  }
  if (type.bytes == 1 && (header.has("VARIABLE_PALETTE_MIN") || header.has("VARIABLE_PALETTE_MAX"))) {
    header.refuse("DATA_FORMAT",
                  "without VARIABLE PALETTE lines, which may or may not scale bytes. Remove them, and if they do, give "
                  "--scale (MAX - MIN) / 255 and --offset MIN.");
  }
  if (header.has("DATA_COMPONENTS") && header.text("DATA_COMPONENTS") != "1") {
    header.refuse("DATA_COMPONENTS", "1, as a dataset is one scalar field");
  }
  const Index3 shape = header.numbers<int32_t, 3>("DATA_SIZE");
  const bool divided =
      header.has("DIVIDE_BRICK") && header.choice<bool>("DIVIDE_BRICK", {{"TRUE", true}, {"FALSE", false}});
  if (!divided && header.has("DATA_BRICKLETS") && header.numbers<int32_t, 3>("DATA_BRICKLETS") != shape) {
    header.refuse("DATA_BRICKLETS", "the same as DATA_SIZE, as bricks spread over several files are not supported");
  }
  return {.shape = shape, .encoding = {.type = type}};
}

// Nodal values, which are VisIt's default, lie on the brick's faces. Their voxels reach half a step beyond.
void place(const Header& header, VolumeFile& file) {
  for (int axis = 0; axis < 3; ++axis) {
    const std::string key = fmt::format("BRICK_{}_AXIS", "XYZ"[axis]);
    std::array<double, 3> along{};
    along[axis] = 1;
    if (!header.has(key) || header.numbers<double, 3>(key) == along) continue;
    header.refuse(key, fmt::format("{}. To load the brick unturned, remove that line.", fmt::join(along, " ")));
  }
  if (header.has("BRICK_ORIGIN")) file.origin = Vec3{header.numbers<double, 3>("BRICK_ORIGIN")};
  if (!header.has("BRICK_SIZE")) return;
  const bool nodal = !header.has("CENTERING") || header.choice<bool>("CENTERING", {{"NODAL", true}, {"ZONAL", false}});
  const auto size = header.numbers<double, 3>("BRICK_SIZE");
  if (std::ranges::min(size) <= 0) header.refuse("BRICK_SIZE", "positive");
  Vec3 origin = file.origin.value_or(Vec3{}), spacing{};
  for (int axis = 0; axis < 3; ++axis) {
    spacing[axis] = size[axis] / std::max(1, file.array->shape()[axis] - nodal);
    if (nodal) origin[axis] -= spacing[axis] / 2;
  }
  file.origin = origin;
  file.spacing = spacing;
}

}  // namespace

VolumeFile open_bov(const std::filesystem::path& path) {
  const Header header(path);
  const std::filesystem::path values = path.parent_path() / header.text("DATA_FILE");
  const ArrayLayout layout = layout_of(header);
  if (values.extension() == ".gz") header.refuse("DATA_FILE", "unpacked: gunzip it, and name the result");
  const uint64_t offset = header.has("BYTE_OFFSET") ? header.numbers<uint64_t, 1>("BYTE_OFFSET")[0] : 0;

  // An unformatted Fortran record has its length both before and after it.
  std::error_code missing;
  const auto length = static_cast<double>(std::filesystem::file_size(values, missing));
  const bool is_record = (offset == 4 || offset == 8) && length == layout.bytes() + 2.0 * static_cast<double>(offset);

  VolumeFile file{.array = open_raw(values, layout, offset, is_record ? offset : 0)};
  file.array->watch(FileStamp(values));
  if (header.has("VARIABLE")) file.field = header.text("VARIABLE");
  if (header.has("TIME")) file.time = header.numbers<double, 1>("TIME")[0];
  place(header, file);
  return file;
}

}  // namespace dlvr
