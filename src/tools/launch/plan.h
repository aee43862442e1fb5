#pragma once

#include <vector>

#include "common/node/config.h"
#include "tools/launch/folder.h"
#include "tools/launch/local_cluster.h"
#include "tools/launch/ports.h"

namespace dlvr {

// Makes or updates every node's keys and config file. Gives the configs in starting order: the catalog, the gateways
// and the holders, each by number.
std::vector<NodeConfig> prepare_nodes(const ClusterFolder& folder, const UpOptions& options, PortPicker& ports);

}  // namespace dlvr
