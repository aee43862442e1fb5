// Unpacking a stripe and blending it, in one pass.
#pragma once

#include <span>

#include "composite/packed_stripe.h"
#include "picture/stripe.h"

namespace dlvr {

// The tiles that a well-formed stripe covers, among those of the image's whole width.
inline std::span<Tile> columns_of(const StripeHeader& header, std::span<Tile> whole_width) {
  return whole_width.subspan(header.first_column * kTilesPerColumn, header.columns() * kTilesPerColumn);
}

// Blends `stripe` behind what `canvas` holds. The canvas has the stripe's own columns, or the first few of them.
// A damaged body gives wrong pixels, but touches no other memory.
void blend_behind(const PackedStripe& stripe, std::span<Tile> canvas);

}  // namespace dlvr
