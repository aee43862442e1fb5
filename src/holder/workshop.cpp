#include "holder/workshop.h"

#include <malloc.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr int kFirstProbes = 6;
constexpr Duration kProbeInterval = 3s, kSlowedProbeInterval = 400ms;

// Other work gets a piece done at least this often.
constexpr Duration kLongestWait = 250ms;

class Stopwatch {
 public:
  struct Lap {
    double wall_s = 0, cpu_s = 0;
  };

  void add_lap_to(Lap& lap) {
    const Stopwatch before = std::exchange(*this, {});
    lap.wall_s += to_seconds(wall_ - before.wall_);
    lap.cpu_s += to_seconds(cpu_ - before.cpu_);
  }

 private:
  Time wall_ = Clock::now();
  Duration cpu_ = cpu_time(CLOCK_THREAD_CPUTIME_ID);
};

}  // namespace

Workshop::Workshop(int threads, Painter& painter, Throttle& throttle, std::function<void()> answers_ready)
    : painter_(painter), throttle_(throttle), answers_ready_(std::move(answers_ready)), queue_(threads) {
  for (int n = 0; n < threads; ++n)
    threads_.emplace_back([this, n](const std::stop_token& stop) { work(stop, n == 0); });
}

Workshop::Waker::~Waker() {
  if (workshop.queue_.has_work()) workshop.work_arrived_.notify_all();
}

Duration Workshop::probe_interval() const {
  if (probes_ < kFirstProbes) return Duration::zero();
  const HolderLoad load = queue_.load();
  return load.speed < load.usual_speed / 2 ? kSlowedProbeInterval : kProbeInterval;
}

void Workshop::work(const std::stop_token& stop, bool probes) {
  const auto has_work = [this] { return queue_.has_work(); };
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    if (!has_work()) {
      if (queue_.is_idle()) became_idle_.notify_all();
      if (!work_arrived_.wait_for(lock, stop, probes ? probe_interval() : 1h, has_work)) {
        // Other work shares the processor, and would make the holder seem slow.
        if (probes_ >= kFirstProbes && (!queue_.is_idle() || Clock::now() < other_work_seen_ + kProbeInterval))
          continue;
        lock.unlock();
        probe();
        lock.lock();
        continue;
      }
      throttle_.resume();
    }
    Turn turn = queue_.start_turn();
    lock.unlock();
    take_turn(turn);
    lock.lock();
    queue_.finish_turn(std::move(turn), Clock::now());
    answers_ready_();
  }
}

void Workshop::take_turn(Turn& turn) {
  Stopwatch watch;
  Stopwatch::Lap reading, drawing;
  for (Slice& slice : turn.slices) {
    painter_.prepare(slice);
    watch.add_lap_to(reading);
    painter_.draw(slice);
    watch.add_lap_to(drawing);
  }
  Stopwatch::Lap sleeping;
  throttle_.pace();
  watch.add_lap_to(sleeping);
  // A slowed holder's sleep stands for processor time, and is shared out as that was.
  const double read_share = reading.cpu_s / (reading.cpu_s + drawing.cpu_s + 1e-9);
  turn.read_seconds = reading.wall_s + read_share * sleeping.wall_s;
  turn.draw_seconds = drawing.wall_s + (1 - read_share) * sleeping.wall_s;
}

void Workshop::probe() {
  malloc_trim(0);                      // All is quiet, so the memory that uploads and frames have freed goes back.
  if (probes_ == 0) painter_.probe();  // The first one builds the scene.
  throttle_.pace();
  throttle_.resume();
  const Time start = Clock::now();
  const double effort = painter_.probe();
  throttle_.pace();
  const double seconds = to_seconds(Clock::now() - start);
  const std::scoped_lock lock(mutex_);
  ++probes_;
  queue_.probed(effort, seconds);
}

void Workshop::give_way() {
  throttle_.pace();
  std::unique_lock lock(mutex_);
  other_work_seen_ = Clock::now();
  became_idle_.wait_for(lock, kLongestWait, [this] { return queue_.is_idle(); });
  throttle_.resume();
}

}  // namespace dlvr
