// Reads the coded levels that releases 0.3.0 to 0.5.0 stored, so that they can be converted. docs/internals/formats.md
// describes them.
#pragma once

#include <functional>
#include <span>

#include "common/volume/geometry.h"

namespace dlvr {

// False unless the floats come out with this checksum. It calls `pace` after each tile.
[[nodiscard]] bool decode_dithered_level(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded,
                                         std::span<float> values, const std::function<void()>& pace);

}  // namespace dlvr
