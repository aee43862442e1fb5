// Draining and revoking holders, and retiring gateways. See Keeper for the calls.
#pragma once

#include "keeper/recalls.h"

namespace dlvr {

Async<> set_draining(Catalog& catalog, std::string holder, bool draining);
Async<> revoke_holder(Recalls& recalls, std::string holder);
Async<> retire_gateway(Catalog& catalog, Recalls& recalls, std::string gateway);

}  // namespace dlvr
