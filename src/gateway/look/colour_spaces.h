// The ways from one colour to another that ParaView offers.
#pragma once

#include "common/view/view.h"

namespace dlvr {

// `wrapped_hsv` takes the shorter way around the hues. `diverging` passes through white between distinct hues.
enum class ColourSpace { rgb, hsv, wrapped_hsv, lab, diverging, step };

// All three colours are sRGB.
Rgb mix_in(ColourSpace space, const Rgb& from, const Rgb& to, double share);

}  // namespace dlvr
