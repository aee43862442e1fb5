// The holders that a recovery cannot ask.
#pragma once

#include <set>

#include "common/protocol/recovery_report.h"
#include "gateway/access/permit.h"
#include "gateway/cluster/context.h"
#include "gateway/recovery/verdict.h"

namespace dlvr {

// Puts on record the holders that others have notes of, but that have not joined this catalog.
Async<> record_forgotten_holders(Context& context, const Permit& permit);

// On the operator's word that their copies may be lost. It is undone for a holder that is listed after all.
// `accepts_loss` is the same word for blocks that have all their copies on holders written off, now or earlier.
Async<> write_off_holders(Context& context, std::vector<std::string> names, bool accepts_loss, Permit permit);

// Those that a pass has missed, and that may have what the catalog lacks.
struct MissedHolders {
  std::set<std::string> names, groups;
};
MissedHolders missed_holders(const Directory& directory, const RecoveryReport& report);

// Gives the state the time of its beginning, unless it has one.
record::Recovering dated(record::Recovering state, Time began);
RecoveryVerdict verdict_on(const Context& context, const record::Recovering& state);

}  // namespace dlvr
