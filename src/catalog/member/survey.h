#pragma once

#include <optional>
#include <string>

#include "catalog/member/etcd_version.h"
#include "catalog/member/start_rule.h"
#include "common/node/config.h"

namespace dlvr {

// A member that has a quorum.
struct ServingMember {
  std::string client_address;
  uint64_t cluster = 0;
  CatalogVersion version;
};

struct StartTurn {
  std::optional<ServingMember> quorum;  // Without one, it is time to start etcd on the disk, or to unpack its snapshot.
  bool is_cold = false;                 // It is to vote with a disk that no quorum has checked.
};

// Watches the others, and tells those who wait too what its disk holds. Updates `disk`.
StartTurn wait_for_quorum_or_turn(const NodeConfig& config, MemberDisk& disk);

}  // namespace dlvr
