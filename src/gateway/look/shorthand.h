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

// The dataset that its `colour_by` names, and whether writing it out takes that one's values.
std::optional<std::string> colour_dataset(const Json& request);
bool needs_colour_values(const Json& request);

struct Expansion {
  FrameRequest request;
  Json shorthand;  // The request as it was given, with every choice written in. It gives this look at any timestep.
};

// `request` has its timestep. The rest is used only where they are needed. Throws a bad_input Fault.
Expansion expand(Json request, const Geometry& geometry, const Quantile& quantile,
                 const Quantile& colour_quantile = {});

}  // namespace dlvr
