#pragma once

#include <boost/asio/thread_pool.hpp>

#include "common/node/node.h"
#include "holder/store/store.h"

namespace dlvr {

// Cuts boxes of voxels out of a holder's blocks, for gateways. It has threads of its own, so that a large slice does
// not hold up repair.
class CutService {
 public:
  CutService(Node& node, Store& store, Pace pace);

 private:
  asio::thread_pool threads_{2};
};

}  // namespace dlvr
