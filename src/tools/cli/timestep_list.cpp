#include "tools/cli/timestep_list.h"

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <ranges>

#include "common/base/fault.h"

namespace dlvr {

std::vector<std::string> split(const std::string& text, char mark) {
  std::vector<std::string> parts;
  for (const auto part : std::views::split(text, mark)) parts.emplace_back(part.begin(), part.end());
  return parts;
}

Json number_in(const std::string& text, const char* option) {
  double number = 0;
  if (text.empty()) return nullptr;
  if (!CLI::detail::lexical_cast(text, number) || !std::isfinite(number))
    throw Fault(FaultKind::bad_input, "bad_request", fmt::format("{}: '{}' is no finite number", option, text));
  return number;
}

Json timesteps_in(const std::string& text) {
  if (text == "all") return text;
  Json timesteps = Json::array();
  for (const std::string& part : split(text, ',')) {
    const size_t dash = part.find('-');
    const Json first = number_in(part.substr(0, dash), "--timesteps"),
               last = number_in(part.substr(dash + 1), "--timesteps");
    const int64_t from = JsonField(first, "--timesteps").integer(0, kMaxTimesteps);
    for (int64_t n = from; n <= JsonField(last, "--timesteps").integer(from, kMaxTimesteps); ++n)
      timesteps.push_back(n);
  }
  return timesteps;
}

}  // namespace dlvr
