// Waiting for conditions, and running coroutines side by side, all on one loop.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "base/fault.h"
#include "net/async.h"

namespace dlvr {

// A condition variable for coroutines.
class Signal {
 public:
  void notify_all();

  // Returns at the next notify_all(), or at the deadline.
  Async<> wait(Time deadline = Time::max());

 private:
  // Shared, because a stopped loop destroys its waiting coroutines after their Signal.
  std::shared_ptr<std::list<asio::steady_timer*>> waiting_ = std::make_shared<std::list<asio::steady_timer*>>();
};

// Calls `work(i)` for every i below `count`, `width` at a time. Returns when all have ended, and then throws the first
// exception of any.
Async<> for_each_concurrently(size_t count, size_t width, std::function<Async<>(size_t)> work);

struct Hedging {
  size_t attempts;    // At most so many in all.
  Duration patience;  // How long the first attempt runs alone. Each later one is given half as long again.
  Time deadline;
};

// Gives the result of the first `attempt(i)` that succeeds. The next attempt starts when the latest one throws a Fault
// or takes too long. Losers run on after the return, so `attempt` must own what it captures. Throws the last Fault.
template <class Result>
Async<Result> first_success(Hedging hedging, std::function<Async<Result>(size_t)> attempt) {
  struct Race {
    std::function<Async<Result>(size_t)> attempt;
    std::optional<Result> result;
    Fault fault{FaultKind::unavailable, "timeout", "no answer in time"};
    size_t started = 0, failed = 0;
    Time next_start;
    Signal changed;

    static Async<> run(std::shared_ptr<Race> race, size_t index) {
      try {
        Result result = co_await race->attempt(index);
        if (!race->result) race->result = std::move(result);
      } catch (const Fault& fault) {
        race->fault = fault;
        ++race->failed;
        if (index + 1 == race->started) race->next_start = {};
      }
      race->changed.notify_all();
    }
  };
  const auto race = std::make_shared<Race>();
  race->attempt = std::move(attempt);
  const auto loop = co_await asio::this_coro::executor;
  while (!race->result) {
    const Time now = Clock::now();
    if (race->failed == hedging.attempts || now >= hedging.deadline) throw race->fault;
    if (race->started == hedging.attempts) {
      co_await race->changed.wait(hedging.deadline);
    } else if (now < race->next_start) {
      co_await race->changed.wait(std::min(hedging.deadline, race->next_start));
    } else {
      if (race->started > race->failed) hedging.patience += hedging.patience / 2;
      race->next_start = now + hedging.patience;
      spawn(loop, Race::run(race, race->started++));
    }
  }
  co_return std::move(*race->result);
}

}  // namespace dlvr
