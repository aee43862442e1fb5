#include "plan/fleet_model.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

constexpr double kUsualSeconds = 2.5;
constexpr double kLongestUsualWait = 2;
constexpr double kWeightOfFloor = 0.1;
constexpr double kCompanySeconds = 0.003;

// An order may be this long, beyond the round trip, in showing up in a holder's reports.
constexpr Duration kReportLag = std::chrono::milliseconds(15);

}  // namespace

void HolderModel::book(Priority priority, double seconds, double disk_seconds, Time now) {
  for (size_t later = static_cast<size_t>(priority); later < free_at.size(); ++later) {
    free_at[later] = std::max(free_at[later], now) + from_seconds(seconds);
    disk_free_at[later] = std::max(disk_free_at[later], now) + from_seconds(disk_seconds);
  }
  last_booked = now;
}

void HolderModel::expect(std::span<const BrickTag> coming) {
  if (coming.empty()) return;
  LargeBricks more = bricks ? *bricks : LargeBricks{};
  more.coming.insert(more.coming.end(), coming.begin(), coming.end());
  bricks = std::make_shared<const LargeBricks>(std::move(more));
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

void FleetModel::note_load(HolderId id, const HolderLoad& load, Time now) {
  make_room_for(id);
  HolderModel& holder = holders_[id];
  if (load.speed > 0) holder.speed = std::max(load.speed, 1e3);
  holder.read_s_per_byte = load.read_s_per_byte;
  holder.cold_s_per_byte = load.cold_s_per_byte;
  holder.read_effort_per_byte = load.read_effort_per_byte;
  const bool has_bricks = !load.bricks.warm.empty() || !load.bricks.coming.empty();
  holder.bricks = has_bricks ? std::make_shared<const LargeBricks>(load.bricks) : nullptr;
  const bool orders_unseen = now < holder.last_booked + holder.round_trip + kReportLag;
  const auto update = [&](Time& free_at, double backlog_s) {
    const Time reported = now + from_seconds(backlog_s) - holder.round_trip;
    free_at = orders_unseen ? std::max(reported, free_at) : reported;
  };
  for (int priority = 0; priority < kPriorities; ++priority) {
    update(holder.free_at[priority], load.backlog_s[priority]);
    update(holder.disk_free_at[priority], load.read_backlog_s[priority]);
  }
}

void FleetModel::add_region(const RegionKey& region, HolderId id) {
  make_room_for(id);
  std::vector<HolderId>& holders = regions_[region];
  if (std::ranges::find(holders, id) == holders.end()) holders.push_back(id);
}

void FleetModel::remove_region(const RegionKey& region, HolderId id) {
  const auto found = regions_.find(region);
  if (found != regions_.end() && std::erase(found->second, id) && found->second.empty()) regions_.erase(found);
}

void FleetModel::remove_regions(HolderId id) {
  for (auto& [region, holders] : regions_) std::erase(holders, id);
  std::erase_if(regions_, [](const auto& entry) { return entry.second.empty(); });
}

const std::vector<HolderId>& FleetModel::region_holders(const RegionKey& region) const {
  static const std::vector<HolderId> kNone;
  const auto found = regions_.find(region);
  return found == regions_.end() ? kNone : found->second;
}

double FleetModel::capacity() const {
  double sum = 0;
  for (const HolderModel& holder : holders_) sum += holder.standing == Standing::well ? holder.speed : 0;
  return std::max(sum, 1.0);
}

double FleetModel::backlog_s(Priority priority, double most_s, Time now) const {
  double effort_waiting = 0;
  for (const HolderModel& holder : holders_) {
    if (holder.standing != Standing::well) continue;
    const Time free_at = std::max(holder.free_for(priority, now), holder.disk_free_for(priority, now));
    effort_waiting += holder.speed * std::min(to_seconds(free_at - now), most_s);
  }
  return effort_waiting / capacity();
}

void FleetModel::note_arrival(const Demand& floor, bool others_expected, Time now) {
  const double weight = usual_floor_.effort > 0 ? kWeightOfFloor : 1;
  usual_floor_ = {std::lerp(usual_floor_.effort, floor.effort, weight),
                  std::lerp(usual_floor_.bytes, floor.bytes, weight)};
  const bool has_company =
      others_expected ||
      backlog_s(Priority::normal, kLongestUsualWait, now) + link.pending_bytes / link.bytes_per_s() > kCompanySeconds;
  company_ = has_company ? 1 : std::max(company_ - 0.5, 0.0);
}

void FleetModel::sample(Time now) {
  const Duration elapsed = now - std::exchange(sampled_, now);
  link.recover(elapsed);
  const double weight = 1 - std::exp(-to_seconds(elapsed) / kUsualSeconds);
  usual_backlog_s_ += weight * (backlog_s(Priority::normal, kLongestUsualWait, now) - usual_backlog_s_);
  last_urgent_backlog_s_ = backlog_s(Priority::urgent, kLongestUsualWait, now);
  usual_urgent_backlog_s_ += weight * (last_urgent_backlog_s_ - usual_urgent_backlog_s_);
  effort_refined_ *= 1 - weight;
  effort_declined_ *= 1 - weight;
  usual_link_backlog_s_ += weight * (link.pressing_bytes(now) / link.bytes_per_s() - usual_link_backlog_s_);
}

}  // namespace dlvr
