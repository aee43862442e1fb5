// Cuts, surfaces and colours from a second field, as users write them.
#pragma once

#include "common/view/view.h"
#include "gateway/look/axis.h"

namespace dlvr {

// One key of a request: as it was given but with every choice written in, and in full.
struct Spellings {
  Json shorthand, in_full;
};

// An octant that is not named is the one that faces the camera.
Spellings expand_cut(const JsonField& cut, const Box& volume, const Camera& camera);

// A surface with no colour takes that of its value in `transfer`, which is valid.
Spellings expand_surfaces(const JsonField& surfaces, const Transfer& transfer);

// `quantile` is of the second field. It is used unless the colours are given as points.
Spellings expand_colour_by(const JsonField& colour_by, const Quantile& quantile);

}  // namespace dlvr
