// What a gateway believes about the holders and itself. All of it comes from measurements.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/protocol/work.h"
#include "common/volume/region_map.h"
#include "gateway/plan/known_bricks.h"
#include "gateway/plan/link_model.h"
#include "gateway/plan/loan_directory.h"
#include "gateway/plan/prices.h"
#include "gateway/plan/rates.h"

namespace dlvr {

enum class Standing : uint8_t {
  well,
  doubtful,  // Silent for a moment: used only where no other holder will do.
  failed,    // Down, stalled or cut off.
};

// When a holder's processor, disk or link will be done with the work up to each priority.
struct Backlog {
  std::array<Time, kPriorities> free_at{};

  double wait_s(Priority priority, Time now) const {
    return to_seconds(std::max(free_at[static_cast<int>(priority)], now) - now);
  }
  // Negative seconds take a booking back.
  void book(Priority priority, double seconds, Time now);
};

struct HolderModel {
  Standing standing = Standing::failed;
  size_t group = 0;         // Its failure group, by the model's own count.
  double speed = 1e7;       // Effort a second.
  bool is_starved = false;  // Its owner has its cores. What it gets comes in fits, and cannot be planned with.
  bool is_leaving = false;  // It finishes what it has, but may be gone before it could finish more.
  ReadCosts reads;
  double link_s_per_byte = 0;
  Duration round_trip{};
  Backlog processor, disk, link;
  std::array<double, 2> usual_wait_s{};  // Of the last few seconds, by kHolders and kDisks.
  double urgent_share = 0;               // Of those seconds: the time in which it had urgent work.
  Time last_booked, last_heard;
  Time unconfirmed_from = Time::max();  // It has not said that it has what was booked then or later.
  bool is_silent = false;               // Its orders have left, and it has sent nothing for kTellingSilence.
  std::array<Style, 16> styles{};       // The last that it was sent, as many as a connection keeps.
  KnownBricks bricks;

  // Any other holder gets new work only where no such one will do.
  bool is_well() const { return standing == Standing::well && !is_starved && !is_leaving; }
  // Whether its last report took the place of all bookings.
  bool has_reported_orders() const;
  // By how much the urgent work that comes later will prolong its other work.
  double stretch() const { return 1 / (1 - 0.9 * urgent_share); }
  bool has_style(Style style) const { return std::ranges::count(styles, style) > 0; }
  void note_style(Style style) {
    if (!has_style(style)) *std::shift_left(styles.begin(), styles.end(), 1) = style;
  }
};

// What a gateway's own event loop spends on a task, from ordering it to taking its answers.
class LoopModel {
 public:
  // The loop has used this much processor time since the last call.
  void note_busy(double seconds);
  void open(Priority priority) { ++open_[static_cast<int>(priority)]; }
  void end(Priority priority) { --open_[static_cast<int>(priority)], ++ended_; }

  double task_s() const { return task_s_; }
  double backlog_s(Priority priority) const;
  // It takes this long to come round. Ticks alone leave gaps of some milliseconds.
  void set_lag(Duration lag) { lag_s_ = 4 * std::max(to_seconds(lag) - 0.01, 0.0); }

 private:
  double task_s_ = 100e-6, lag_s_ = 0;
  std::array<int, kPriorities> open_{};
  int ended_ = 0;
};

// The first tries of the passes under way, and how long those that are still out have been overdue together.
struct Overdue {
  void operator+=(const Overdue& more) { tasks += more.tasks, seconds += more.seconds; }

  double tasks = 0, seconds = 0;
};

class FleetModel {
 public:
  // For another thread to plan this style with. It shares only the regions and the loans, which have locks.
  FleetModel snapshot(Style style) const;

  // All that had reached the gateway by then has been taken in.
  void note_read(Time until) { read_until_ = until; }
  // The time by which to judge holders. It is earlier than now only while their answers may lie unread.
  Time heard_until(Time now) const { return read_until_ ? std::min(now, *read_until_ + kUsuallyUnread) : now; }

  void set_holder(HolderId id, const std::string& name, Standing standing, Duration round_trip);
  void set_group(HolderId id, const std::string& group);
  void note_load(HolderId id, const HolderLoad& load, Time now);
  // The same, with the bricks apart, and sorted.
  void note_load(HolderId id, const HolderLoad& load, std::shared_ptr<const LargeBricks> bricks, Time now);

  // Holders that are named by the catalog but not yet met count as failed.
  void make_room_for(HolderId id);
  std::vector<HolderModel>& holders() { return holders_; }
  const std::vector<HolderModel>& holders() const { return holders_; }
  const std::string& name(HolderId id) const { return names_[id]; }

  // Takes a map that another keeps up to date, in place of its own.
  void share_regions(std::shared_ptr<RegionMap> regions) { regions_ = std::move(regions); }
  void add_region(const RegionKey& region, HolderId id);
  void remove_regions(HolderId id) { regions_->expect_everything(id); }
  RegionMap::Holders region_holders(const RegionKey& region) const { return regions_->holders(region); }

  // The effort a second of all holders that are well.
  double capacity() const;
  // What work of this priority waits for. Holders and their disks count by their speeds, as their data does.
  Seconds backlog(Priority priority, Time now) const;
  // The part of the holders' backlog that is work. What a starved holder waits for is its owner.
  double queued_s(Priority priority, Time now) const;
  // Of the fleet's speed, that which has lately had urgent work.
  double urgent_share() const { return urgent_share_; }
  // What a pass with so many seconds pays, and has room for. One that `is_extra` is beyond its user's share.
  Tariff tariff(Priority priority, double time_s, double all_s, bool is_extra, Time now) const;
  // How far tasks are behind their forecasts. Queues that nobody reports show in it.
  double hidden_wait_s() const { return hidden_wait_s_; }
  double hidden_sketch_wait_s() const { return hidden_sketch_wait_s_; }
  // Moves those and the prices. Call it several times a second.
  void sample(const Overdue& overdue, const Overdue& of_sketches, Time now);

  Tuning tuning;
  Prices prices;
  LinkModel link;
  LoopModel loop;
  RateBook rates;
  LoanDirectory loans;

 private:
  static constexpr Duration kUsuallyUnread = std::chrono::milliseconds(12);

  // As `backlog`, but a holder counts for more the longer its queues usually are, since most work is for those.
  Seconds backlog_where_wanted(Priority priority, Time now) const;

  std::vector<HolderModel> holders_;
  std::vector<std::string> names_;
  std::map<std::string, size_t> groups_;
  std::shared_ptr<RegionMap> regions_ = std::make_shared<RegionMap>();
  double urgent_share_ = 0, hidden_wait_s_ = 0, hidden_sketch_wait_s_ = 0;
  Time sampled_;
  std::optional<Time> read_until_;
};

}  // namespace dlvr
