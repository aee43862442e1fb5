// Draining and revoking holders, and retiring gateways. See DataService for the calls.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

Async<> set_draining(Catalog& catalog, std::string holder, bool draining, Permit permit);
// Revokes a holder that has nothing that is needed. Throws if its record has changed since the revision `checked`.
Async<> end_drain(Revocations& revocations, std::string holder, Revision checked, Permit permit);
Async<> revoke_holder(Revocations& revocations, std::string holder, Permit permit);
// On the operator's word that those processes are gone. This one's own session stays.
Async<> write_off_sessions(Catalog& catalog, const Session& own, std::string gateway, Permit permit);
Async<> retire_gateway(Catalog& catalog, Revocations& revocations, std::string gateway, Permit permit);

}  // namespace dlvr
