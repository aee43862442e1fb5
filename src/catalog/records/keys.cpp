#include "catalog/records/keys.h"

#include <fmt/format.h>

#include <charconv>
#include <sstream>

namespace dlvr::keys {

std::string of(const std::string& table, DatasetId dataset) { return fmt::format("{}{:016x}/", table, dataset); }

std::string of(const std::string& table, const TimestepKey& timestep) {
  return fmt::format("{}{:06}/", of(table, timestep.dataset), timestep.timestep);
}

std::string of(const std::string& table, const Page& page) {
  return fmt::format("{}{:04}", of(table, page.of), page.number);
}

std::optional<DatasetId> parse_dataset(const std::string& table, const std::string& key) {
  DatasetId dataset = 0;
  if (!key.starts_with(table) || !(std::istringstream(key.substr(table.size())) >> std::hex >> dataset)) return {};
  return dataset;
}

std::optional<TimestepKey> parse_timestep(const std::string& table, const std::string& key) {
  const std::optional<Page> page = key.ends_with('/') ? parse_page(table, key + '0') : std::nullopt;
  return page ? std::optional(page->of) : std::nullopt;
}

std::optional<Page> parse_page(const std::string& table, const std::string& key) {
  if (!key.starts_with(table)) return std::nullopt;
  std::string_view rest = std::string_view(key).substr(table.size());
  const auto take = [&rest](auto& number, int base) {
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), number, base);
    rest.remove_prefix(std::min<size_t>(end - rest.begin() + 1, rest.size()));
    return error == std::errc();
  };
  Page page;
  const bool is_whole = take(page.of.dataset, 16) && take(page.of.timestep, 10) && take(page.number, 10);
  return is_whole ? std::optional(page) : std::nullopt;
}

}  // namespace dlvr::keys
