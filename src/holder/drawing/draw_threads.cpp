#include "holder/drawing/draw_threads.h"

#include <malloc.h>

#include <cmath>

#include "common/base/page_pool.h"
#include "common/base/priority.h"
#include "common/base/timing.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr int kFirstProbes = 5, kMostProbesInARow = 3;
constexpr Duration kProbeInterval = 3s, kSlowedProbeInterval = 400ms;
constexpr Duration kCountInterval = 30s, kLongestCount = 70ms;
constexpr Duration kLongestStart = 2s;
constexpr double kLongProbeSeconds = 0.007;

// A busy holder spends this share of its drawing on probes.
constexpr double kProbeShare = 0.01;

// After a rest, a probe weighs as much as this much drawing.
constexpr double kProbeWeightSeconds = 0.1;

// Up to this much on top of the drawing, the rest of the process is taken to be the cost of its messages. Those for
// reads, uploads and reductions cannot be put off, and on a slow holder take more than the drawing does.
constexpr double kMostOverhead = 1;

// While frames keep the holder busy, all other work together gets this share of a core, and a piece done this often.
constexpr double kOtherWorkShare = 0.1;
// On a slow holder a piece takes as long as a short frame, so none begins beside a sketch until it has waited so long.
constexpr Duration kLongestWait = 1s;

constexpr Duration kWatchInterval = 40ms;

// Readers hold the store's locks, and read only for work that was accepted. So they yield less.
constexpr int kReadersNiceness = 10;

// Enough for the first tasks after a rest: two of the largest bricks, and a few others.
constexpr size_t kSpareBytesAtRest = 160 << 20;

// More would only make a disk seek.
constexpr int kMostReaders = 4;

// On a slowed holder, reading runs this far ahead of its payment, or it would wait out a whole turn after each step.
// Nothing is gained by it, since whatever is drawn waits for all to be paid.
constexpr Duration kReadingLeeway = 50ms;

class Stopwatch {
 public:
  struct Lap {
    double wall_s = 0, cpu_s = 0;
    double wait_s() const { return std::max(wall_s - cpu_s, 0.0); }
  };

  Lap lap() {
    const Stopwatch before = std::exchange(*this, {});
    return {to_seconds(wall_ - before.wall_), to_seconds(cpu_ - before.cpu_)};
  }

 private:
  Time wall_ = Clock::now();
  Duration cpu_ = cpu_time(CLOCK_THREAD_CPUTIME_ID);
};

}  // namespace

// Times one thread's spells of work, back to back. Injected slowness strikes at the end of each, as the loss of the
// core to another program would, and only the clocks tell of it.
class DrawThreads::SpellTimer {
 public:
  explicit SpellTimer(Throttle& throttle, Duration leeway = {}) : throttle_(throttle), leeway_(leeway) { end(); }

  Spell end() {
    const Duration process_cpu_before = std::exchange(process_cpu_, throttle_.process_cpu_time());
    throttle_.pace(leeway_);
    const Stopwatch::Lap lap = watch_.lap();
    return {lap.wall_s, 0, lap.cpu_s, to_seconds(process_cpu_ - process_cpu_before)};
  }

 private:
  Throttle& throttle_;
  const Duration leeway_;
  Duration process_cpu_{};
  Stopwatch watch_;
};

DrawThreads::DrawThreads(int most_threads, bool yields, BrickCache& brick_cache, BrickReader& bricks,
                         Throttle& throttle, std::function<void()> answers_ready)
    : yields_(yields),
      bricks_(bricks),
      throttle_(throttle),
      answers_ready_(std::move(answers_ready)),
      queue_(1, brick_cache, std::bind_front(&BrickReader::look_up, &bricks)),
      processor_(most_threads) {
  Lock lock(mutex_);
  follow_meter();
  for (int n = 0; n < std::min(most_threads, kMostReaders); ++n)
    readers_.emplace_back([this, n](const std::stop_token& stop) { read(stop, n); });
  if (is_watched_at_all()) watcher_ = std::jthread([this] { watch(); });
  became_idle_.wait_for(lock, kLongestStart, [this] { return measured_; });
}

DrawThreads::~DrawThreads() {
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
  alert_watcher();
}

void DrawThreads::wake() {
  if (!queue_.has_sketch()) sketches_ended_.notify_all();
  if (measured_ && queue_.has_work()) {
    work_arrived_.notify_all();
    alert_watcher();
  }
  if (measured_ && queue_.has_reading()) reading_arrived_.notify_all();
}

// Drawing threads are made when they are first needed.
void DrawThreads::follow_meter() {
  const int threads = processor_.threads();
  if (threads > 1 && queue_.threads() == 1) threads_grew_.notify_all();
  queue_.set_threads(processor_.side_by_side());
  for (int n = drawers_.size(); n < threads && !stopping_; ++n) {
    drawers_.emplace_back([this, n](const std::stop_token& stop) { work(stop, n); });
  }
}

// The one thread here that keeps its priority, so that it can speak for those that do not get to run.
void DrawThreads::watch() {
  for (Duration cpu_before{};;) {
    is_watched_.wait(false);
    Lock lock(mutex_);
    if (stopping_) return;
    const Time began = Clock::now();
    has_rested_ = !wants_core();
    lock.unlock();
    std::this_thread::sleep_for(kWatchInterval);
    lock.lock();
    const Duration cpu = drawing_clocks_.cpu_time();
    const bool may_have_waited = wants_core() && !has_rested_ && !throttle_.has_held_since(began);
    starvation_.watched(may_have_waited ? to_seconds(Clock::now() - began) : 0,
                        to_seconds(cpu - std::exchange(cpu_before, cpu)));
    is_watched_ = wants_core() || stopping_;
    queue_.set_starvation({starvation_.wait_s(), StarvationMeter::kStillShare * processor_.effort_per_cpu_s()});
    if (starvation_.wait_s() > 0) queue_.decline_late(Clock::now());
    if (queue_.has_answers()) answers_ready_();
  }
}

void DrawThreads::alert_watcher() {
  if (is_watched_at_all() && !is_watched_.exchange(true)) is_watched_.notify_one();
}

DrawThreads::SpellTimer DrawThreads::start_timer(Lock& lock) {
  lock.unlock();
  const TimedStep step("catch_up");  // A slowed holder pays here for its reading and its messages.
  throttle_.resume();
  const SpellTimer timer(throttle_);
  lock.lock();
  return timer;
}

void DrawThreads::work(const std::stop_token& stop, int number) {
  const auto is_wanted = [&] { return number < processor_.threads(); };
  const auto has_turn = [this] { return measured_ && queue_.has_work(); };
  const auto has_work = [&] { return has_turn() || Clock::now() < counting_until_; };
  const ThreadClocks::Member member(drawing_clocks_);
  if (yields_) run_only_on_idle_cores();
  Lock lock(mutex_);
  if (number == 0) measure(lock);
  while (threads_grew_.wait(lock, stop, is_wanted) && !stop.stop_requested()) {
    has_rested_ = has_rested_ || !wants_core();
    if (!work_arrived_.wait_for(lock, stop, number == 0 ? probe_interval() : 1h, has_work)) {
      if (number == 0 && !stop.stop_requested()) measure(lock);
      continue;
    }
    if (!is_wanted()) continue;
    for (SpellTimer timer = start_timer(lock); is_wanted() && has_work() && !stop.stop_requested(); follow_meter()) {
      const bool is_probe_due = kProbeShare * effort_since_probe_ > probe_effort_;
      has_turn() && !is_probe_due ? take_turn(lock, timer) : processor_.ran(probe(lock, timer));
    }
    if (queue_.is_idle()) became_idle_.notify_all();
  }
}

// A slice's effort is what the probe would have got through in its processor time. So a view that is costly to draw
// shows as much effort, and not as a slow holder.
void DrawThreads::take_turn(Lock& lock, SpellTimer& timer) {
  Turn turn = queue_.start_turn();
  const double effort_per_cpu_s = processor_.effort_per_cpu_s();
  const int running_before = ++running_;
  lock.unlock();
  double decoding_cpu_s = 0, wait_s = 0;
  std::vector<std::string> slices;
  for (Slice& slice : turn.slices) {
    task_renderer_.learn_optics(slice);
    Stopwatch watch;
    wait_s += task_renderer_.prepare(slice);
    const double own_decoding_cpu_s = watch.lap().cpu_s;
    decoding_cpu_s += own_decoding_cpu_s;
    task_renderer_.draw(slice, [&] { pause_turn(*slice.job, timer); });
    slice.effort = watch.lap().cpu_s * effort_per_cpu_s;
    if (!are_timings_on()) continue;
    slices.push_back(fmt::format("{}:{}:{}:{:.5f}:{:.5f}", slice.job->requester, slice.job->frame, slice.job->task.id,
                                 own_decoding_cpu_s, slice.effort / effort_per_cpu_s));
  }
  Spell spell = timer.end();
  note_timing("turn took={:.5f} slices={}", spell.wall_s, fmt::join(slices, ","));
  spell.wait_s = wait_s;
  lock.lock();
  spell.running = std::max(running_before, running_--);
  processor_.ran(spell);
  follow_meter();

  const double others = spell.running == 1 ? spell.process_cpu_s / std::max(spell.own_cpu_s, 1e-9) - 1 : 0;
  const double overhead = processor_.threads() == 1 ? std::clamp(others, 0.0, kMostOverhead) : 0;
  turn.draw_seconds = (1 + overhead) * turn.effort() / effort_per_cpu_s / processor_.share();
  turn.decode_seconds = decoding_cpu_s / processor_.share();
  effort_since_probe_ += turn.effort();
  queue_.finish_turn(std::move(turn), Clock::now());
  wake();
  if (!queue_.has_answers()) return;
  lock.unlock();  // The thread that this wakes may take its core, and needs the lock.
  answers_ready_();
  lock.lock();
}

// A stripe cannot be put down, so work that should come before it is drawn by a stand-in while this thread waits.
void DrawThreads::pause_turn(const Job& job, SpellTimer& timer) {
  throttle_.pace();
  Lock lock(mutex_);
  const auto is_overtaken = [&] { return !stopping_ && queue_.has_work_before(job); };
  if (!is_overtaken()) return;
  --running_;
  lock.unlock();
  std::jthread([&] {
    const ThreadClocks::Member member(drawing_clocks_);
    Lock own_lock(mutex_);
    for (SpellTimer own_timer = start_timer(own_lock); is_overtaken();) take_turn(own_lock, own_timer);
  }).join();
  timer.end();  // The wait says nothing about the holder's speed.
  lock.lock();
  ++running_;
}

// It waits for the first probes, which it measures its own work by.
void DrawThreads::read(const std::stop_token& stop, int number) {
  const auto is_wanted = [&] { return number < processor_.threads(); };
  const auto has_reading = [this] { return measured_ && queue_.has_reading(); };
  if (yields_) be_nicer_by(kReadersNiceness);
  Lock lock(mutex_);
  while (threads_grew_.wait(lock, stop, is_wanted) && !stop.stop_requested()) {
    if (!has_reading()) {
      if (reading_arrived_.wait(lock, stop, has_reading)) throttle_.resume();
      continue;
    }
    ReadStep step = queue_.start_read();
    lock.unlock();
    const double cpu_s = take_step(step);
    lock.lock();
    step.effort = cpu_s * processor_.effort_per_cpu_s();
    other_work_seen_ = Clock::now();
    queue_.finish_read(step, other_work_seen_);
    wake();
    if (queue_.has_answers()) answers_ready_();
  }
}

// Returns the processor time of the reading.
double DrawThreads::take_step(ReadStep& step) {
  SpellTimer timer(throttle_, kReadingLeeway);
  Stopwatch watch;
  bricks_.read(step);
  step.wait_seconds = watch.lap().wait_s();
  Spell spell = timer.end();
  spell.wait_s = step.wait_seconds;
  step.processor_seconds = spell.own_cpu_s / ProcessorMeter::share_in(spell);
  note_timing("read line={} frame={} task={} took={:.5f} disk={:.5f} cpu={:.5f} bytes={}", step.job->requester,
              step.job->frame, step.job->task.id, spell.wall_s, step.wait_seconds, spell.own_cpu_s, step.bytes);
  return spell.own_cpu_s;
}

Duration DrawThreads::probe_interval() const {
  const HolderLoad load = queue_.load();
  return load.speed < load.usual_speed / 2 || starvation_.wait_s() > 0 ? kSlowedProbeInterval : kProbeInterval;
}

DrawThreads::Spell DrawThreads::probe(Lock& lock, SpellTimer& timer) {
  effort_since_probe_ = 0;
  const int running_before = ++running_;
  lock.unlock();
  alert_watcher();
  const TimedStep step("probe");
  Stopwatch watch;
  const double effort = task_renderer_.probe();
  const double cpu_s = watch.lap().cpu_s;
  Spell spell = timer.end();
  lock.lock();
  spell.running = std::max(running_before, running_--);
  processor_.probed(probe_effort_ = effort, cpu_s);
  return spell;
}

// A thread that wakes up is granted a few milliseconds even on a core that is taken, and one probe would fit into
// those.
DrawThreads::Spell DrawThreads::long_probe(Lock& lock, SpellTimer& timer) {
  const Time began = Clock::now();
  Spell all = probe(lock, timer);
  while (all.own_cpu_s < kLongProbeSeconds && !stopping_ && !queue_.has_work() && !throttle_.has_held_since(began)) {
    const Spell one = probe(lock, timer);
    all = {all.wall_s + one.wall_s, 0, all.own_cpu_s + one.own_cpu_s, all.process_cpu_s + one.process_cpu_s,
           std::max(all.running, one.running)};
  }
  return all;
}

// At the start, and after a rest. A probe that is slow is repeated, since it may only have lost its core for a moment.
void DrawThreads::measure(Lock& lock) {
  if (Clock::now() > other_work_seen_ + kProbeInterval && starvation_.wait_s() == 0) {
    lock.unlock();
    malloc_trim(0);  // All is quiet, so the memory that uploads and frames have freed goes back.
    PagePool::shared().trim_to(kSpareBytesAtRest);
    if (!measured_) task_renderer_.probe();  // The first one builds the scene.
    lock.lock();
  }
  const bool was_slowed = probe_interval() == kSlowedProbeInterval;
  const double expected = std::min(processor_.cores(), 1.0);
  SpellTimer timer = start_timer(lock);
  std::vector<Spell> spells{long_probe(lock, timer)};
  const auto is_odd = [&] { return std::abs(std::log(ProcessorMeter::share_in(spells.back()) / expected)) > 0.3; };
  while (std::ssize(spells) < (!measured_ ? kFirstProbes : is_odd() ? kMostProbesInARow : 1)) {
    spells.push_back(long_probe(lock, timer));
  }
  std::ranges::sort(spells, {}, ProcessorMeter::share_in);
  const Spell& middle = spells[spells.size() / 2];
  processor_.ran(middle, true);
  follow_meter();

  const bool is_due = !measured_ || was_slowed || Clock::now() > counted_ + kCountInterval;
  if (is_due && ProcessorMeter::share_in(middle) >= ProcessorMeter::kWholeShare) count_cores(lock);
  const double cores = std::max(processor_.cores(), ProcessorMeter::share_in(middle));
  queue_.probed(kProbeWeightSeconds * processor_.effort_per_cpu_s() * cores / processor_.side_by_side(),
                kProbeWeightSeconds);
  measured_ = true;
  became_idle_.notify_all();
  wake();
}

// All threads probe at once.
void DrawThreads::count_cores(Lock& lock) {
  counted_ = Clock::now();
  counting_until_ = counted_ + kLongestCount;
  work_arrived_.notify_all();
  const auto is_open = [this] { return processor_.could_grow() && !(measured_ && queue_.has_work()); };
  for (SpellTimer timer = start_timer(lock); Clock::now() < counting_until_ && is_open(); follow_meter())
    processor_.ran(probe(lock, timer));
  counting_until_ = {};
}

void DrawThreads::give_way() {
  if (yields_) be_nicer_by(kNicest);
  thread_local Duration cpu_before{};
  const Duration cpu = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  const double piece_cpu_s = to_seconds(cpu - std::exchange(cpu_before, cpu));
  throttle_.pace();
  Lock lock(mutex_);
  const Time now = other_work_seen_ = Clock::now();
  const Duration rest = from_seconds(piece_cpu_s / std::min(processor_.cores(), 1.0) * (1 / kOtherWorkShare - 1));
  other_work_due_ = queue_.is_idle() ? now : std::min(std::max(other_work_due_, now) + rest, now + kLongestWait);
  became_idle_.wait_until(lock, Time(other_work_due_), [this] { return queue_.is_idle(); });
  sketches_ended_.wait_until(lock, now + kLongestWait, [this] { return !queue_.has_sketch(); });
  throttle_.resume();
}

}  // namespace dlvr
