// Draining and revoking holders. See Keeper for the calls.
#pragma once

#include "keeper/recalls.h"

namespace dlvr {

Async<> set_draining(Catalog& catalog, std::string holder, bool draining);
Async<> revoke_holder(Recalls& recalls, std::string holder);

}  // namespace dlvr
