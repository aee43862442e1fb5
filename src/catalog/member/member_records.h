// The few records that members write themselves, through one member that has a quorum.
#pragma once

#include <string>

#include "catalog/records/etcd_json.h"
#include "common/node/config.h"

namespace dlvr {

// Throws an unavailable Fault.
void commit_through_member(const NodeConfig& config, const std::string& client_address, Txn txn);

}  // namespace dlvr
