#pragma once

#include <set>

#include "common/node/node.h"
#include "holder/store/store.h"

namespace dlvr {

// Tells each gateway which regions and bundles this holder has: first what differs from those that the gateway knows
// of, and then each change.
class RegionAnnouncer {
 public:
  RegionAnnouncer(Node& node, Store& store);

 private:
  std::set<ConnectionPtr> gateways_;  // Those that have asked.
};

}  // namespace dlvr
