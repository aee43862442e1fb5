// Partial images on the wire.
#pragma once

#include <cstdint>
#include <string>

#include "image/composite/allowance.h"

namespace dlvr {

enum class Packing : uint8_t {
  quick,    // Spares the holder's and the gateway's time.
  thrifty,  // Spares the link.
};

// Appends one stripe to `packed`. Packed stripes may be joined in any order. A clear stripe appends nothing.
void pack_stripe(const Stripe& stripe, Packing packing, const StripeAllowance& allowance, std::string& packed);

}  // namespace dlvr
