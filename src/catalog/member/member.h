// A catalog member's life outside etcd: starting safely, and back-ups.
#pragma once

#include <filesystem>

#include "common/node/config.h"

namespace dlvr {

// Makes sure that the member's disk is fit to vote with (catalog/member/start_rule.h), and then becomes etcd.
[[noreturn]] void run_catalog_member(const NodeConfig& config);

// Takes the operator's word that a copied disk has all that the member had when it last ran.
void trust_catalog_disk(const NodeConfig& config);

// Saves a snapshot from the first member that has a quorum. Needs `catalog.endpoints` and the catalog's keys.
void back_up_catalog(const NodeConfig& config, const std::filesystem::path& file);

// Fills a stopped member's empty folder from a snapshot.
void restore_catalog_member(const NodeConfig& config, const std::filesystem::path& file);

}  // namespace dlvr
