#pragma once

#include <optional>

#include "common/protocol/recovery_report.h"
#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"
#include "gateway/recovery/inspector.h"
#include "gateway/recovery/survey.h"
#include "gateway/recovery/verdict.h"

namespace dlvr {

// Ends the catalog's state `recovering`: see docs/operating/recovery.md. Each pass lists the holders that are up, and
// records what they have and the catalog lacks. A pass keeps no state outside the catalog, and is safe beside another.
// Every gateway makes passes while no loss is known, since those are cheap, and only the director after one.
class Recovery {
 public:
  Recovery(Context& context, Revocations& revocations);

  // Asks for a pass on the operator's behalf. That also gives names back. While one runs, this changes nothing.
  void start(Permit permit, RecoveryChoices choices);
  const RecoveryReport& report() const { return asked_ ? progress_ : report_; }
  // Neither this nor a report tells of the end before emptied holders have their notes, unless they are slow.
  Async<> add_to(ClusterStatus& status) const;

  // For a caller that would otherwise deny something. It waits only in the state's first seconds.
  Async<> await_first_pass();
  // The same, but only while names are in doubt, which is what is_hearing_names() tells.
  Async<> await_names();
  bool is_hearing_names() const;
  // Before a change to a dataset. Where a look-up would say "not_recovered", this waits a while, and then throws an
  // unavailable Fault.
  Async<> require_back(std::string name, uint32_t timestep, std::optional<DatasetId> id = std::nullopt);
  // These two wait a while for the holders that are up, and then throw an unavailable Fault. The first is before adding
  // to a dataset, and lets a repeat of what is on record pass unless a loss is known.
  // The second is before creating
  // one. Catch up with the catalog first.
  Async<> require_open(DatasetPtr dataset, bool is_repeat = false);
  // Before a deletion, which holders are to vouch for. Old images of the catalog know nothing of later drains.
  Async<> require_stayers();
  Async<> require_known_names();

 private:
  RecoveryVerdict verdict() const;
  std::string remark() const;
  bool is_director() const;
  bool are_holders_joining() const;
  bool is_listing() const;
  Async<> await_listing(Time deadline);
  Async<> run();
  Async<> make_passes(std::optional<Permit> asked);
  Async<bool> make_pass(const std::optional<Permit>& asked);
  Async<bool> record_pass(const HolderSurvey& survey, Revision began_in);

  Context& context_;
  Revocations& revocations_;
  Inspector inspector_;
  Counter& passes_;
  RecoveryReport report_;    // Of the last pass that was asked for, with all that came before it.
  RecoveryReport progress_;  // Since then.
  std::optional<Permit> asked_;
  RecoveryChoices choices_;         // For the pass that was asked for.
  std::string trouble_;             // Why the last pass failed.
  std::optional<Time> noticed_;     // When this gateway first saw the state.
  Time filled_in_by_;               // A while after it saw the state end.
  std::set<DatasetId> questioned_;  // Once each, or that could undo the admin's choice.
  size_t holders_ = 0;
  Time holders_changed_ = Clock::now();
};

}  // namespace dlvr
