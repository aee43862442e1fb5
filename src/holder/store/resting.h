#pragma once

#include "common/node/config.h"

namespace dlvr {

// For a holder that its owner has stopped. If it is part-time, returns once a gateway knows. Leaves nothing open.
void join_while_resting(const NodeConfig& config);

}  // namespace dlvr
