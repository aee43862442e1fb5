// The names that a recovery gives.
#pragma once

#include <string>
#include <string_view>

#include "catalog/records/replica.h"

namespace dlvr {

constexpr size_t kKeptNameLength = 100;  // Leaves room for a suffix.
constexpr std::string_view kUnknownName = "recovered";

// For a dataset whose name is taken.
std::string stand_in_name(std::string_view name, DatasetId id);

// Whether the description that has this name is a guess, as earlier releases made for blocks that had none.
bool is_guessed(DatasetId id, uint64_t name_checksum);
bool is_guessed(const DatasetEntry& dataset);

}  // namespace dlvr
