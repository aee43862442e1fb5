// A projection is made and sent in parts, so that a gateway's memory does not grow with the picture.
#pragma once

#include "common/protocol/json.h"
#include "common/reduction/columns.h"

namespace dlvr {

size_t part_count(const wire::Reduction& whole);
// The same, for fewer pixels.
wire::Reduction part_of(const wire::Reduction& whole, size_t number);

std::string part_line(const wire::Reduction& whole, const wire::Reduction& part, const ColumnTotals& totals,
                      uint32_t timestep, bool is_binary);
// What follows the parts.
Json projection_json(const wire::Reduction& whole);

}  // namespace dlvr
