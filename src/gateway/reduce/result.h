#pragma once

#include "common/reduction/totals.h"
#include "gateway/reduce/request.h"

namespace dlvr {

// The numbers of one timestep's answer.
Json to_json(const ReductionRequest& request, const wire::Reduction& reduction, const Totals& totals, bool is_refined);

// The product of those of the values, of any weight and of a volume. Empty unless all are known. `units` is by field.
std::string integral_units(const ReductionRequest& request, const Json& units, const std::string& length_units);

}  // namespace dlvr
