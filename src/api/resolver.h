#pragma once

#include <boost/asio/thread_pool.hpp>

#include "keeper/keeper.h"
#include "net/async.h"
#include "protocol/frame_json.h"

namespace dlvr {

struct ResolvedRequest {
  FrameRequest request;
  ReadyTimestep timestep;
};

// Turns a request as a user wrote it into one that can be drawn.
class Resolver {
 public:
  Resolver(Keeper& keeper, asio::thread_pool& workers) : keeper_(keeper), workers_(workers) {}

  // Throws the Fault to refuse it with.
  Async<ResolvedRequest> resolve(Json request);

 private:
  Keeper& keeper_;
  asio::thread_pool& workers_;
};

}  // namespace dlvr
