// What is left to do for a member that has become etcd while there was no quorum.
#pragma once

#include "common/node/config.h"

namespace dlvr {

// Waits for a quorum. Then has the member promoted if it is a learner, and asks the gateways for a
// recovery if its start was unsure (catalog/member/disk.h). It tells them of a restore that they cannot see. It runs as
// etcd's child, and stops etcd if the quorum is of another catalog.
void care_for_started_member(const NodeConfig& config);

}  // namespace dlvr
