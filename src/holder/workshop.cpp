#include "holder/workshop.h"

#include <malloc.h>
#include <pthread.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr int kFirstProbes = 6;
constexpr Duration kProbeInterval = 3s, kSlowedProbeInterval = 400ms, kThrottledRest = 1s;

// While frames keep the holder busy, all other work together gets this share of a core, and a piece done this often.
constexpr double kOtherWorkShare = 0.1;
constexpr Duration kLongestWait = 250ms;

// More would only make a disk seek.
constexpr int kMostReaders = 4;

// On a slowed holder, reading runs this far ahead of its payment, or it would wait out a whole turn after each step.
// Nothing is gained by it, since whatever is drawn waits for all to be paid.
constexpr Duration kReadingLeeway = 50ms;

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

Workshop::Workshop(int threads, Shelf& shelf, BrickReader& bricks, Throttle& throttle,
                   std::function<void()> answers_ready)
    : bricks_(bricks),
      throttle_(throttle),
      answers_ready_(std::move(answers_ready)),
      drawing_threads_(threads),
      queue_(threads, shelf) {
  for (int n = 0; n < std::min(threads, kMostReaders); ++n)
    threads_.emplace_back([this](const std::stop_token& stop) { read(stop); });
  if (threads == 1) pthread_getcpuclockid(threads_[0].native_handle(), &rival_clock_.emplace());
  for (int n = 0; n < threads; ++n)
    threads_.emplace_back([this, n](const std::stop_token& stop) { work(stop, n == 0); });
}

Workshop::~Workshop() {
  while (!threads_.empty()) threads_.pop_back();  // The drawing reads the reading thread's clock, so it ends first.
}

void Workshop::wake() {
  if (queue_.has_work()) work_arrived_.notify_all();
  if (queue_.has_reading()) reading_arrived_.notify_all();
}

Duration Workshop::rival_cpu() const { return rival_clock_ ? cpu_time(*rival_clock_) : Duration::zero(); }

Duration Workshop::probe_interval() const {
  if (probes_ < kFirstProbes) return Duration::zero();
  const HolderLoad load = queue_.load();
  return load.speed < load.usual_speed / 2 ? kSlowedProbeInterval : kProbeInterval;
}

// A throttle leaves one core for all threads. More than one would only spoil each other's timing.
void Workshop::work(const std::stop_token& stop, bool probes) {
  const auto has_work = [this] { return queue_.has_work(); };
  std::optional<Duration> rival_cpu_seen;  // None after a rest.
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    queue_.set_threads(throttle_.is_on() ? 1 : drawing_threads_);
    if (!probes && throttle_.is_on()) {
      lock.unlock();
      std::this_thread::sleep_for(kThrottledRest);
      lock.lock();
    } else if (!has_work()) {
      rival_cpu_seen.reset();
      if (queue_.is_idle()) became_idle_.notify_all();
      if (work_arrived_.wait_for(lock, stop, probes ? probe_interval() : 1h, has_work)) continue;
      // Other work shares the processor, and would make the holder seem slow.
      if (probes_ >= kFirstProbes && (!queue_.is_idle() || Clock::now() < other_work_seen_ + kProbeInterval)) continue;
      lock.unlock();
      probe();
      lock.lock();
    } else if (!rival_cpu_seen) {
      lock.unlock();
      throttle_.resume();
      rival_cpu_seen = rival_cpu();
      throttle_.pace();  // What others still owe is not to be timed as drawing.
      lock.lock();
    } else {
      Turn turn = queue_.start_turn();
      lock.unlock();
      const double cpu_s = take_turn(turn, *rival_cpu_seen);
      lock.lock();
      per_cpu_second_.drew(turn.effort(), cpu_s);
      queue_.finish_turn(std::move(turn), Clock::now());
      wake();
      if (queue_.has_answers()) answers_ready_();
    }
  }
}

// Returns the processor time of the drawing.
double Workshop::take_turn(Turn& turn, Duration& rival_cpu_seen) {
  Stopwatch watch;
  Stopwatch::Lap reading, drawing;
  for (Slice& slice : turn.slices) {
    painter_.prepare(slice);
    watch.add_lap_to(reading);
    painter_.draw(slice);
    watch.add_lap_to(drawing);
  }
  const Duration rival_cpu_before = std::exchange(rival_cpu_seen, rival_cpu());
  Stopwatch::Lap sleeping;
  throttle_.pace();
  watch.add_lap_to(sleeping);
  // A slowed holder's sleep stands for processor time, and is shared out as that was. The queue counts the reading
  // thread's part by itself.
  const double own_cpu_s = reading.cpu_s + drawing.cpu_s + 1e-9;
  const double own_share = own_cpu_s / (own_cpu_s + to_seconds(rival_cpu_seen - rival_cpu_before));
  const auto seconds_of = [&](const Stopwatch::Lap& lap) {
    return std::max(own_share * (lap.wall_s + lap.cpu_s / own_cpu_s * sleeping.wall_s), lap.cpu_s);
  };
  turn.read_seconds = seconds_of(reading);
  turn.draw_seconds = seconds_of(drawing);
  return drawing.cpu_s;
}

// It waits for the first probes, which it would spoil, and which it measures its own work by.
void Workshop::read(const std::stop_token& stop) {
  const auto has_reading = [this] { return probes_ >= kFirstProbes && queue_.has_reading(); };
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    if (!has_reading()) {
      if (!reading_arrived_.wait(lock, stop, has_reading)) return;
      throttle_.resume();
    }
    ReadStep step = queue_.start_read();
    lock.unlock();
    const double cpu_s = take_step(step);
    lock.lock();
    step.effort = cpu_s * per_cpu_second_.usual_speed();
    other_work_seen_ = Clock::now();
    queue_.finish_read(std::move(step), other_work_seen_);
    wake();
    if (queue_.has_answers()) answers_ready_();
  }
}

// Returns the processor time of the reading.
double Workshop::take_step(ReadStep& step) {
  throttle_.pace(kReadingLeeway);  // What others still owe is not to be timed as reading.
  const Duration process_cpu = cpu_time(CLOCK_PROCESS_CPUTIME_ID);
  Stopwatch watch;
  Stopwatch::Lap reading, sleeping;
  bricks_.read(step);
  watch.add_lap_to(reading);
  const double own_share = reading.cpu_s / (to_seconds(cpu_time(CLOCK_PROCESS_CPUTIME_ID) - process_cpu) + 1e-9);
  throttle_.pace(kReadingLeeway);
  watch.add_lap_to(sleeping);
  step.wait_seconds = std::max(reading.wall_s - reading.cpu_s, 0.0);
  step.processor_seconds = reading.cpu_s + std::min(own_share, 1.0) * sleeping.wall_s;
  return reading.cpu_s;
}

void Workshop::probe() {
  malloc_trim(0);                      // All is quiet, so the memory that uploads and frames have freed goes back.
  if (probes_ == 0) painter_.probe();  // The first one builds the scene.
  throttle_.resume();
  throttle_.pace();
  Stopwatch watch;
  Stopwatch::Lap lap;
  const double effort = painter_.probe();
  throttle_.pace();
  watch.add_lap_to(lap);
  const std::scoped_lock lock(mutex_);
  ++probes_;
  per_cpu_second_.drew(effort, lap.cpu_s);
  queue_.probed(effort, lap.wall_s);
  wake();
}

void Workshop::give_way() {
  thread_local Duration cpu_before{};
  const Duration cpu = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  const double piece_s = to_seconds(cpu - std::exchange(cpu_before, cpu)) * throttle_.factor();
  throttle_.pace();
  std::unique_lock lock(mutex_);
  const Time now = other_work_seen_ = Clock::now();
  const Duration rest = from_seconds(piece_s * (1 / kOtherWorkShare - 1));
  other_work_due_ = queue_.is_idle() ? now : std::min(std::max(other_work_due_, now) + rest, now + kLongestWait);
  became_idle_.wait_until(lock, Time(other_work_due_), [this] { return queue_.is_idle(); });
  throttle_.resume();
}

}  // namespace dlvr
