#pragma once

#include "common/protocol/dataset.h"
#include "common/protocol/json.h"

namespace dlvr {

// Reads and validates a description. `name` is from the URL, and one in the JSON must agree with it. `ready` is
// ignored, so that a gateway's answer can be sent back.
Dataset dataset_from_json(const std::string& name, const Json& json);
// Fills in what a description leaves out of its grid and its times, from the dataset that it is to lie beside.
Json completed_from(Dataset neighbour, Json description);
Json to_json(const Dataset& dataset);
Json to_json(const DatasetState& state);

// An id is written as 16 hexadecimal digits, since JavaScript's numbers cannot hold it.
std::string id_text(DatasetId id);
DatasetId dataset_id_from_json(const JsonField& field);

}  // namespace dlvr
