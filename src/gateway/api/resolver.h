#pragma once

#include <boost/asio/thread_pool.hpp>

#include <map>

#include "common/net/concurrency.h"
#include "common/protocol/frame_json.h"
#include "gateway/api/data_service.h"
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
  std::optional<std::string> colours;  // The dataset that it is coloured by.
  std::optional<uint32_t> timestep;
  int limit_ms = kDefaultLimitMs;
  std::optional<Expansion> expansion;
  Json unexpanded;  // If there is no expansion yet.
};

struct FrameArrival {
  Time at;
  double link_bytes_per_s = 0;  // The gateway's.
};

// Turns a request as a user wrote it into one that can be drawn.
class Resolver {
 public:
  Resolver(DataService& data, asio::thread_pool& workers, UserThreads& threads)
      : data_(data), workers_(workers), threads_(threads) {}

  // Throws the Fault to refuse it with. For a frame, that is at once if its timestep's summaries or histogram would
  // take too long, or do not come, and by its limit in any case.
  Async<ResolvedRequest> resolve(std::string sharer, ParsedRequest request,
                                 std::optional<FrameArrival> arrival = std::nullopt);

  // The same timestep of the dataset that it is to be coloured by. Throws likewise.
  Async<ReadyTimestep> colours_for(std::shared_ptr<const TimestepFacts> first, std::string colours,
                                   std::optional<FrameLimit> frame = std::nullopt);

  // Null if the deadline passes first. The counting goes on.
  Async<std::shared_ptr<const ValueHistogram>> values_of(std::shared_ptr<const TimestepFacts> facts,
                                                         Time deadline = Time::max());

 private:
  struct Count {
    std::shared_ptr<const ValueHistogram> values;
    Signal ended;
  };

  Async<> count(std::shared_ptr<const TimestepFacts> facts, std::shared_ptr<Count> into);
  Async<std::shared_ptr<const ValueHistogram>> values_for(std::shared_ptr<const TimestepFacts> facts,
                                                          std::optional<FrameLimit> frame);

  DataService& data_;
  asio::thread_pool& workers_;
  UserThreads& threads_;
  // With the content and the tree, since a recovery may put a rival's in their place.
  std::map<std::tuple<TimestepKey, Fingerprint, uint64_t>, std::shared_ptr<Count>> counts_;
};

// It borrows `values`.
Quantile quantile_of(const ValueHistogram& values);

}  // namespace dlvr
