#include "common/node/config.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <cmath>
#include <set>
#include <sstream>

#include "common/base/fault.h"
#include "common/base/text_file.h"
#include "common/net/address.h"
#include "common/protocol/dataset.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// A longer period would overflow the clock, and act as none.
constexpr double kLongestPeriodS = 10 * 365 * 86400;

Fault bad_key(std::string_view key, std::string_view problem) {
  return {FaultKind::bad_input, "bad_config", fmt::format("the config key {} {}", key, problem)};
}

template <class T>
T value_of(std::string_view key, const toml::node& node) {
  if constexpr (std::is_same_v<T, Role>) {
    return parse_role(value_of<std::string>(key, node));
  } else if constexpr (std::is_same_v<T, fs::path>) {
    return value_of<std::string>(key, node);
  } else if constexpr (std::is_same_v<T, std::vector<std::string>>) {
    if (!node.is_array()) throw bad_key(key, "must be a list");
    T items;
    for (const toml::node& item : *node.as_array()) items.push_back(value_of<std::string>(key, item));
    return items;
  } else {
    const std::optional<T> value = node.value<T>();
    if (!value) throw bad_key(key, "has the wrong type");
    if constexpr (std::is_arithmetic_v<T>) {
      if (!std::isfinite(static_cast<double>(*value)) || *value < T()) throw bad_key(key, "must be 0 or more");
    }
    return *value;
  }
}

template <class T>
auto to_toml(const T& value) {
  if constexpr (std::is_same_v<T, Role>) {
    return std::string(to_string(value));
  } else if constexpr (std::is_same_v<T, fs::path>) {
    return value.string();
  } else if constexpr (std::is_same_v<T, std::vector<std::string>>) {
    toml::array items;
    items.insert(items.end(), value.begin(), value.end());
    return items;
  } else {
    return value;
  }
}

template <class T>
void insert(toml::table& root, std::string_view key, const T& value) {
  const size_t dot = key.find('.');
  toml::table& table =
      dot == std::string_view::npos ? root : *root.emplace<toml::table>(key.substr(0, dot)).first->second.as_table();
  table.insert(key.substr(dot + 1), to_toml(value));
}

void assign(NodeConfig& config, const std::string& wanted, const toml::node& value, const fs::path& base) {
  bool known = false;
  for_each_key(config, [&]<class T>(std::string_view key, T& member) {
    if (key != wanted) return;
    known = true;
    member = value_of<T>(key, value);
    if constexpr (std::is_same_v<T, fs::path>) {
      if (!member.empty()) member = (base / member).lexically_normal();
    }
  });
  if (!known) throw bad_key(wanted, "is unknown");
}

void assign_all(NodeConfig& config, const std::string& prefix, const toml::table& table, const fs::path& base) {
  for (const auto& [name, value] : table) {
    const std::string key = prefix + std::string(name.str());
    value.is_table() ? assign_all(config, key + ".", *value.as_table(), base) : assign(config, key, value, base);
  }
}

}  // namespace

void NodeConfig::validate() const {
  if (name.empty()) throw bad_key("name", "is missing");
  if (!is_valid_name(name)) throw bad_key("name", "may have only letters, digits, '.', '_' and '-'");
  if (data_dir.empty()) throw bad_key("data_dir", "is missing");
  if (keys_dir.empty()) throw bad_key("keys_dir", "is missing");
  if (listen.empty() && (role != Role::holder || holder.gateways.empty())) throw bad_key("listen", "is missing");
  if (!status_listen.empty() && !HostPort::parse(status_listen).is_loopback()) {
    throw bad_key("status_listen", "must be on loopback, since that port has neither TLS nor authentication");
  }
  if (!std::set<std::string>{"debug", "timing", "info", "warn", "error"}.contains(log_level)) {
    throw bad_key("log_level", "must be debug, timing, info, warn or error");
  }
}

NodeConfig NodeConfig::load_partial(const fs::path& file) {
  NodeConfig config;
  try {
    assign_all(config, "", toml::parse(read_text(file)), fs::absolute(file).parent_path());
  } catch (const toml::parse_error& error) {
    throw Fault(FaultKind::bad_input, "bad_config",
                fmt::format("{}, line {}: {}", file.string(), error.source().begin.line, error.description()));
  }
  return config;
}

NodeConfig NodeConfig::load(const fs::path& file) {
  NodeConfig config = load_partial(file);
  if (config.advertise.empty() || config.listen.empty()) config.advertise = config.listen;
  for_each_key(config, []<class T>(std::string_view key, T& member) {
    if constexpr (std::is_same_v<T, double>) {
      if (key.starts_with("policy.") && key.ends_with("_s")) member = std::min(member, kLongestPeriodS);
    }
  });
  config.validate();
  return config;
}

NodeConfig NodeConfig::load(const fs::path& file, Role role) {
  NodeConfig config = load(file);
  if (config.role != role) throw bad_key("role", fmt::format("must be {} for this command", to_string(role)));
  return config;
}

void NodeConfig::save(const fs::path& file) const {
  const NodeConfig defaults;
  std::vector<const void*> default_members;
  for_each_key(defaults, [&](std::string_view /*key*/, const auto& member) { default_members.push_back(&member); });

  toml::table root;
  size_t index = 0;
  for_each_key(*this, [&]<class T>(std::string_view key, const T& member) {
    if (member != *static_cast<const T*>(default_members[index++])) insert(root, key, member);
  });
  write_private_text(file, (std::ostringstream() << root << '\n').str());
}

std::string NodeConfig::defaults_as_toml() {
  const NodeConfig defaults;
  toml::table root;
  for_each_key(defaults, [&](std::string_view key, const auto& member) { insert(root, key, member); });
  return (std::ostringstream() << root).str();
}

void NodeConfig::set(const std::string& assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string::npos) throw bad_key(assignment, "needs a value: KEY=VALUE");
  const std::string name = assignment.substr(0, equals);
  const std::string text = assignment.substr(equals + 1);
  std::string key = name;
  bool is_text = true;
  for_each_key(*this, [&]<class T>(std::string_view candidate, const T& /*member*/) {
    if (candidate != name && candidate != "policy." + name) return;
    key = candidate;
    is_text = !std::is_arithmetic_v<T> && !std::is_same_v<T, std::vector<std::string>>;
  });
  try {
    const toml::table parsed = is_text ? toml::table{{"value", text}} : toml::parse("value = " + text);
    assign(*this, key, parsed.at("value"), fs::current_path());
  } catch (const toml::parse_error& error) {
    throw bad_key(key, fmt::format("has a bad value: {}", error.description()));
  }
}

}  // namespace dlvr
