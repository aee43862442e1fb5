#include "common/protocol/json.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr size_t kMaxDepth = 16;
constexpr size_t kMaxQuotedChars = 200;

[[noreturn]] void refuse_input(const std::string& message) {
  throw Fault(FaultKind::bad_input, "bad_request", message);
}

// Finds what the JSON library would let through: repeated keys, and nesting deep enough to overflow the stack.
class StrictnessCheck final : public Json::json_sax_t {
 public:
  explicit StrictnessCheck(std::string_view what) : what_(what) {}

  bool start_object(size_t) override { return enter(); }
  bool start_array(size_t) override { return enter(); }
  bool end_object() override { return leave(); }
  bool end_array() override { return leave(); }
  bool key(string_t& key) override {
    if (!keys_.back().insert(key).second) {
      refuse_input(fmt::format("{} has the key \"{}\" twice", what_, key.substr(0, kMaxQuotedChars)));
    }
    return true;
  }
  bool parse_error(size_t, const std::string&, const Json::exception& error) override {
    const std::string_view text = error.what();
    refuse_input(fmt::format("{} is not valid JSON: {}", what_, text.substr(text.find("] ") + 2, kMaxQuotedChars)));
  }
  bool null() override { return true; }
  bool boolean(bool) override { return true; }
  bool number_integer(number_integer_t) override { return true; }
  bool number_unsigned(number_unsigned_t) override { return true; }
  bool number_float(number_float_t, const string_t&) override { return true; }
  bool string(string_t&) override { return true; }
  bool binary(binary_t&) override { return true; }

 private:
  bool enter() {
    if (keys_.size() == kMaxDepth) refuse_input(fmt::format("{} is nested too deeply", what_));
    keys_.emplace_back();
    return true;
  }
  bool leave() {
    keys_.pop_back();
    return true;
  }

  std::string_view what_;
  std::vector<std::set<std::string>> keys_;  // Of each open object or array.
};

}  // namespace

Json parse_json(std::string_view text, std::string_view what) {
  if (text.find('\0') != std::string_view::npos) {
    refuse_input(fmt::format("{} holds NUL bytes, as UTF-16 does: save it as UTF-8", what));
  }
  StrictnessCheck check(what);
  Json::sax_parse(text, &check);
  return Json::parse(text);
}

std::string dump(const Json& json, int indent) { return json.dump(indent, ' ', false, Json::error_handler_t::replace); }

void JsonField::allow_only(std::initializer_list<std::string_view> keys) const {
  if (!json_->is_object()) refuse("must be an object");
  for (const auto& entry : json_->items()) {
    if (std::ranges::find(keys, entry.key()) != keys.end()) continue;
    refuse_input(fmt::format("{} is not a known key (known: {})", path_to(entry.key().substr(0, kMaxQuotedChars)),
                             fmt::join(keys, ", ")));
  }
}

std::optional<JsonField> JsonField::find(std::string_view key) const {
  if (!json_->is_object()) refuse("must be an object");
  const auto found = json_->find(key);
  if (found == json_->end() || found->is_null()) return std::nullopt;
  return JsonField(*found, path_to(key));
}

JsonField JsonField::operator[](std::string_view key) const {
  if (auto field = find(key)) return *field;
  refuse_input(path_to(key) + " is required");
}

std::vector<JsonField> JsonField::items(size_t fewest, size_t most) const {
  if (!json_->is_array() || json_->size() < fewest || json_->size() > most) {
    if (most == SIZE_MAX) refuse("must be a list");
    refuse(fewest == most ? fmt::format("must be a list of {}", most)
                          : fmt::format("must be a list of {} to {}", fewest, most));
  }
  std::vector<JsonField> items;
  items.reserve(json_->size());
  for (const Json& item : *json_) items.emplace_back(item, fmt::format("{}[{}]", path_, items.size()));
  return items;
}

bool JsonField::boolean() const {
  if (!json_->is_boolean()) refuse("must be true or false");
  return json_->get<bool>();
}

double JsonField::number() const {
  if (!json_->is_number()) refuse("must be a number");
  return json_->get<double>();
}

double JsonField::positive() const {
  if (!(number() > 0)) refuse("must be positive");
  return number();
}

int64_t JsonField::integer(int64_t lowest, int64_t highest) const {
  const long double value = json_->is_number() ? json_->get<long double>() : NAN;
  if (!(value >= lowest && value <= highest && value == std::floor(value))) {
    refuse(fmt::format("must be a whole number from {} to {}", lowest, highest));
  }
  return static_cast<int64_t>(value);
}

const std::string& JsonField::text() const {
  if (!json_->is_string()) refuse("must be a string");
  return json_->get_ref<const std::string&>();
}

size_t JsonField::one_of(std::initializer_list<std::string_view> choices) const {
  const auto* found = std::ranges::find(choices, text());
  if (found == choices.end()) refuse(fmt::format("must be one of: {}", fmt::join(choices, ", ")));
  return found - choices.begin();
}

Vec3 JsonField::vec3() const {
  const auto parts = items(3, 3);
  return {{parts[0].number(), parts[1].number(), parts[2].number()}};
}

void JsonField::refuse(std::string_view rule) const {
  refuse_input(fmt::format("{} {}", path_.empty() ? "the JSON" : path_, rule));
}

std::string JsonField::path_to(std::string_view key) const {
  return fmt::format("{}{}{}", path_, path_.empty() ? "" : ".", key);
}

}  // namespace dlvr
