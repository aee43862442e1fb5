#pragma once

#include <set>

#include "common/protocol/recovery_report.h"
#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Puts back on record whatever the holders have and the catalog lacks: see docs/storage.md. A run keeps no state
// outside the catalog, so another, on any gateway, carries on where it ended. It is safe beside uploads and repair.
// The director runs one by itself after the catalog has started without a member that may have had a newer log, or
// has gone back in time, and when a holder is back that an earlier one missed.
class Recovery {
 public:
  Recovery(Context& context, Revocations& revocations);

  // Starts a run, unless one is under way.
  void start(Permit permit);
  const RecoveryReport& report() const { return report_; }

 private:
  enum class Occasion { asked, unsure };  // Only an operator's run renames datasets.

  Async<> run_when_unsure();
  Async<> doubt_if_unheard_is_up();
  Async<> run_if_unsure();
  Async<> run(Permit permit, Occasion occasion, size_t fewest_groups, RecoveryReport& report);
  Async<> await_holders();
  Async<> recover(const Permit& permit, Occasion occasion, size_t fewest_groups, RecoveryReport& report);

  Context& context_;
  Revocations& revocations_;
  RecoveryReport report_;
  // The request that a run left open, and how many holders were up or released.
  std::pair<Revision, int64_t> unfinished_;
  std::set<HolderId> returned_;  // Unheard, but up, and a run has been asked for since.
  size_t holders_ = 0;
  Time holders_changed_ = Clock::now();
};

}  // namespace dlvr
