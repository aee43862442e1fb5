// Snapshots of the catalog: taking one, and making a member's disk from one.
#pragma once

#include <filesystem>

#include "common/node/config.h"

namespace dlvr {

// Saves a snapshot from the first member that has a quorum. Needs `catalog.endpoints` and the catalog's keys. The file
// is replaced only by one that is whole, and synced.
void back_up_catalog(const NodeConfig& config, const std::filesystem::path& file);

// Puts a snapshot into a stopped member's empty folder, which is then `restored` (catalog/member/start_rule.h).
void restore_catalog_member(const NodeConfig& config, const std::filesystem::path& file);

// Makes a restored disk an intact one, of the catalog that has this token.
void unpack_snapshot(const NodeConfig& config, const std::string& token);

}  // namespace dlvr
