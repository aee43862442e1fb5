#pragma once

#include "common/reduction/float_range.h"
#include "gateway/reduce/request.h"

namespace dlvr {

// The numbers of one timestep's answer.
Json to_json(const ReductionRequest& request, const wire::Reduction& reduction, const Totals& totals,
             const Magnification& magnified);

}  // namespace dlvr
