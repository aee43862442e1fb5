#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "holder/painter.h"
#include "holder/throttle.h"

namespace dlvr {

// The threads that work through a holder's queue. When idle they time a probe now and then, so that the holder's speed
// is known before its first task, and the end of a slowdown is noticed though no gateway sends it work.
class Workshop {
 public:
  // `answers_ready` is called on a drawing thread.
  Workshop(int threads, Painter& painter, Throttle& throttle, std::function<void()> answers_ready);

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
    ~Waker();
  };

  void work(const std::stop_token& stop, bool probes);
  void take_turn(Turn& turn);
  void probe();
  Duration probe_interval() const;

  Painter& painter_;
  Throttle& throttle_;
  std::function<void()> answers_ready_;
  std::mutex mutex_;
  std::condition_variable_any work_arrived_;
  std::condition_variable became_idle_;
  DrawQueue queue_;
  int probes_ = 0;
  Time other_work_seen_;
  std::vector<std::jthread> threads_;
};

}  // namespace dlvr
