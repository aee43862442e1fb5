#pragma once

#include <boost/asio/thread_pool.hpp>

#include <cmath>
#include <map>

#include "keeper/keeper.h"
#include "look/shorthand.h"
#include "net/async.h"
#include "score/histogram.h"

namespace dlvr {

struct ResolvedRequest : Expansion {
  ReadyTimestep timestep;
};

// Turns a request as a user wrote it into one that can be drawn.
class Resolver {
 public:
  Resolver(Keeper& keeper, asio::thread_pool& workers) : keeper_(keeper), workers_(workers) {}

  // Throws the Fault to refuse it with, at once if its timestep's summaries would take too long over this link.
  Async<ResolvedRequest> resolve(Json request, double link_bytes_per_s = INFINITY);

  Async<std::shared_ptr<const ValueHistogram>> values_of(std::shared_ptr<const TimestepFacts> facts);

 private:
  Keeper& keeper_;
  asio::thread_pool& workers_;
  std::map<TimestepKey, std::shared_ptr<const ValueHistogram>> values_;
};

// It borrows `values`.
Quantile quantile_of(const ValueHistogram& values);

}  // namespace dlvr
