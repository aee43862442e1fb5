// The holders that a recovery cannot ask.
#pragma once

#include <set>

#include "common/protocol/recovery_report.h"
#include "gateway/access/permit.h"
#include "gateway/cluster/context.h"
#include "gateway/recovery/survey.h"
#include "gateway/recovery/verdict.h"

namespace dlvr {

// Puts on record the holders that others have notes of, but that have not joined this catalog. That shows a loss.
Async<> record_forgotten_holders(Context& context, const Permit& permit);

// Whether this holder has notes of such a one.
Async<bool> knows_forgotten_holder(Context& context, HolderId holder);

// After a loss, a drain that 0.3.0 ended counts as unfinished, since it may have been cancelled since.
Async<> reopen_former_drains(Catalog& catalog);

// On the operator's word that their copies may be lost. It is undone for a holder that is listed after all.
// After a holder's sign, that makes the loss a known one. With no sign of a loss, holders in three groups count as
// written off only if `is_power_cut`, which is the operator's word that the catalog has not gone back.
Async<> write_off_holders(Context& context, std::vector<std::string> names, bool is_power_cut, Permit permit);

// Those that a pass has missed, and that may have what the catalog lacks.
struct MissedHolders {
  std::set<std::string> names;  // They are awaited.
  std::set<std::string> written_off;
};
MissedHolders missed_holders(const Directory& directory, const RecoveryReport& report);

// The groups in which a copy may lie unseen, or may have been lost.
std::set<int> unseen_groups(const Context& context, const HolderSurvey& survey, const RecoveryReport& report);

// Gives the state the time of its beginning, unless it has one.
record::Recovering dated(record::Recovering state, Time began);
RecoveryVerdict verdict_on(const Context& context, const record::Recovering& state);
// As if the holders that have answered this survey were on record as heard.
RecoveryVerdict verdict_on_answers(const Context& context, const HolderSurvey& survey, const RecoveryReport& report);

}  // namespace dlvr
