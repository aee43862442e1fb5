// The orthonormal basis in which a patch is sent. It lies between cosines and polynomials, in which a slope would be
// one coefficient.
#pragma once

#include "image/composite/patch.h"

namespace dlvr {

// Factors for transform-inl.h. Each is a quad, by which it multiplies one row or column of what it reads.
// Functions are even or odd, so half of the pixels say all.
struct alignas(64) Basis {
  using Factors = float[kQuadPixels];
  Factors analyse_across[kPatchColumns][kPatchWidth / 2];     // By the quad's column, and the pixels' x.
  Factors analyse_down[kQuadsPerColumn][kStripeRows / 2];     // By the quad's row, and the pixels' y.
  Factors synthesise_across[kPatchColumns / 2][kPatchWidth];  // By the quad's column, and the column that is read.
  Factors synthesise_down[kQuadsPerColumn][kStripeRows];      // By the quad's row, and the row that is read.
};

const Basis& basis();

}  // namespace dlvr
