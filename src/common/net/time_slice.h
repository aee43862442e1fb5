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
  static constexpr Duration kLength = std::chrono::milliseconds(1);

  bool is_spent() const { return Clock::now() >= began_ + kLength; }

  Async<> yield_if_spent() {
    if (!is_spent()) co_return;
    co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
    began_ = Clock::now();
  }

 private:
  Time began_ = Clock::now();
};

// Spawns `work(item)` for each item, in slices.
template <class Items, class Work>
void spawn_each(asio::io_context& loop, Items items, Work work) {
  const auto start = [](asio::io_context& loop, Items items, Work work) -> Async<> {
    TimeSlice slice;
    for (const auto& item : items) {
      co_await slice.yield_if_spent();
      spawn(loop, work(item));
    }
  };
  spawn(loop, start(loop, std::move(items), std::move(work)));
}

// For what takes too long to free on the loop.
template <class Pool, class Value>
void destroy_on(Pool& pool, Value value) {
  asio::post(pool, [doomed = std::move(value)] {});
}

}  // namespace dlvr
