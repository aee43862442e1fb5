// Unpacking a stripe and blending it, in one pass.
#pragma once

#include <span>

#include "common/view/stripe.h"
#include "image/composite/packed_stripe.h"

namespace dlvr {

// The quads that a well-formed stripe covers, among those of the image's whole width.
inline std::span<PixelQuad> columns_of(const StripeHeader& header, std::span<PixelQuad> whole_width) {
  return whole_width.subspan(header.first_column * kQuadsPerColumn, header.columns() * kQuadsPerColumn);
}

// Blends `stripe` behind what `canvas` holds. The canvas has the stripe's own columns, or the first few of them.
// A damaged body gives wrong pixels, but touches no other memory.
void blend_behind(const PackedStripe& stripe, std::span<PixelQuad> canvas);

}  // namespace dlvr
