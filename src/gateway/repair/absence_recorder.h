#pragma once

#include <map>

#include "gateway/cluster/context.h"

namespace dlvr {

// Adds each long absence to its holder's record when the holder returns, if this gateway directs repair then. Only what
// it has seen for itself counts, so the time for which the whole cluster was switched off is held against nobody.
class AbsenceRecorder {
 public:
  explicit AbsenceRecorder(Context& context);

 private:
  struct Return {
    Duration after;
    Time at;
  };

  void note_liveness(const FleetMember& holder);
  Async<> run();
  Async<> record_some();

  Context& context_;
  std::map<HolderId, Time> left_at_;
  std::map<std::string, Return> unrecorded_;  // By name.
  Signal returned_;
};

}  // namespace dlvr
