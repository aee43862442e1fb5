#include "tools/cli/whole_numbers.h"

#include <fmt/core.h>

#include <regex>

namespace dlvr {
namespace {

// A word that is no whole number is a mistake only if `must_be_whole`.
CLI::Validator decimal(bool must_be_whole, bool may_be_negative) {
  const auto drop_zeros = [=](std::string& word) -> std::string {
    static const std::regex whole(R"(\s*([-+]?)0*(\d{1,20})\s*)");
    std::smatch parts;
    if (word.size() > 100 || !std::regex_match(word, parts, whole)) {
      const bool is_hexadecimal = word.find_first_of("xX") != std::string::npos;
      return must_be_whole || is_hexadecimal ? "'" + word + "' is not a whole number in decimal" : "";
    }
    if (parts[1] == "-" && !may_be_negative) return "it cannot be negative";
    word = parts.str(1) + parts.str(2);
    return "";
  };
  return {drop_zeros, ""};
}

// CLI11 rounds twice, by way of long double, which leaves one number in thousands a bit off.
std::string rounded_once(const std::string& word) {
  char* end = nullptr;
  const double number = std::strtod(word.c_str(), &end);
  const bool is_misread = *end == '\0' && number != static_cast<double>(std::strtold(word.c_str(), nullptr));
  return is_misread ? fmt::format("{:.25g}", number) : word;
}

std::string unless_blank(const std::string& word) {
  return word.find_first_not_of(" \t\n") == std::string::npos ? "an empty word is not a number" : "";
}

}  // namespace

void read_whole_numbers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;  // A flag.
    const std::string described = option->get_type_name(), type = described.substr(0, described.find(':'));
    const bool is_whole = type == "INT" || type == "UINT";
    if (is_whole || type.ends_with("X,Y,Z")) option->transform(decimal(is_whole, type != "UINT"));
    if (type == "FLOAT" || type.find(',') != std::string::npos) option->transform(rounded_once)->check(unless_blank);
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) read_whole_numbers_as_decimal(*subcommand);
}

}  // namespace dlvr
