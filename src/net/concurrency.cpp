#include "net/concurrency.h"

#include <boost/asio/redirect_error.hpp>

#include <algorithm>

namespace dlvr {

void Signal::notify_all() {
  for (asio::steady_timer* timer : *waiting_) timer->cancel();
}

Async<> Signal::wait(Time deadline) {
  struct Place {
    std::shared_ptr<std::list<asio::steady_timer*>> list;
    std::list<asio::steady_timer*>::iterator at;
    ~Place() { list->erase(at); }
  };
  asio::steady_timer timer(co_await asio::this_coro::executor, deadline);
  const Place place{waiting_, waiting_->insert(waiting_->end(), &timer)};
  boost::system::error_code cancelled;
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
}

Async<> for_each_concurrently(size_t count, size_t width, std::function<Async<>(size_t)> work) {
  size_t next = 0, running = std::min(count, width);
  std::exception_ptr failure;
  Signal ended;
  const auto worker = [&]() -> Async<> {
    while (next < count) {
      try {
        co_await work(next++);
      } catch (...) {
        if (!failure) failure = std::current_exception();
      }
    }
    --running;
    ended.notify_all();
  };
  const auto loop = co_await asio::this_coro::executor;
  for (size_t left = running; left > 0; --left) spawn(loop, worker());
  while (running > 0) co_await ended.wait();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace dlvr
