// Effort is drawing work, counted the same way on every machine. One unit is one shaded step of one ray. The ray
// caster counts it, the score predicts it, and a holder's speed is the effort that it gets through in a second.
#pragma once

namespace dlvr {

// A step that is sampled, but turns out to be clear.
constexpr double kEffortPerClearStep = 0.5;

// Starting one ray in one block.
constexpr double kEffortPerRay = 2;

// Packing one pixel of a partial image.
constexpr double kEffortPerPixel = 1;

}  // namespace dlvr
