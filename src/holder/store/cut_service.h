#pragma once

#include <boost/asio/thread_pool.hpp>

#include "common/net/connection.h"
#include "common/protocol/voxels.pb.h"
#include "holder/store/store.h"

namespace dlvr {

// Cuts boxes of voxels out of a holder's blocks, for gateways and peers. It has threads of its own, so that a large
// slice does not hold up repair.
class CutService {
 public:
  CutService(Store& store, Pace pace) : store_(store), pace_(std::move(pace)) {}

  Async<Parcel<wire::BoxCut>> cut(wire::CutBox request);

 private:
  Store& store_;
  const Pace pace_;
  asio::thread_pool threads_{2};
};

}  // namespace dlvr
