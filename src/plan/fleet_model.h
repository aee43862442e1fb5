// What a gateway believes about the holders and its own link. All of it comes from measurements.
#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "plan/link_model.h"
#include "plan/rates.h"
#include "protocol/work.h"

namespace dlvr {

enum class Standing : uint8_t {
  well,
  doubtful,  // Silent for a moment: used only where no other holder will do.
  failed,    // Down, stalled or cut off.
};

struct HolderModel {
  Standing standing = Standing::failed;
  double speed = 1e7;                                                         // Effort a second.
  double read_s_per_byte = 0, cold_s_per_byte = 0, read_effort_per_byte = 0;  // See HolderLoad.
  std::shared_ptr<const LargeBricks> bricks;  // Null for none. Reads that have been booked since count as coming.
  Duration round_trip{};
  std::array<Time, kPriorities> free_at{};       // When it will be done with the work up to each priority.
  std::array<Time, kPriorities> disk_free_at{};  // The same for reading large bricks.
  Time last_booked;

  Time free_for(Priority priority, Time now) const { return std::max(free_at[static_cast<int>(priority)], now); }
  Time disk_free_for(Priority priority, Time now) const {
    return std::max(disk_free_at[static_cast<int>(priority)], now);
  }
  bool is_warm(BrickTag brick) const { return bricks && std::ranges::count(bricks->warm, brick) > 0; }
  bool is_coming(BrickTag brick) const { return bricks && std::ranges::count(bricks->coming, brick) > 0; }
  void expect(std::span<const BrickTag> coming);
  void book(Priority priority, double seconds, double disk_seconds, Time now);
};

struct Demand {
  double effort = 0, bytes = 0;
};

class FleetModel {
 public:
  void set_holder(HolderId id, const std::string& name, Standing standing, Duration round_trip);
  void note_load(HolderId id, const HolderLoad& load, Time now);

  // Holders that are named by the catalog but not yet met count as failed.
  void make_room_for(HolderId id);
  std::vector<HolderModel>& holders() { return holders_; }
  const std::vector<HolderModel>& holders() const { return holders_; }
  const std::string& name(HolderId id) const { return names_[id]; }

  void add_region(const RegionKey& region, HolderId id);
  void remove_region(const RegionKey& region, HolderId id);
  void remove_regions(HolderId id);
  const std::vector<HolderId>& region_holders(const RegionKey& region) const;

  // The effort a second of all holders that are well.
  double capacity() const;
  // The mean wait at this priority, weighted by speed, counting no holder's as more than `most_s`.
  double backlog_s(Priority priority, double most_s, Time now) const;

  // The share of refinement that holders have lately handed back.
  void note_refinement(double effort, bool declined) { (declined ? effort_declined_ : effort_refined_) += effort; }
  double declined_share() const {
    return effort_declined_ / (effort_declined_ + effort_refined_ + usual_floor_.effort + 1);
  }

  // Keeps the running means below. Call it several times a second.
  void sample(Time now);
  // Call it as a frame begins, before any of its work is booked.
  void note_arrival(const Demand& floor, bool others_expected, Time now);
  const Demand& usual_floor() const { return usual_floor_; }
  double company() const { return company_; }
  double usual_backlog_s() const { return usual_backlog_s_; }
  // A burst counts at once, but only by half, since it may pass.
  double urgent_backlog_s() const {
    return std::max(usual_urgent_backlog_s_, (usual_urgent_backlog_s_ + last_urgent_backlog_s_) / 2);
  }
  double usual_link_backlog_s() const { return usual_link_backlog_s_; }

  LinkModel link;
  RateBook rates;

 private:
  std::vector<HolderModel> holders_;
  std::vector<std::string> names_;
  std::map<RegionKey, std::vector<HolderId>> regions_;
  Demand usual_floor_;
  double last_urgent_backlog_s_ = 0, effort_refined_ = 0, effort_declined_ = 0;
  Time sampled_;
  double usual_backlog_s_ = 0, usual_urgent_backlog_s_ = 0, usual_link_backlog_s_ = 0, company_ = 0;
};

}  // namespace dlvr
