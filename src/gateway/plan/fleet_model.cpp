#include "gateway/plan/fleet_model.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

// One swamped holder says little about the fleet, so no wait counts as longer than this.
constexpr double kLongestWaitSeconds = 2;

// Of the room on a gateway's link and loop, for a frame beyond its user's share.
constexpr double kShareForExtras = 0.15;
constexpr double kStarvedSlowdown = 20;
// A pass waits for its last task, which is later than the mean.
constexpr double kLastOverMean = 3;
// An order may be this long, beyond the round trip, in showing up in a holder's reports.
constexpr Duration kReportLag = std::chrono::milliseconds(15);
// How long a holder's usual waits remember, and the wait below which holders count alike.
constexpr double kUsualWaitMemorySeconds = 3, kShortWaitSeconds = 0.02;

// By kHolders and kDisks.
std::array<double, 2> waits_of(const HolderModel& holder, Priority priority, Time now) {
  const auto bounded = [&](const Backlog& part) { return std::min(part.wait_s(priority, now), kLongestWaitSeconds); };
  return {std::max(bounded(holder.processor), bounded(holder.link)), bounded(holder.disk)};
}

}  // namespace

void Backlog::book(Priority priority, double seconds, Time now) {
  for (Time& end : std::span(free_at).subspan(static_cast<size_t>(priority)))
    end = std::max(end, now) + from_seconds(std::min(seconds, 1e4));
}

bool HolderModel::has_reported_orders() const { return last_heard >= last_booked + round_trip + kReportLag; }

// A spell with few tasks mostly shows the loop's other work, so each counts by its tasks.
void LoopModel::note_busy(double seconds) {
  constexpr double kTellingTasks = 1000;
  if (const double tasks = std::exchange(ended_, 0); tasks > 0)
    task_s_ = std::lerp(task_s_, seconds / tasks, std::pow(tasks / (tasks + kTellingTasks), 2));
}

// The loop knows no priorities. But patient tasks are answered when other work leaves time, maybe minutes from now. And
// the answers that are not due soon are spread over seconds, so a sketch meets only some of them.
double LoopModel::backlog_s(Priority priority) const {
  constexpr double kShareMetBySketch = 0.25;
  const auto [urgent, pressing, normal, background, patient] = open_;
  const double distant = (priority == Priority::urgent ? kShareMetBySketch : 1) * (normal + background);
  return (urgent + pressing + distant + (priority == Priority::patient ? patient : 0)) * task_s() + lag_s_;
}

FleetModel FleetModel::snapshot(Style style) const {
  FleetModel copy = *this;
  copy.rates = rates.with_own(style);
  return copy;
}

void FleetModel::make_room_for(HolderId id) {
  if (id < holders_.size()) return;
  holders_.resize(id + 1);
  names_.resize(id + 1);
}

void FleetModel::set_holder(HolderId id, const std::string& name, Standing standing, Duration round_trip) {
  make_room_for(id);
  names_[id] = name;
  holders_[id].standing = standing;
  holders_[id].round_trip = round_trip;
}

void FleetModel::set_group(HolderId id, const std::string& group) {
  make_room_for(id);
  holders_[id].group = groups_.try_emplace(group, groups_.size() + 1).first->second;
}

void FleetModel::note_load(HolderId id, const HolderLoad& load, Time now) {
  LargeBricks bricks = load.bricks;
  bricks.sort();
  const bool has_bricks = !bricks.warm.empty() || !bricks.coming.empty();
  note_load(id, load, has_bricks ? std::make_shared<const LargeBricks>(std::move(bricks)) : nullptr, now);
}

void FleetModel::note_load(HolderId id, const HolderLoad& load, std::shared_ptr<const LargeBricks> bricks, Time now) {
  make_room_for(id);
  HolderModel& holder = holders_[id];
  if (load.speed > 0) holder.speed = std::max(load.speed, 1e3);
  holder.is_starved = kStarvedSlowdown * load.speed < load.usual_speed;
  holder.last_heard = now;
  prices.note_market(load.market);
  holder.reads = load.reads;
  holder.link_s_per_byte = load.link_bytes_per_s > 0 ? 1 / load.link_bytes_per_s : 0;
  holder.bricks.set(std::move(bricks));
  const bool orders_unseen = !holder.has_reported_orders();
  const auto update = [&](Time& free_at, double backlog_s) {
    const Time reported = now + from_seconds(std::min(backlog_s, 1e4)) - holder.round_trip;
    free_at = orders_unseen ? std::max(reported, free_at) : reported;
  };
  for (int priority = 0; priority < kPriorities; ++priority) {
    update(holder.processor.free_at[priority], load.backlog_s[priority]);
    update(holder.disk.free_at[priority], load.read_backlog_s[priority]);
    update(holder.link.free_at[priority], (load.unsent_bytes + load.backlog_bytes[priority]) * holder.link_s_per_byte);
  }
}

void FleetModel::add_region(const RegionKey& region, HolderId id) {
  make_room_for(id);
  regions_->announce(id, {&region, 1}, {});
}

double FleetModel::capacity() const {
  double sum = 0;
  for (const HolderModel& holder : holders_) sum += holder.standing == Standing::well ? holder.speed : 0;
  return std::max(sum, 1.0);
}

Seconds FleetModel::backlog(Priority priority, Time now) const {
  double drawing = 0, reading = 0;
  for (const HolderModel& holder : holders_) {
    if (holder.standing != Standing::well) continue;
    const auto waits = waits_of(holder, priority, now);
    drawing += holder.speed * waits[kHolders];
    reading += holder.speed * waits[kDisks];
  }
  const double all = capacity();
  return {drawing / all, reading / all, link.backlog_s(priority, now), loop.backlog_s(priority)};
}

double FleetModel::queued_s(Priority priority, Time now) const {
  double sum = 0;
  for (const HolderModel& holder : holders_) {
    if (holder.standing == Standing::well && !holder.is_starved)
      sum += holder.speed * waits_of(holder, priority, now)[kHolders];
  }
  return sum / capacity();
}

Seconds FleetModel::backlog_where_wanted(Priority priority, Time now) const {
  std::array<double, 2> sums{}, weights{1, 1};
  for (const HolderModel& holder : holders_) {
    if (holder.standing != Standing::well) continue;
    const auto waits = waits_of(holder, priority, now);
    for (const Resource shared : {kHolders, kDisks}) {
      const double weight =
          holder.speed * std::pow(1 + holder.usual_wait_s[shared] / kShortWaitSeconds, tuning.crowding);
      sums[shared] += weight * waits[shared];
      weights[shared] += weight;
    }
  }
  return {sums[kHolders] / weights[kHolders], sums[kDisks] / weights[kDisks], link.backlog_s(priority, now),
          loop.backlog_s(priority)};
}

Tariff FleetModel::tariff(Priority priority, double time_s, double all_s, bool is_extra, Time now) const {
  Seconds waits = backlog_where_wanted(priority, now);
  waits[kHolders] += hidden_wait_s_ / kLastOverMean;
  Tariff tariff = prices.tariff(waits, time_s, all_s, tuning);
  // Holders put such work last, but a gateway's link and loop know no priorities.
  for (const Resource own : {kGatewayLink, kGatewayLoop}) {
    if (is_extra) tariff.room[own] = kShareForExtras * time_s - waits[own];
  }
  return tariff;
}

void FleetModel::sample(const Overdue& overdue, const Overdue& of_sketches, Time now) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(sampled_, now), std::chrono::milliseconds(200));
  link.recover(elapsed);
  // A few tasks may be late for reasons of their own.
  constexpr double kFewTasks = 50, kFadeSeconds = 0.5;
  const auto follow = [&](double& wait_s, const Overdue& tasks) {
    wait_s = std::max(kLastOverMean * tasks.seconds / (tasks.tasks + kFewTasks),
                      wait_s * std::exp(-to_seconds(elapsed) / kFadeSeconds));
  };
  follow(hidden_wait_s_, overdue);
  follow(hidden_sketch_wait_s_, of_sketches);
  double urgent = 0;
  const double kept = std::exp(-to_seconds(elapsed) / kUsualWaitMemorySeconds);
  for (HolderModel& holder : holders_) {
    const auto waits = waits_of(holder, Priority::normal, now);
    for (const Resource shared : {kHolders, kDisks})
      holder.usual_wait_s[shared] = std::lerp(waits[shared], holder.usual_wait_s[shared], kept);
    const bool is_busy = holder.processor.wait_s(Priority::urgent, now) + holder.disk.wait_s(Priority::urgent, now) > 0;
    holder.urgent_share = std::lerp(is_busy ? 1.0 : 0.0, holder.urgent_share, kept);
    if (holder.standing == Standing::well && is_busy) urgent += holder.speed;
  }
  urgent_share_ = std::lerp(urgent / capacity(), urgent_share_, std::exp(-to_seconds(elapsed) / kLongestWaitSeconds));
  Seconds waits = backlog_where_wanted(Priority::normal, now);
  waits[kHolders] += hidden_wait_s_;
  prices.follow(waits, elapsed, tuning);
}

}  // namespace dlvr
