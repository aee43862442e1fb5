#include "catalog/records/keys.h"

#include <fmt/format.h>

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

std::optional<Page> parse_page(const std::string& table, const std::string& key) {
  if (!key.starts_with(table)) return std::nullopt;
  std::istringstream text(key.substr(table.size()));
  Page page;
  char slash = 0;
  text >> std::hex >> page.of.dataset >> slash >> std::dec >> page.of.timestep >> slash >> page.number;
  return text ? std::optional(page) : std::nullopt;
}

}  // namespace dlvr::keys
