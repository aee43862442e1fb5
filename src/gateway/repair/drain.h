// Whether a holder can be spared. The director moves its copies, and any gateway can check the result.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Throws a conflict Fault if the holder is one without which those that are up would not span three groups.
void require_successors(const Context& context, const std::string& holder);

// Says `done` only on evidence: nothing is on record for the holder or can come on record, and each saved block on its
// disk has just been read back by three others. It hands on the copies that are on no record, since the catalog may
// have forgotten them. Each call does a few seconds of that work. Throws a Fault if it cannot know.
// With `done`, the holder has been revoked.
Async<DrainProgress> advance_drain(Context& context, Revocations& revocations, std::string holder, Permit permit);

// For the holders that the operator was told could be destroyed, and that are not revoked: the catalog has forgotten
// that, or a release up to 0.3.0 drained them. The director revokes them, on the same evidence as any other.
Async<> end_former_drains(Context& context, Revocations& revocations);

}  // namespace dlvr
