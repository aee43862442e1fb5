#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "holder/painter.h"
#include "holder/throttle.h"

namespace dlvr {

// The threads that work through a holder's queue: some draw, and others read large bricks. When idle they time a probe
// now and then, so that the holder's speed is known before its first task, and the end of a slowdown is noticed though
// no gateway sends it work.
class Workshop {
 public:
  // `answers_ready` is called on one of them.
  Workshop(int threads, Shelf& shelf, BrickReader& bricks, Throttle& throttle, std::function<void()> answers_ready);
  ~Workshop();

  // Runs `use(queue)` under the lock, and wakes the threads if that leaves them work.
  template <class Use>
  auto with_queue(Use use) {
    const std::scoped_lock lock(mutex_);
    const Waker waker{*this};
    return use(queue_);
  }

  // For the threads of other work, between its pieces: lets frames go first, though not for ever.
  void give_way();

 private:
  struct Waker {
    Workshop& workshop;
    ~Waker() { workshop.wake(); }
  };

  void work(const std::stop_token& stop, bool probes);
  double take_turn(Turn& turn, Duration& rival_cpu_seen);
  void read(const std::stop_token& stop);
  double take_step(ReadStep& step);
  Duration rival_cpu() const;
  void wake();
  void probe();
  Duration probe_interval() const;

  BrickReader& bricks_;
  Painter painter_{bricks_};
  Throttle& throttle_;
  std::function<void()> answers_ready_;
  const int drawing_threads_;
  std::mutex mutex_;
  std::condition_variable_any work_arrived_, reading_arrived_;
  std::condition_variable became_idle_;
  DrawQueue queue_;
  SpeedMeter per_cpu_second_;  // Effort, against the processor time of the thread that drew it.
  int probes_ = 0;
  Time other_work_seen_, other_work_due_;
  std::optional<clockid_t> rival_clock_;  // The reading thread's, if it shares one core with the drawing.
  std::vector<std::jthread> threads_;
};

}  // namespace dlvr
