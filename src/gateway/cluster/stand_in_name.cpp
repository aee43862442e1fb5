#include "gateway/cluster/stand_in_name.h"

#include <fmt/format.h>

#include "common/base/hash.h"

namespace dlvr {

std::string stand_in_name(std::string_view name, DatasetId id) {
  return fmt::format("{:.{}}-{:016x}", name, kKeptNameLength, id);
}

bool is_guessed(DatasetId id, uint64_t name_checksum) {
  const std::string name = stand_in_name(kUnknownName, id);
  return checksum(std::as_bytes(std::span(name))) == name_checksum;
}

bool is_guessed(const DatasetEntry& dataset) {
  return dataset.description.name == stand_in_name(kUnknownName, dataset.id);
}

}  // namespace dlvr
