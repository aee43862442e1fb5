// ParaView's colour presets, as it exports them: JSON, or the XML of older versions and of collections.
#pragma once

#include "common/protocol/json.h"

namespace dlvr {

// The keys of a style that a preset sets: `colormap`, and `curve` if it has opacities. With `keeps_range`, also `range`
// and `scale`. A file of one preset needs no name. Throws a bad_input Fault that names the cause.
Json style_of_preset(std::string_view file, const std::string& name, bool keeps_range);

}  // namespace dlvr
