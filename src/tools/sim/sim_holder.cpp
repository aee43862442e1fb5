#include "tools/sim/sim_holder.h"

#include <bit>
#include <cmath>
#include <set>

#include "common/volume/effort.h"
#include "tools/sim/receipt.h"
#include "tools/sim/sim_gateway.h"

namespace dlvr {
namespace {

// Measured on real holders: see journal/simulator-at-full-size.md.
constexpr double kCpuSecondsPerByteDecoded = 0.54e-9, kThriftyShare = 0.7;
// Drawing from a large brick takes this much more than the score expects, for each byte that was decoded.
constexpr double kCpuSecondsPerLargeByteDrawn = 0.75e-9;
constexpr double kTrueEffortPerTask = 25'000;  // Besides its messages.
// Waking up is most of a message's cost, so those that leave together cost less.
constexpr double kShareOfFurtherMessage = 0.5;

// The true effort of a piece is off from the score's estimate by up to this factor, either way.
constexpr double kEffortSpread = 1.5;

// The real timers of the holder and of the gateway's connections.
constexpr double kHeartbeatSeconds = 0.28, kProbeSeconds = 1, kRedialSeconds = 0.5;
constexpr double kQuietSeconds = 0.7, kFailedSeconds = 2;

// Haze, which is nowhere clear, is far smoother than surfaces. Rays that will be enlarged are packed more finely.
double bytes_per_pixel(const View& view) {
  const bool is_haze = std::ranges::min(view.transfer.points, {}, &TransferPoint::opacity).opacity > 0;
  return (is_haze ? 0.63 : 2.2) * (view.fewer_rays ? 1.3 : 1);
}

double fraction_from(uint64_t number) { return static_cast<double>(scramble(number) >> 11) * 0x1p-53; }

}  // namespace

SimHolder::SimHolder(SimWorld& world, HolderId id, std::deque<SimGateway>& gateways)
    : world_(world),
      id_(id),
      gateways_(gateways),
      brick_cache_(1e6 * world.scenario.cache_mb),
      in_{world.scenario.link_mbit * 125e3},
      out_(in_) {}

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

void SimHolder::tell_load() {
  tell_gateways(0, [this, load = queue_.load()](SimGateway& gateway) { gateway.note_load(id_, load); });
}

void SimHolder::start() {
  world_.timeline.after(kRedialSeconds, [this, life = life_] {
    if (life != life_ || life_ % 2) return;
    ++life_;
    queue_.probed(speed(), 1);
    warm(life_ == 1);
    tell_gateways(0, [this](SimGateway& gateway) { gateway.connected(id_); });
    at(world_.timeline.now() + from_seconds(world_.dice.between(0, kHeartbeatSeconds)), [this] { beat(); });
  });
}

// A run begins with holders that have been up for long enough to have read ahead.
void SimHolder::warm(bool at_once) {
  for (const RegionKey& region : world_.machines[id_].regions) {
    if (!region.is_bundle()) queue_.prefetch_region(world_.geometry, region);
  }
  while (at_once && queue_.has_reading()) queue_.finish_read(read(), world_.timeline.now());
  work();
}

void SimHolder::kill() {
  life_ += 2 - life_ % 2;
  world_.machines[id_].ever_failed = true;
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) queue_.cancel_all(gateway);
  queue_.take_answers();
  if (reading_) {
    reading_->failure = ResultKind::absent;
    queue_.finish_read(*std::exchange(reading_, std::nullopt), world_.timeline.now());
  }
  drawing_ = false;
  stalled_until_ = processor_free_at_ = {};
  brick_cache_.clear();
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
  work();
  tell_load();
  at(now + from_seconds(kHeartbeatSeconds), [this] { beat(); });
}

void SimHolder::take_order(Requester gateway, Order order, double bytes) {
  at(in_.carry(bytes, world_.timeline.now()), [this, gateway, order = std::move(order)]() mutable {
    queue_.add(gateway, std::move(order), world_.timeline.now());
    pay_for_messages(1);
    if (news_.is_news(queue_.load(), gateways_.size(), world_.timeline.now())) {
      pay_for_messages(kShareOfFurtherMessage * gateways_.size());
      tell_load();
    }
    answer();
    work();
  });
}

void SimHolder::take_cancel(Requester gateway, FrameId frame, std::vector<TaskId> tasks) {
  const Time arrives = in_.carry(4.0 * tasks.size(), world_.timeline.now());
  at(arrives, [this, gateway, frame, tasks = std::move(tasks)] {
    queue_.cancel(gateway, frame, tasks);
    pay_for_messages(1);
    work();
  });
}

bool SimHolder::lacks(BlockId corner) {
  const bool lost = fraction_from(uint64_t{corner} << 16 | id_) < lost_share_;
  world_.machines[id_].ever_failed |= lost;
  return lost;
}

// Each level's tiles are twice as wide as the last one's, so a surface meets twice the share of them.
double SimHolder::share_needed(const Job& job, const BrickKey& key) const {
  const Geometry& geometry = job.subject->geometry;
  double blocks = 0;
  for_each_drawn_block(geometry, job.task, [&](const DrawnBlock& block) {
    if (block.level != key.level || (!key.region && block.id != key.corner)) return;
    const double seen = std::min(gateways_[job.requester].share_seen(job.frame, block) * (1 << key.level), 1.0);
    blocks += block.box.is_part() && key.part == kWholeBlock ? seen / 8 : seen;
  });
  const int edge = key.region ? region_edge(geometry.block, key.region) : 1;
  return blocks / geometry.cell_around(geometry.block_at(key.corner), edge).count();
}

// Returns the bytes that had to be decoded.
double SimHolder::draw(Slice& slice) {
  const Job& job = *slice.job;
  const Task& task = job.task;
  const uint64_t place = corner_of(job.subject->geometry, task);
  if (lacks(place)) slice.failure = ResultKind::absent;
  if (slice.failure) return 0;
  size_t decoded_bytes = 0;
  if (!job.workspace) {
    Expense expense = gateways_[job.requester].expense(job);
    for (const Fetch& fetch : job.fetches) {
      decoded_bytes += fetch.state.decoded_bytes;
      if (fetch.is_large())
        expense.effort += fetch.state.decoded_bytes * kCpuSecondsPerLargeByteDrawn * world_.scenario.core_effort_per_s;
    }
    slice.job->workspace = std::make_shared<Expense>(expense);
  }
  const Expense& whole = *static_cast<Expense*>(job.workspace.get());
  const double part = static_cast<double>(std::popcount(slice.stripes)) / std::popcount(task.stripes);
  slice.effort = part * whole.effort * std::pow(kEffortSpread, 2 * fraction_from(job.frame << 20 | place) - 1);
  slice.packed =
      Receipt{sizeof(Receipt) + static_cast<size_t>(part * whole.pixels * bytes_per_pixel(job.subject->view) *
                                                    (task.thrifty ? kThriftyShare : 1)),
              job.frame,
              job.subject->timestep.timestep,
              task.id,
              slice.stripes,
              job.subject->view.rays()}
          .packed();
  return decoded_bytes;
}

ReadStep SimHolder::read() {
  ReadStep step = queue_.start_read();
  if (lacks(step.fetch->key.corner)) step.failure = ResultKind::absent;
  if (step.failure) return step;
  step.effort = disk_.read(step) * world_.scenario.core_effort_per_s;
  step.processor_seconds = step.effort / speed();
  return step;
}

// Gives the time at which the processor will have done this and all before it.
Time SimHolder::use_processor(double seconds) {
  busy_s_ += seconds / further_;
  return processor_free_at_ = std::max(processor_free_at_, world_.timeline.now()) + from_seconds(seconds);
}

void SimHolder::pay_for_messages(double count) {
  const double seconds = count * world_.scenario.message_us * 1e-6 * slowdown();
  use_processor(seconds);
  messages_ += count;
  if (drawing_) message_s_ += seconds;
}

void SimHolder::work() {
  if (!drawing_ && queue_.has_work()) take_turn();
  if (!reading_ && queue_.has_reading()) take_read_step();
}

void SimHolder::take_turn() {
  drawing_ = true;
  Turn turn = queue_.start_turn();
  for (Slice& slice : turn.slices) {
    turn.decode_seconds += draw(slice) * kCpuSecondsPerByteDecoded * slowdown();
    turn.draw_seconds += (slice.effort + kTrueEffortPerTask) / speed();
  }
  const Time end = use_processor(turn.decode_seconds + turn.draw_seconds);
  at(end, [this, turn = std::move(turn)]() mutable {
    // As a real holder measures it.
    const double overhead = std::exchange(message_s_, 0) / (turn.decode_seconds + turn.draw_seconds);
    turn.draw_seconds = (1 + std::min(overhead, 1.0)) * turn.effort() / speed();
    last_measured_ = world_.timeline.now();
    queue_.finish_turn(std::move(turn), last_measured_);
    answer();
    drawing_ = false;
    work();
  });
}

// Beside a turn it gets half of the processor, and the next turn makes up for that half.
void SimHolder::take_read_step() {
  reading_ = read();
  bytes_read_ += reading_->bytes;
  const double processor_s = reading_->processor_seconds;
  use_processor(processor_s);
  at(world_.timeline.now() + from_seconds(reading_->wait_seconds + processor_s * (drawing_ ? 2 : 1)), [this] {
    queue_.finish_read(*std::exchange(reading_, std::nullopt), world_.timeline.now());
    answer();
    work();
  });
}

void SimHolder::answer() {
  std::set<Requester> told;
  for (QueueAnswer& answer : queue_.take_answers()) {
    if (told.insert(answer.requester).second) pay_for_messages(1);
    SimGateway& gateway = gateways_[answer.requester];
    const Duration delay = out_.carry(answer.result.packed.size(), world_.timeline.now()) - world_.timeline.now();
    const Time there =
        world_.timeline.now() + delay + from_seconds(world_.one_way_s(world_.machines[id_].group, gateway.group()));
    at(there, [this, &gateway, delay, load = queue_.load(), result = std::move(answer.result)]() mutable {
      gateway.take(id_, load, std::move(result), delay);
    });
  }
}

}  // namespace dlvr
