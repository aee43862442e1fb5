#include "common/net/concurrency.h"

#include <boost/asio/redirect_error.hpp>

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

}  // namespace dlvr
