#pragma once

#include "gateway/cluster/roster.h"

namespace dlvr {

// The first timestep that the holder knows by another time than a restored catalog has given it, if there is one. Only
// that holder's note tells so.
Async<std::optional<uint32_t>> first_other_time(Roster& roster, HolderId holder, DatasetPtr dataset);

}  // namespace dlvr
