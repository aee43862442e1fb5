#pragma once

#include <map>
#include <optional>

#include "gateway/cluster/roster.h"

namespace dlvr {

// Since when each holder has been down. Directors hand this on, so that a grace period outlasts them. Their clocks may
// differ, which only makes repair begin sooner or later.
class Absences {
 public:
  void take_over(const record::Repair& report);
  void add_to(record::Repair& report, const Roster& roster) const;

  // Zero for a holder that is not known to be down.
  Duration length(const Roster::Member& holder) const;

 private:
  std::optional<int64_t> since_unix_ms(const Roster::Member& holder) const;

  std::map<HolderId, int64_t> handed_on_;
};

}  // namespace dlvr
