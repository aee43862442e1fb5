#pragma once

#include "common/view/view.h"

namespace dlvr {

struct StepOptics {
  double opacity = 0;  // The mean over the step's values, in optical depth per unit_length.
  Rgb colour{};        // The mean weighted by opacity.
};

// The pre-integrated optics of a step whose value runs evenly from one finite end to the other.
StepOptics step_optics(const Transfer& transfer, double front_value, double back_value);

// At one value, whatever its opacity.
Rgb colour_of(const Transfer& transfer, double value);

}  // namespace dlvr
