// The environment that etcd and etcdctl inherit.
#pragma once

#include <string>
#include <vector>

namespace dlvr {

// Unsets the variables that they would take for orders that the node's config did not give: to use a proxy, another
// folder or another catalog, to skip syncs, and so on. Gives their names. Call it while no other thread runs.
std::vector<std::string> prepare_environment_for_etcd();

}  // namespace dlvr
