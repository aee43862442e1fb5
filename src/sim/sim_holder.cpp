#include "sim/sim_holder.h"

#include <bit>
#include <cmath>

#include "sim/receipt.h"
#include "sim/sim_gateway.h"
#include "volume/effort.h"

namespace dlvr {
namespace {

// Measured on real holders.
constexpr double kCpuSecondsPerByteRead = 0.6e-9, kBytesPerPixel = 1.2;

// The true effort of a piece is off from the score's estimate by up to this factor, either way.
constexpr double kEffortSpread = 1.5;

// The real timers of the holder and of the gateway's connections.
constexpr double kHeartbeatSeconds = 0.28, kProbeSeconds = 1, kRedialSeconds = 0.5;
constexpr double kQuietSeconds = 0.7, kFailedSeconds = 2;

double fraction_from(uint64_t number) { return static_cast<double>(scramble(number) >> 11) * 0x1p-53; }

}  // namespace

SimHolder::SimHolder(SimWorld& world, HolderId id, std::deque<SimGateway>& gateways)
    : world_(world), id_(id), gateways_(gateways), in_{world.scenario.link_mbit * 125e3}, out_(in_) {}

double SimHolder::speed() const {
  return world_.scenario.core_effort_per_s / (world_.machines[id_].slowdown * further_);
}

void SimHolder::at(Time when, std::function<void()> action) {
  if (life_ % 2 == 0) return;
  world_.timeline.at(when, [this, life = life_, action = std::move(action)]() mutable {
    if (life != life_) return;
    if (world_.timeline.now() < stalled_until_) return at(stalled_until_, std::move(action));
    action();
  });
}

void SimHolder::tell_gateways(double delay_s, const std::function<void(SimGateway&)>& tell) {
  world_.timeline.after(delay_s + world_.scenario.round_trip_ms / 2000, [this, tell] {
    for (SimGateway& gateway : gateways_) tell(gateway);
  });
}

void SimHolder::start() {
  world_.timeline.after(kRedialSeconds, [this, life = life_] {
    if (life != life_ || life_ % 2) return;
    ++life_;
    queue_.probed(speed(), 1);
    warm();
    tell_gateways(0, [this](SimGateway& gateway) { gateway.connected(id_); });
    at(world_.timeline.now() + from_seconds(world_.dice.between(0, kHeartbeatSeconds)), [this] { beat(); });
  });
}

void SimHolder::warm() {
  const Geometry& geometry = world_.geometry;
  for (const RegionKey& region : world_.machines[id_].regions) {
    if (cached_bytes_ > 1e6 * world_.scenario.cache_mb / 2) return;
    const Task task{.blocks = IndexBox::of(geometry.block_at(region.corner)),
                    .levels = std::make_shared<const std::vector<Level>>(1, kCoarsest),
                    .region = region.finest};
    cold_bytes({region.of, geometry}, task, true);
  }
}

void SimHolder::kill() {
  life_ += 2 - life_ % 2;
  world_.machines[id_].ever_failed = true;
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) queue_.cancel_all(gateway);
  queue_.take_answers();
  working_ = false;
  stalled_until_ = {};
  cached_.clear();
  cached_bytes_ = 0;
  tell_gateways(0, [this](SimGateway& gateway) { gateway.set_standing(id_, Standing::failed); });
}

void SimHolder::stall(double seconds) {
  if (life_ % 2 == 0 || world_.timeline.now() < stalled_until_) return;
  world_.machines[id_].ever_failed = true;
  stalled_until_ = world_.timeline.now() + from_seconds(seconds);
  const auto tell_after = [&](double delay_s, Standing standing) {
    if (delay_s > seconds) return;
    tell_gateways(delay_s, [this, standing, life = life_](SimGateway& gateway) {
      if (life == life_) gateway.set_standing(id_, standing);
    });
  };
  tell_after(kQuietSeconds, Standing::doubtful);
  tell_after(kFailedSeconds, Standing::failed);
  tell_after(seconds, Standing::well);
}

void SimHolder::beat() {
  const Time now = world_.timeline.now();
  if (queue_.is_idle() && now > last_measured_ + from_seconds(kProbeSeconds)) {
    last_measured_ = now;
    queue_.probed(1e5, 1e5 / speed());
  }
  queue_.decline_late(now);
  answer();
  tell_gateways(0, [this, load = queue_.load()](SimGateway& gateway) { gateway.note_load(id_, load); });
  at(now + from_seconds(kHeartbeatSeconds), [this] { beat(); });
}

void SimHolder::take_order(Requester gateway, Order order, double bytes) {
  at(in_.carry(bytes, world_.timeline.now()), [this, gateway, order = std::move(order)]() mutable {
    const auto cold = [this](const Subject& subject, const Task& task) { return cold_bytes(subject, task, false); };
    queue_.add(gateway, std::move(order), world_.timeline.now(), cold);
    answer();
    work();
  });
}

void SimHolder::take_cancel(Requester gateway, FrameId frame, std::vector<TaskId> tasks) {
  const Time arrives = in_.carry(4.0 * tasks.size(), world_.timeline.now());
  at(arrives, [this, gateway, frame, tasks = std::move(tasks)] { queue_.cancel(gateway, frame, tasks); });
}

double SimHolder::cold_bytes(const Subject& subject, const Task& task, bool keep) {
  const Geometry& geometry = subject.geometry;
  const int edge = task.region ? region_edge(geometry.block, task.region) : 1;
  LevelCounts cold{};
  for (int64_t n = 0; n < task.blocks.count(); ++n) {
    const Level level = (*task.levels)[n];
    if (level == kMissing || (task.region && n > 0 && level == (*task.levels)[n - 1])) continue;
    const uint64_t unit = geometry.block_id(geometry.cell_around(task.blocks.at(n), edge).low);
    const uint64_t key = uint64_t{subject.timestep.timestep} << 32 | unit << 4 | task.region << 2 | level;
    cold[level] += keep ? cached_.insert(key).second : !cached_.contains(key);
  }
  const double bytes = bytes_drawn_from(geometry, task.blocks, cold, task.region);
  if (keep) cached_bytes_ += bytes;
  if (cached_bytes_ > 2e6 * world_.scenario.cache_mb) {  // So it holds its limit on average.
    cached_.clear();
    cached_bytes_ = 0;
  }
  return bytes;
}

// Returns the bytes that had to be read.
double SimHolder::draw(Slice& slice) {
  const Job& job = *slice.job;
  const Task& task = job.task;
  const uint64_t place = job.subject->geometry.block_id(task.blocks.low);
  slice.absent = fraction_from(place << 16 | id_) < lost_share_;
  world_.machines[id_].ever_failed |= slice.absent;
  if (slice.absent) return 0;
  if (!slice.job->workspace) slice.job->workspace = std::make_shared<Expense>(gateways_[job.requester].expense(job));
  const Expense& whole = *static_cast<Expense*>(job.workspace.get());
  const double part = static_cast<double>(std::popcount(slice.stripes)) / std::popcount(task.stripes);
  slice.effort = part * whole.effort * std::pow(kEffortSpread, 2 * fraction_from(job.frame << 20 | place) - 1);
  slice.packed = Receipt{sizeof(Receipt) + static_cast<size_t>(part * whole.pixels * kBytesPerPixel),
                         job.frame,
                         job.subject->timestep.timestep,
                         task.blocks,
                         checksum(std::as_bytes(std::span(*task.levels))),
                         slice.stripes}
                     .packed();
  if (std::countr_zero(slice.stripes) != std::countr_zero(task.stripes)) return 0;
  return cold_bytes(*job.subject, task, true);
}

void SimHolder::work() {
  if (working_ || !queue_.has_work()) return;
  working_ = true;
  Turn turn = queue_.start_turn();
  const double slowdown = world_.scenario.core_effort_per_s / speed();
  for (Slice& slice : turn.slices) {
    turn.read_seconds += draw(slice) * (1e-6 / world_.scenario.disk_mb_per_s + kCpuSecondsPerByteRead * slowdown);
    turn.draw_seconds += (slice.effort + kEffortPerTask / 2) / speed();
  }
  const double seconds = turn.read_seconds + turn.draw_seconds;
  busy_s_ += seconds / further_;
  at(world_.timeline.now() + from_seconds(seconds), [this, turn = std::move(turn)]() mutable {
    last_measured_ = world_.timeline.now();
    queue_.finish_turn(std::move(turn), last_measured_);
    working_ = false;
    answer();
    work();
  });
}

void SimHolder::answer() {
  for (QueueAnswer& answer : queue_.take_answers()) {
    SimGateway& gateway = gateways_[answer.requester];
    const Time there = out_.carry(answer.result.packed.size(), world_.timeline.now()) +
                       from_seconds(world_.one_way_s(world_.machines[id_].group, gateway.group()));
    at(there, [this, &gateway, load = queue_.load(), result = std::move(answer.result)]() mutable {
      gateway.take(id_, load, std::move(result));
    });
  }
}

}  // namespace dlvr
