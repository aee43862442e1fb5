// Requests as users write them: whatever is left out is chosen, and cameras and transfer functions may be in shorthand.
#pragma once

#include "common/protocol/frame.h"
#include "common/volume/geometry.h"
#include "gateway/look/axis.h"

namespace dlvr {

// Whether writing the request out takes the timestep's values.
bool needs_values(const Json& request);

// Whether it takes the dataset's geometry. If not, its errors can be found before the dataset is looked up.
bool needs_geometry(const Json& request);

struct Expansion {
  FrameRequest request;
  Json shorthand;  // The request as it was given, with every choice written in. It gives this look at any timestep.
};

// `request` has its timestep. `geometry` and `quantile` are used only where they are needed. Throws a bad_input Fault.
Expansion expand(Json request, const Geometry& geometry, const Quantile& quantile);

}  // namespace dlvr
