// Draining and revoking holders, and retiring gateways. See Keeper for the calls.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Whether the other holders that are not draining lie in three groups.
bool can_do_without(const Directory& directory, const std::string& holder);

Async<> set_draining(Catalog& catalog, const Roster& roster, std::string holder, bool draining, Permit permit);
// Its disk has nothing that is needed. Does nothing if its drain is no longer that of `drain_words`.
Async<> note_emptied(Catalog& catalog, std::string holder, std::string drain_words);
Async<> revoke_holder(Revocations& revocations, std::string holder, Permit permit);
// On the operator's word that those processes are gone. This one's own session stays.
Async<> write_off_sessions(Catalog& catalog, const Session& own, std::string gateway, Permit permit);
Async<> retire_gateway(Catalog& catalog, Revocations& revocations, std::string gateway, Permit permit);

}  // namespace dlvr
