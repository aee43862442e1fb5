#pragma once

#include "common/reduction/totals.h"
#include "gateway/reduce/request.h"

namespace dlvr {

// The numbers of one timestep's answer.
Json to_json(const ReductionRequest& request, const wire::Reduction& reduction, const Totals& totals);

}  // namespace dlvr
