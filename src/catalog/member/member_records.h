// The few records that members read and write themselves, through one member that has a quorum.
#pragma once

#include <optional>
#include <string>

#include "catalog/records/etcd_json.h"
#include "common/node/config.h"

namespace dlvr {

// Nothing if it is absent or damaged. Both throw an unavailable Fault.
std::optional<std::string> read_through_member(const NodeConfig& config, const std::string& client_address,
                                               const std::string& key);
void commit_through_member(const NodeConfig& config, const std::string& client_address, Txn txn);

}  // namespace dlvr
