#pragma once

#include "protocol/json.h"

namespace dlvr {

struct Dataset;

// Reads and validates a description. `name` is from the URL, and one in the JSON must agree with it. What a gateway
// adds to a description (`ready` and so on) is ignored, so that its answer can be sent back.
Dataset dataset_from_json(const std::string& name, const Json& json);
Json to_json(const Dataset& dataset);

}  // namespace dlvr
