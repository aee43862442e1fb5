#include "common/net/parallel.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/net/time_slice.h"

namespace dlvr {

Async<> for_each_index(size_t count, size_t width, std::function<Async<>(size_t)> work) {
  const auto loop = co_await asio::this_coro::executor;
  asio::steady_timer all_ended(loop, Time::max());
  size_t next = 0, running = std::min(count, width);
  std::exception_ptr failure;
  const auto take_turns = [&]() -> Async<> {
    while (next < count && !failure) co_await work(next++);
  };
  TimeSlice slice;
  for (size_t left = running; left > 0; --left) {
    co_await slice.yield_if_spent();
    asio::co_spawn(loop, take_turns(), [&](const std::exception_ptr& error) {
      if (!failure) failure = error;
      if (--running == 0) all_ended.cancel();
    });
  }
  boost::system::error_code cancelled;
  if (running > 0) co_await all_ended.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
  if (failure) std::rethrow_exception(failure);
}

}  // namespace dlvr
