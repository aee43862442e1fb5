// The one way in which work is sent again. Whenever a slot's planned drawing is not sure to come, it gets the finest
// drawing that can still be back in time and is worth its price. A slot with no picture at all gets level 3 at any
// price.
#pragma once

#include "gateway/schedule/pass_table.h"
#include "gateway/schedule/policy.h"

namespace dlvr {

class SlotRecovery {
 public:
  struct Terms {
    HedgeRule hedging = HedgeRule::priced;
    Priority most_urgent = Priority::urgent;
    bool full_detail = false;  // It pays nothing, and tries until its time is up.
  };

  SlotRecovery(Dispatcher& dispatcher, PassTable& passes, const FleetModel& fleet, const FrameTimes& times, Terms terms)
      : dispatcher_(dispatcher), passes_(passes), fleet_(fleet), times_(times), terms_(terms) {}

  // Call it when one of the slot's tasks has ended, and as time passes. It closes a slot that can get no better.
  void review(SlotId id, Time now);
  // Only so many slots are recovered between two calls of this, so that one frame cannot hold up the gateway's loop.
  void renew_allowance() { allowance_ = kRecoveriesPerTick; }
  bool has_allowance() const { return allowance_ > 0; }
  void allow_urgency() { terms_.most_urgent = Priority::urgent; }
  // While it is, what is handed back of finer passes waits. Hundreds of small backups can take the floor's own time.
  void set_floor_coming(bool is_coming) { is_floor_coming_ = is_coming; }

 private:
  static constexpr int kRecoveriesPerTick = 16;

  // What a drawing's open tasks owe.
  struct Outlook {
    StripeMask running = 0, safe = 0;
    bool is_silent = false;             // One of their holders.
    Duration waited = Duration::max();  // For urgent tasks whose holders are still heard from.
  };

  // To draw a slot's piece at one level, or to go on with that.
  struct Option {
    SlotId slot = 0;
    bool is_planned = false;                  // It is the level of the plan.
    const PieceEstimate* fallback = nullptr;  // The best that the slot has, or is sure to get.
    PieceEstimate estimate;
    std::optional<DrawingId> begun;
    Outlook outlook;
    StripeMask unclaimed = 0, wanted = 0;
    Priority own = Priority::normal, highest = Priority::normal;
    bool is_last_resort = false;  // Without it there will be a hole.
  };

  bool is_at_risk(const Attempt& attempt, Time now) const;
  Outlook outlook_of(const Drawing& drawing, Time now) const;
  bool is_safe(DrawingId id, Time now) const;
  std::vector<Drawer> willing(DrawingId id, StripeMask stripes, Priority priority) const;
  void recover(SlotId id, Time now);
  Option option_for(SlotId id, Level level, const PieceEstimate* fallback, Time now) const;
  bool try_option(const Option& option, Time now);
  bool is_in_time(const Option& option, const Sharing& sharing, Time now) const;
  bool is_worth(const Option& option, const Sharing& sharing, Time now) const;
  bool has_hope(const Option& option, const Sharing& sharing, Time now) const;
  bool order(const Option& option, const Sharing& sharing, Time now);
  void order_twin(DrawingId id, StripeMask stripes, Priority priority, Time now);
  bool has_budget() const;
  bool can_improve(SlotId id) const;

  Dispatcher& dispatcher_;
  PassTable& passes_;
  const FleetModel& fleet_;
  const FrameTimes& times_;
  Terms terms_;
  int allowance_ = kRecoveriesPerTick;
  bool is_floor_coming_ = false;
  double spent_s_ = 0;  // Of the fleet, on work that doubles other work or passes the queues.
};

}  // namespace dlvr
