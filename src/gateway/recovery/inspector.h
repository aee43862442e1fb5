#pragma once

#include <map>
#include <set>

#include "gateway/cluster/context.h"

namespace dlvr {

// Compares each holder with the catalog when it connects, since it may be back with a disk that no recovery has seen.
// One that has a note or a receipt that the catalog lacks, or that was written off, begins the state `recovering`.
class Inspector {
 public:
  explicit Inspector(Context& context);

  // Waits for the holders that have just connected, but only a while for one that is slow.
  Async<> await_idle() const;

 private:
  struct Inspection {
    bool is_wanted = true;
    Time awaited_until = Time::max();
  };

  void start(HolderId holder);
  Async<> keep_trying(HolderId holder);
  Async<> inspect(HolderId holder);

  Context& context_;
  std::map<HolderId, Inspection> running_;
  SingleFlight<int> loading_;     // Or each page of the catalog that comes would wake every holder's inspection.
  std::set<HolderId> to_report_;  // One transaction reports many.
};

}  // namespace dlvr
