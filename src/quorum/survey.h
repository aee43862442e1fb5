#pragma once

#include <optional>
#include <string>

#include "node/config.h"

namespace dlvr {

// Watches the other members, and tells those who wait too how new this one's log is. Returns the client address of a
// member that has a quorum, or nothing once this member may start from its own disk (quorum/start_rule.h).
std::optional<std::string> wait_for_quorum_or_turn(const NodeConfig& config);

}  // namespace dlvr
