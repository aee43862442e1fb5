// Coroutines on an event loop. Everything in net/ and node/ is used from its loop's thread alone, unless it says so.
//
// g++ 12 destroys a braced temporary (or a capturing lambda) twice if it is built inside a co_await expression. Give
// such a value a name first.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_awaitable.hpp>

#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/base/time.h"

namespace dlvr {

namespace asio = boost::asio;

template <class T = void>
using Async = asio::awaitable<T>;

// Starts a coroutine that nobody waits for. A Fault or a socket error that escapes it is logged; any other exception
// is a bug, and stops the process.
void spawn(const asio::any_io_executor& loop, Async<> work);
inline void spawn(asio::io_context& loop, Async<> work) { spawn(loop.get_executor(), std::move(work)); }

Async<> sleep_for(Duration duration);

// Calls `work` on a thread pool, and comes back to the caller's loop with its result or its exception.
template <class Pool, class Work>
Async<std::invoke_result_t<Work>> run_on(Pool& pool, Work work) {
  using Result = std::invoke_result_t<Work>;
  const auto call = [](Work& work) -> Async<Result> { co_return work(); };
  co_return co_await asio::co_spawn(pool, call(work), asio::use_awaitable);
}

// Runs the loop on this thread until `work` ends, and gives its result or its exception. For commands and tests.
template <class T>
T run_until_done(asio::io_context& loop, Async<T> work) {
  std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
  std::exception_ptr failure;
  asio::co_spawn(loop, std::move(work), [&](std::exception_ptr error, auto... value) {
    failure = error;
    result.emplace(std::move(value)...);
  });
  loop.restart();
  while (!result) loop.run_one();
  if (failure) std::rethrow_exception(failure);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace dlvr
