// Unpacking a stripe and blending it, in one pass.
#pragma once

#include <span>

#include "composite/packed_stripe.h"
#include "picture/stripe.h"

namespace dlvr {

// Blends `stripe` behind what `canvas` holds. The canvas has the tiles of the stripe's own columns.
// A damaged body gives wrong pixels, but touches no other memory.
void blend_behind(const PackedStripe& stripe, std::span<Tile> canvas);

}  // namespace dlvr
