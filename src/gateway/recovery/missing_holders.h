// The holders that a recovery cannot ask. See journal/bugs/recovery-records-a-refused-upload.md.
#pragma once

#include <set>

#include "common/protocol/recovery_report.h"
#include "gateway/access/permit.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// Puts on record the holders that others have notes of, but that have not joined this catalog.
Async<> record_forgotten_holders(Context& context, const Permit& permit);

// Whether the holders that are known to be down are enough for the next to throw.
bool are_too_many_down(const Roster& roster);

// The names of those that it has missed, and that are not released.
std::set<std::string> absent_in_use(const Directory& directory, const RecoveryReport& report);

// Throws if absent holders that are not released lie in three groups. All copies of a saved block may then be among
// them, and what the others have may be an upload that was refused.
void require_few_absent(const Context& context, const RecoveryReport& report);

// The holders that may have the only copies of blocks that the catalog is known to have forgotten of this dataset: all
// of them until a recovery has ended, and then those that it has not heard.
std::vector<HolderId> unheard_holders(const Directory& directory, DatasetId dataset);

// Ends keys::kForgetful, or shortens keys::kUnheard, after a recovery that has taken all that the holders had which
// answered it.
void plan_heard(const Directory& directory, const RecoveryReport& report, Txn& txn);

// The names of those in keys::kUnheard that are not released.
std::vector<std::string> awaited_holders(const Directory& directory);

}  // namespace dlvr
