#include "common/protocol/units.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <fmt/format.h>

#include <map>
#include <regex>

namespace dlvr {
namespace {

// Other units stay as they are.
std::string symbol_of(const std::string& unit) {
  using Symbols = std::map<std::string, std::string>;
  static const Symbols prefixes{{"", ""},       {"femto", "f"}, {"pico", "p"},  {"nano", "n"},
                                {"micro", "u"}, {"milli", "m"}, {"centi", "c"}, {"deci", "d"},
                                {"kilo", "k"},  {"mega", "M"},  {"giga", "G"}};
  static const Symbols units{{"meter", "m"},    {"metre", "m"},   {"micron", "um"},  {"parsec", "pc"}, {"au", "au"},
                             {"angstrom", "Å"}, {"rsun", "Rsun"}, {"r_sun", "Rsun"}, {"second", "s"},  {"sec", "s"},
                             {"minute", "min"}, {"hour", "h"},    {"hr", "h"},       {"day", "d"},     {"year", "yr"}};
  for (const std::string_view micro : {"\u00b5", "\u03bc"}) {
    if (unit.starts_with(micro)) return "u" + unit.substr(micro.size());
  }
  std::string name = boost::to_lower_copy(unit);
  if (name.ends_with('s')) name.pop_back();
  for (const auto& [prefix, letter] : prefixes) {
    const auto found = name.starts_with(prefix) ? units.find(name.substr(prefix.size())) : units.end();
    if (found != units.end()) return letter + found->second;
  }
  return unit;
}

// One spelling for "hours since 2020-01-01" and "hour since 2020-1-1T00:00:00Z".
std::string respelled(const std::string& unit) {
  static const std::regex since(
      R"(([a-z]*(?:second|minute|hour|day))s? since (\d{1,4})-(\d\d?)-(\d\d?))"
      R"((?:[ T](\d\d?)(?::(\d\d?)(?::(\d\d?)(?:\.0*)?)?)?)? ?(?:Z|UTC|\+00:?00)?( \(\w+\))?)",
      std::regex::icase);
  std::smatch parts;
  if (!std::regex_match(unit, parts, since)) return symbol_of(unit);
  const auto number = [&](int part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  return fmt::format("{}s since {}-{}-{} {}:{}:{}{}", boost::to_lower_copy(parts.str(1)), number(2), number(3),
                     number(4), number(5), number(6), number(7), parts.str(8));
}

}  // namespace

bool is_same_unit(const std::string& one, const std::string& other) {
  return one == other || respelled(one) == respelled(other);
}

}  // namespace dlvr
