#pragma once

#include "common/protocol/append_request.h"
#include "gateway/access/permit.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// Gives the dataset once it has the timesteps, and the number of the first of them.
Async<std::pair<DatasetPtr, uint32_t>> append_timesteps(Context& context, std::string name, AppendRequest request,
                                                        Permit permit);

}  // namespace dlvr
