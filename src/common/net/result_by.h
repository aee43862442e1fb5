#pragma once

#include "common/net/concurrency.h"

namespace dlvr {

// Nothing if `work` has not ended by then. It runs on, and so must own what it captures.
template <class Result>
Async<std::optional<Result>> result_by(Time deadline, std::function<Async<Result>(size_t)> work) {
  const Hedging once{1, {}, deadline};
  try {
    co_return co_await first_success(once, work);
  } catch (const Fault& fault) {
    if (fault.reason != "timeout") throw;
  }
  co_return std::nullopt;
}

}  // namespace dlvr
