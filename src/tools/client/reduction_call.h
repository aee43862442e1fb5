#pragma once

#include "tools/client/client.h"

namespace dlvr {

// Gives each timestep's result to `take` once, in order, and the share that is done to `progress`. If a gateway fails,
// another goes on from the first timestep that has no result. A projection's parts come before its result, and may come
// twice. Throws a refusal as its Fault.
void call_reduction(Client& client, Json request, const std::function<void(const Json&)>& take,
                    const std::function<void(double)>& progress);

// Has the holders make a dataset, and gives its description. `how` is "derive" or "copy". Otherwise the same.
Json call_to_make(Client& client, const std::string& name, const std::string& how, Json request,
                  const std::function<void(double)>& progress);

}  // namespace dlvr
