#pragma once

#include <boost/asio/thread_pool.hpp>

#include "common/net/router.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/voxels.pb.h"
#include "holder/store/store.h"

namespace dlvr {

// Throws a Fault if the request is malformed.
size_t bytes_to_cut(const wire::CutBox& request);

// Cuts boxes of voxels out of a holder's blocks, for gateways and peers. It has threads of its own, so that a large
// slice does not hold up repair.
class CutService {
 public:
  CutService(Store& store, Pace pace) : store_(store), pace_(std::move(pace)) {}

  Async<Parcel<wire::BoxCut>> cut(Incoming<wire::CutBox> call, std::shared_ptr<const std::stop_token> stop);
  StoppableCalls& calls() { return calls_; }

 private:
  Store& store_;
  const Pace pace_;
  StoppableCalls calls_;
  // Peers that derive a dataset may queue minutes of cuts, and a user's read must not wait behind those.
  asio::thread_pool for_gateways_{2}, for_peers_{2};
};

}  // namespace dlvr
