// What a frame's passes share.
#pragma once

#include <map>

#include "common/protocol/frame.h"
#include "gateway/plan/assign.h"
#include "gateway/plan/colours.h"

namespace dlvr {

struct FrameTimes {
  // A healthy but slow holder can be kept from drawing for so long, with no warning.
  static constexpr Duration kHiccup = std::chrono::milliseconds(500);
  // Holes are worse than a thinner margin on the way out, so a sketch that is being drawn may end this late.
  static constexpr Duration kOvertime = std::chrono::milliseconds(50);

  Time arrived;
  Time finish;               // Whatever has come by this is the picture. It follows the measurements of the way out.
  Time earliest_timeout;     // Holders are given until this at least.
  double rescue_factor = 0;  // See Tuning::rescue.
  std::optional<Time> last_joined;  // If it draws for other frames, which then set its times: when the last came.
  Time surely_up;                   // As in Delivery.

  // `finish` may rest on a cautious guess, or make way for another frame's PNG. So only work that cannot be done by
  // this is a timeout, and a pass that has no picture goes on until then.
  Time last_cut() const { return std::max(finish, earliest_timeout); }
  bool is_hurried() const { return finish - arrived < 3 * kHiccup; }
  // From here on, whatever is still out gets a backup.
  Time rescue() const {
    const double all_s = std::max(to_seconds(finish - arrived), 0.0);
    return finish - from_seconds(std::min(rescue_factor * std::sqrt(all_s), all_s / 2));
  }
  // From here on, whatever has no picture at all is drawn at level 3.
  Time last_chance() const { return rescue() + (finish - rescue()) * 2 / 5; }
  // Work that is sent now can be counted on if it is expected by this.
  Time safe(Time now) const { return now + (finish - now) * 4 / 5; }
};

// The effort that a gateway has ordered.
struct WorkTotals {
  double ordered = 0;
  double hedged = 0;  // Of that: second tries, and coarser backups, of work that was still under way.
};

// What is to go out to each holder.
struct Outgoing {
  std::map<std::pair<HolderId, RayGrid>, std::vector<Task>> tasks;
  std::map<HolderId, std::vector<TaskId>> cancels;
};

struct PassContext {
  std::shared_ptr<const RankedView> ranked_view;
  ReadyTimestep timestep;
  const FrameTimes& times;
  FleetModel& fleet;
  WorkTotals& totals;
  uint64_t seed = 0;
  Outgoing outgoing;
  TaskId passes = 0;  // So many have begun.
  ColourSources colour_sources;
};

}  // namespace dlvr
