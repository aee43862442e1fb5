// Partial images on the wire.
#pragma once

#include <cstdint>
#include <string>

#include "picture/stripe.h"

namespace dlvr {

// Appends one stripe to `packed`. Packed stripes may be joined in any order.
// `layers` is the most partial images that any one ray of the frame passes through. It sets the precision, which is
// the same from 2 to 200, so a rough upper bound will do. A clear stripe appends nothing.
// `seed` differs between the partial images of a frame, so that their rounding errors do not add up.
void pack_stripe(const Stripe& stripe, int layers, uint32_t seed, std::string& packed);

}  // namespace dlvr
