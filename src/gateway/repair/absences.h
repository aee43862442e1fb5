#pragma once

#include <map>

#include "gateway/cluster/roster.h"

namespace dlvr {

// Since when each holder has been down. Directors hand this on, so that a grace period outlasts them. Their clocks may
// differ, which only makes repair begin sooner or later.
class Absences {
 public:
  void take_over(const record::Repair& report);
  void update(const Roster& roster);
  void add_to(record::Repair& report) const;

  // Zero for a holder that is not known to be down.
  Duration length(HolderId holder) const;

 private:
  std::map<HolderId, int64_t> since_unix_ms_;
};

}  // namespace dlvr
