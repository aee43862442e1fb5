#pragma once

#include <boost/asio/thread_pool.hpp>

#include <map>

#include "common/net/async.h"
#include "gateway/api/keeper.h"
#include "gateway/api/user_threads.h"
#include "gateway/look/shorthand.h"
#include "image/score/histogram.h"

namespace dlvr {

struct ResolvedRequest : Expansion {
  ReadyTimestep timestep;
};

// A request, as far as it can be understood without its dataset.
struct ParsedRequest {
  ParsedRequest() = default;
  // Throws a bad_input Fault. A request in full is checked here, so its mistakes are named even if its dataset is
  // absent.
  explicit ParsedRequest(Json request);

  std::string dataset;
  std::optional<uint32_t> timestep;
  std::optional<Expansion> expansion;
  Json unexpanded;  // If there is no expansion yet.
};

// Turns a request as a user wrote it into one that can be drawn.
class Resolver {
 public:
  Resolver(Keeper& keeper, asio::thread_pool& workers, UserThreads& threads)
      : keeper_(keeper), workers_(workers), threads_(threads) {}

  // Throws the Fault to refuse it with. For a frame, which has this link, that is at once if its timestep's summaries
  // would take too long, or do not come.
  Async<ResolvedRequest> resolve(std::string sharer, ParsedRequest request,
                                 std::optional<double> link_bytes_per_s = std::nullopt);

  Async<std::shared_ptr<const ValueHistogram>> values_of(std::shared_ptr<const TimestepFacts> facts);

 private:
  Keeper& keeper_;
  asio::thread_pool& workers_;
  UserThreads& threads_;
  std::map<TimestepKey, std::shared_ptr<const ValueHistogram>> values_;
};

// It borrows `values`.
Quantile quantile_of(const ValueHistogram& values);

}  // namespace dlvr
