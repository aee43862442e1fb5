// The holders that a recovery cannot ask. See journal/bugs/recovery-records-a-refused-upload.md.
#pragma once

#include "common/protocol/recovery_report.h"
#include "gateway/access/permit.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// Puts on record the holders that others have notes of, but that have not joined this catalog.
Async<> record_forgotten_holders(Context& context, const Permit& permit);

// Throws if absent holders that are not draining lie in three groups. All copies of a saved block may then be among
// them, and what the others have may be an upload that was refused.
void require_few_absent(const Context& context, const RecoveryReport& report);

}  // namespace dlvr
