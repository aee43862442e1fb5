// A catalog member's life outside etcd: starting safely, and back-ups.
#pragma once

#include <filesystem>

#include "node/config.h"

namespace dlvr {

// Makes sure that the member's disk is fit to vote with, and then becomes etcd. With `founding`, an empty disk starts
// a new catalog, where otherwise it waits for the existing one.
[[noreturn]] void run_catalog_member(const NodeConfig& config, bool founding);

// Saves a snapshot from the first member that has a quorum. Needs `catalog.endpoints` and the catalog's keys.
void back_up_catalog(const NodeConfig& config, const std::filesystem::path& file);

// Fills a stopped member's empty folder from a snapshot.
void restore_catalog_member(const NodeConfig& config, const std::filesystem::path& file);

}  // namespace dlvr
