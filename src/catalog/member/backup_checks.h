// What no checksum shows: that a catalog, or one member, has lost a record, its newest version or its deletion.
#pragma once

#include "catalog/member/snapshot_check.h"
#include "catalog/records/etcd_json.h"
#include "common/node/config.h"

namespace dlvr {

// Throws a Fault, "recovering", if an earlier back-up may have what this member's catalog has yet to get back.
void require_not_lost(const NodeConfig& config, const std::string& address);

// As the first member but `source` that answers has it. 0 if none does.
Revision last_write_elsewhere(const NodeConfig& config, const std::string& source);

// Throws a Fault if the snapshot of `source` ends before `last_write`, or differs from all other members that answer.
void require_complete(const NodeConfig& config, const std::string& source, const SnapshotContents& contents,
                      Revision last_write);

}  // namespace dlvr
