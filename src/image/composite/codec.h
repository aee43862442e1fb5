// Partial images on the wire.
#pragma once

#include <cstdint>
#include <string>

#include "common/view/stripe.h"

namespace dlvr {

enum class Packing : uint8_t {
  quick,    // Spares the holder's and the gateway's time.
  thrifty,  // Spares the link.
};

// Appends one stripe to `packed`. Packed stripes may be joined in any order. A clear stripe appends nothing.
// `seed` differs between the partial images of a frame, so that their rounding errors do not add up.
void pack_stripe(const Stripe& stripe, Packing packing, uint32_t seed, std::string& packed);

}  // namespace dlvr
