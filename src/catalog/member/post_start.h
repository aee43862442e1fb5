// What is left to do for a member that has become etcd while there was no quorum.
#pragma once

#include "common/node/config.h"

namespace dlvr {

// Waits for a quorum. Then has the member promoted if it is a learner, and has the catalog
// compared with the holders after a cold start. It tells the gateways of a restore that they cannot see. It runs as
// etcd's child, and stops etcd if the quorum is of another catalog. `cold_keys` is from make_cold_keys().
void run_post_start(const NodeConfig& config, const std::filesystem::path& cold_keys);

}  // namespace dlvr
