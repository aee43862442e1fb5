// A member that starts without a quorum may be an old image, so it puts the catalog into the state `recovering`. That
// is a write, and etcd serves gateways as soon as it takes one. So until then the member shows its authority's
// certificate after its own. etcd reads that file for each connection, and gateways hang up on such a chain.
// See journal/recovering.md.
#pragma once

#include <filesystem>
#include <string>

#include "common/node/config.h"

namespace dlvr {

// It lasts through restarts, until mark_cold_start().
void note_cold_start(const NodeConfig& config);
bool has_unmarked_cold_start(const NodeConfig& config);

// Makes a file with the member's key and that chain. It is in memory, since the disk may be full, and lasts as long as
// this process.
std::filesystem::path make_cold_keys(const NodeConfig& config);

// Through a member that has a quorum. Throws an unavailable Fault.
void mark_cold_start(const NodeConfig& config, const std::string& client_address, const std::filesystem::path& keys);

}  // namespace dlvr
