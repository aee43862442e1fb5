#include "common/net/async.h"

#include <boost/asio/steady_timer.hpp>
#include <spdlog/spdlog.h>

#include "common/base/fault.h"

namespace dlvr {

void spawn(const asio::any_io_executor& loop, Async<> work) {
  asio::co_spawn(loop, std::move(work), [](const std::exception_ptr& failure) {
    try {
      if (failure) std::rethrow_exception(failure);
    } catch (const Fault& fault) {
      spdlog::warn("{}: {}", fault.reason, fault.what());
    } catch (const boost::system::system_error& error) {
      spdlog::debug("{}", error.what());
    }
  });
}

Async<> sleep_for(Duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait(asio::use_awaitable);
}

}  // namespace dlvr
