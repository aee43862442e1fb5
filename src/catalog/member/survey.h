#pragma once

#include <optional>
#include <string>

#include "catalog/member/start_rule.h"
#include "common/node/config.h"

namespace dlvr {

// Watches the others, and tells those who wait too what its disk holds. Returns the
// client address of a member that has a quorum, or nothing once etcd should be started on `disk`, which it updates.
std::optional<std::string> wait_for_quorum_or_turn(const NodeConfig& config, MemberDisk& disk);

}  // namespace dlvr
