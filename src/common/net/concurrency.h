// Waiting for conditions, and hedged calls, all on one loop.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "common/base/fault.h"
#include "common/net/async.h"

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

// Keeps callers that want the same thing from each doing the work.
template <class Key>
class SingleFlight {
 public:
  // Runs `work`, or waits for the run with this key that is under way. Throws what that run throws.
  Async<> run_or_join(Key key, std::function<Async<>()> work) {
    const auto [entry, first] = flights_.try_emplace(key, std::make_shared<Flight>());
    const std::shared_ptr<Flight> flight = entry->second;
    if (first) {
      try {
        co_await work();
      } catch (const Fault&) {
        flight->failure = std::current_exception();
      }
      flights_.erase(key);
      flight->landed.notify_all();
    } else {
      co_await flight->landed.wait();
    }
    if (flight->failure) std::rethrow_exception(flight->failure);
  }

 private:
  struct Flight {
    Signal landed;
    std::exception_ptr failure;
  };
  std::map<Key, std::shared_ptr<Flight>> flights_;
};

struct Hedging {
  size_t attempts;    // At most so many in all.
  Duration patience;  // How long the first attempt runs alone. Each later one is given half as long again.
  Time deadline;
  // When bytes of an attempt last moved. While one moves, no other starts, and the deadline is put off.
  std::function<Time(size_t)> moved;
};

// Gives the result of the first `attempt(i)` that succeeds. The next attempt starts when the latest one throws a Fault
// or takes too long. Losers run on after the return, so `attempt` must own what it captures. Throws the last Fault.
template <class Result>
Async<Result> first_success(Hedging hedging, std::function<Async<Result>(size_t)> attempt) {
  struct Race {
    std::function<Async<Result>(size_t)> attempt;
    std::optional<Result> result;
    Fault fault{FaultKind::unavailable, "timeout", "no answer in time"};
    size_t started = 0;
    std::set<size_t> running;
    bool may_start = true;
    Signal changed;

    static Async<> run(std::shared_ptr<Race> race, size_t index) {
      try {
        Result result = co_await race->attempt(index);
        if (!race->result) race->result = std::move(result);
      } catch (const Fault& fault) {
        race->fault = fault;
        if (index + 1 == race->started) race->may_start = true;
      }
      race->running.erase(index);
      race->changed.notify_all();
    }
  };
  const auto race = std::make_shared<Race>();
  race->attempt = std::move(attempt);
  const auto loop = co_await asio::this_coro::executor;
  const Time began = Clock::now();
  Time last_start;
  while (!race->result) {
    Time moved;
    for (const size_t index : race->running) moved = std::max(moved, hedging.moved ? hedging.moved(index) : Time());
    const Duration put_off = std::min(std::max(moved, began) - began, Time::max() - hedging.deadline);
    const Time now = Clock::now(), deadline = hedging.deadline + put_off;
    const Time next_start = std::max(race->may_start ? Time() : last_start, moved) + hedging.patience;
    const bool has_more = race->started < hedging.attempts;
    if ((!has_more && race->running.empty()) || now >= deadline) throw race->fault;
    if (!has_more || now < next_start) {
      co_await race->changed.wait(has_more ? std::min(deadline, next_start) : deadline);
      continue;
    }
    if (!race->running.empty()) hedging.patience += hedging.patience / 2;
    last_start = now;
    race->may_start = false;
    race->running.insert(race->started);
    spawn(loop, Race::run(race, race->started++));
  }
  co_return std::move(*race->result);
}

}  // namespace dlvr
