#pragma once

#include <boost/asio/post.hpp>

#include "common/net/async.h"

namespace dlvr {

// Cuts a long job on the loop into short steps:
//
//   TimeSlice slice;
//   for (const HolderId holder : holders) {
//     tell(holder);
//     co_await slice.yield_if_spent();
//   }
class TimeSlice {
 public:
  static constexpr Duration kLength = std::chrono::milliseconds(2);

  bool is_spent() const { return Clock::now() >= began_ + kLength; }

  Async<> yield_if_spent() {
    if (!is_spent()) co_return;
    co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
    began_ = Clock::now();
  }

 private:
  Time began_ = Clock::now();
};

// For what takes too long to free on the loop.
template <class Pool, class Value>
void destroy_on(Pool& pool, Value value) {
  asio::post(pool, [doomed = std::move(value)] {});
}

}  // namespace dlvr
