// The names that a recovery gives.
#pragma once

#include <string>
#include <string_view>

#include "catalog/records/replica.h"

namespace dlvr {

constexpr size_t kKeptNameLength = 100;  // Leaves room for a suffix.
constexpr std::string_view kUnknownName = "recovered";

// For a dataset whose name is taken, or unknown.
std::string stand_in_name(std::string_view name, DatasetId id);

// Whether a recovery may have guessed the description that has this name.
bool is_guessed(DatasetId id, uint64_t name_checksum);
bool is_guessed(const DatasetEntry& dataset);

}  // namespace dlvr
