// Strict reading of JSON that a person wrote. Every error is a bad_input Fault that names the field.
#pragma once

#include <nlohmann/json.hpp>

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/view/vec.h"

namespace dlvr {

using Json = nlohmann::json;

// Accepts a UTF-8 byte order mark. Refuses repeated keys and deep nesting. `what` names the text in errors.
Json parse_json(std::string_view text, std::string_view what);

// Never throws: bytes that are not UTF-8 are replaced.
std::string dump(const Json& json, int indent = -1);

// A value, with the path that leads to it. It borrows the value.
class JsonField {
 public:
  explicit JsonField(const Json& json, std::string path = "") : json_(&json), path_(std::move(path)) {}

  // Requires an object with no other keys than these.
  void allow_only(std::initializer_list<std::string_view> keys) const;
  std::optional<JsonField> find(std::string_view key) const;  // Null counts as absent.
  JsonField operator[](std::string_view key) const;

  std::vector<JsonField> items(size_t fewest = 0, size_t most = SIZE_MAX) const;
  bool boolean() const;
  double number() const;
  double positive() const;
  int64_t integer(int64_t lowest, int64_t highest) const;  // 2000.0 counts as one.
  const std::string& text() const;
  size_t one_of(std::initializer_list<std::string_view> choices) const;  // The index of the choice.
  Vec3 vec3() const;

  const Json& json() const { return *json_; }
  [[noreturn]] void refuse(std::string_view rule) const;

 private:
  std::string path_to(std::string_view key) const;

  const Json* json_;
  std::string path_;
};

inline Json to_json(const Vec3& v) { return Json::array({v[0], v[1], v[2]}); }

}  // namespace dlvr
