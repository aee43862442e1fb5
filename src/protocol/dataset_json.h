#pragma once

#include "protocol/dataset.h"
#include "protocol/json.h"

namespace dlvr {

// Reads and validates a description. `name` is from the URL, and one in the JSON must agree with it. `ready` is
// ignored, so that a gateway's answer can be sent back.
Dataset dataset_from_json(const std::string& name, const Json& json);
Json to_json(const Dataset& dataset);
Json to_json(const DatasetState& state);

}  // namespace dlvr
