// A request's `cut`, `surfaces`, `lighting`, `colour_by` and `transparent`, written out in full.
#pragma once

#include "common/protocol/json.h"
#include "common/view/view.h"

namespace dlvr {

// `view` has the request's transfer function and background. It has yet to be validated.
void read_figure(const JsonField& request, View& view);
void write_figure(const View& view, Json& request);

// {"min": ..., "max": ...}
Box box_from_json(const JsonField& field, std::string_view name);
Json to_json(const Box& box);

Json to_json(const ColourBy& colour_by);

}  // namespace dlvr
