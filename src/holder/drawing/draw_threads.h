#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "holder/drawing/processor_meter.h"
#include "holder/drawing/starvation_meter.h"
#include "holder/drawing/task_renderer.h"
#include "holder/drawing/thread_clocks.h"
#include "holder/drawing/throttle.h"

namespace dlvr {

// The threads that work through a holder's queue: some draw, and others read bricks. There are as many as the
// holder has measured that it can use. They time a probe now and then, so that its speed is known before its first
// task, and the end of a slowdown is noticed though no gateway sends it work.
class DrawThreads {
 public:
  // Returns once the speed is measured. `answers_ready` is called on one of the threads. If they yield, they draw
  // only on cores that nothing else wants, and hand back what they cannot get one for.
  DrawThreads(int most_threads, bool yields, BrickCache& brick_cache, BrickReader& bricks, Throttle& throttle,
              std::function<void()> answers_ready);
  ~DrawThreads();

  // Runs `use(queue)` under the lock, and wakes the threads if that leaves them work.
  template <class Use>
  auto with_queue(Use use) {
    const std::scoped_lock lock(mutex_);
    const Waker waker{*this};
    return use(queue_);
  }

  double cores() {
    const std::scoped_lock lock(mutex_);
    return processor_.cores();
  }

  double wait_for_core_s() {
    const std::scoped_lock lock(mutex_);
    return starvation_.wait_s();
  }

  // For the threads of other work, between its pieces: lets other programs and frames go first, though not for ever.
  void give_way();

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Spell = ProcessorMeter::Spell;
  class SpellTimer;

  struct Waker {
    DrawThreads& draw_threads;
    ~Waker() { draw_threads.wake(); }
  };

  SpellTimer start_timer(Lock& lock);
  void work(const std::stop_token& stop, int number);
  void take_turn(Lock& lock, SpellTimer& timer);
  void pause_turn(const Job& job, SpellTimer& timer);
  void read(const std::stop_token& stop, int number);
  double take_step(ReadStep& step);
  void wake();
  void follow_meter();
  // A slowed holder's threads sleep most of the time, which looks the same as a wait for a core.
  bool is_watched_at_all() const { return yields_ && !throttle_.is_always_on(); }
  void alert_watcher();
  void watch();
  bool wants_core() const { return running_ > 0 || (measured_ && queue_.has_work()); }

  void measure(Lock& lock);
  void count_cores(Lock& lock);
  Spell probe(Lock& lock, SpellTimer& timer);
  Spell long_probe(Lock& lock, SpellTimer& timer);
  Duration probe_interval() const;

  const bool yields_;
  BrickReader& bricks_;
  TaskRenderer task_renderer_{bricks_};
  Throttle& throttle_;
  std::function<void()> answers_ready_;
  std::mutex mutex_;
  std::condition_variable_any work_arrived_, reading_arrived_, threads_grew_;
  std::condition_variable became_idle_, sketches_ended_;
  DrawQueue queue_;
  ProcessorMeter processor_;
  StarvationMeter starvation_;
  std::atomic<bool> is_watched_ = false;
  bool has_rested_ = false;  // Since the watcher last looked.
  ThreadClocks drawing_clocks_;
  int running_ = 0;  // Threads in a turn or a probe.
  double probe_effort_ = 0, effort_since_probe_ = 0;
  bool measured_ = false, stopping_ = false;
  Time counting_until_, counted_;  // While cores are counted, all threads probe.
  Time other_work_seen_, other_work_due_;
  std::vector<std::jthread> drawers_, readers_;
  std::jthread watcher_;
};

}  // namespace dlvr
