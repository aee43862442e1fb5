#include "common/node/loop_meter.h"

#include <algorithm>

#include "common/base/machine.h"

namespace dlvr {
namespace {

constexpr Duration kProbePause = std::chrono::milliseconds(10);

}  // namespace

void RecentLongest::note(Duration duration, Time now) {
  while (!peaks_.empty() && peaks_.back().second <= duration) peaks_.pop_back();
  peaks_.emplace_back(now, duration);
  while (peaks_.front().first + kWindow < now) peaks_.pop_front();
}

Duration RecentLongest::at(Time now) const {
  const auto peak = std::ranges::find_if(peaks_, [now](const auto& noted) { return noted.first + kWindow >= now; });
  return peak == peaks_.end() ? Duration() : peak->second;
}

LoopMeter::LoopMeter(asio::io_context& loop, Metrics& metrics)
    : loop_(loop),
      steps_(metrics.histogram("dlvr_loop_step_seconds", "The processor time of each step of the event loop.",
                               {0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1})) {
  metrics.gauge("dlvr_loop_longest_step_seconds", "The processor time of the loop's longest step in the last 15 s.",
                [this] { return to_seconds(longest_step_.at(Clock::now())); });
  metrics.gauge("dlvr_loop_longest_delay_seconds", "The longest that a timer waited for the loop in the last 15 s.",
                [this] { return to_seconds(longest_delay_.at(Clock::now())); });
  spawn(loop, measure_delays());
}

void LoopMeter::run() {
  for (Duration before = cpu_time(CLOCK_THREAD_CPUTIME_ID); loop_.run_one() > 0;) {
    const Duration after = cpu_time(CLOCK_THREAD_CPUTIME_ID), step = after - std::exchange(before, after);
    steps_.observe(to_seconds(step));
    longest_step_.note(step, Clock::now());
  }
}

Async<> LoopMeter::measure_delays() {
  while (true) {
    const Time due = Clock::now() + kProbePause;
    co_await sleep_for(kProbePause);
    const Time now = Clock::now();
    longest_delay_.note(now - due, now);
  }
}

}  // namespace dlvr
