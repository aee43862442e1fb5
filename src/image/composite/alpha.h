// A transparent frame is made as two pictures over black: its light, and its alpha in grey.
#pragma once

#include <span>

#include "common/view/stripe.h"

namespace dlvr {

// Turns the first into the second.
void show_alpha(std::span<PixelQuad> canvas);

// Joins them as PNG has it, with colours that are not premultiplied. Multiplying them again, and rounding, gives back
// `light` exactly.
std::vector<uint8_t> to_rgba(std::span<const uint8_t> light, std::span<const uint8_t> grey);

}  // namespace dlvr
