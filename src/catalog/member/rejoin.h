#pragma once

#include <string>

#include "common/node/config.h"

namespace dlvr {

// Has the quorum at `client_address` forget this member, sets its disk aside, catches up as a learner and is promoted.
// Afterwards the disk is intact, and etcd is stopped. Throws an unavailable Fault if a step fails; it is safe to begin
// again.
void rejoin_afresh(const NodeConfig& config, const std::string& client_address);

// A disk of 0.2.0 may be a learner's. Gives whether the member now is none.
bool promote_if_learner(const NodeConfig& config, const std::string& client_address);

// For a member that has moved with its disk: has the others dial its new address. Throws a conflict while something
// listens at the old one. Also removes any seats beyond the number of members.
void update_seats(const NodeConfig& config, const std::string& client_address);

}  // namespace dlvr
