// Effort is drawing work, counted the same way on every machine. One unit is one shaded step of one ray, among rays
// that lie half a voxel apart. The ray caster counts it, the score predicts it, and a holder's speed is the effort that
// it gets through in a second. The weights were fitted to CPU time with bench/kernel.
#pragma once

#include <algorithm>

namespace dlvr {

// Aiming one ray at a scene.
constexpr double kEffortPerRay = 6;

// Starting it in one box of blocks. Neighbours that are drawn from one brick mostly share a box.
constexpr double kEffortPerCrossing = 2.5;

// A step that is sampled, but turns out to be clear. Shading it adds the rest of a unit, for each piece of the
// transfer function that it reaches.
constexpr double kEffortPerClearStep = 0.5;

// The share of those costs that is left where neighbouring rays are this many of their level's voxels apart. Close rays
// are drawn in wide beams.
constexpr double effort_share_in_beams(double pitch) { return std::min(0.52 + 1.3 * pitch, 1.0); }

// What a sample costs besides, where neighbouring rays are this many of its level's voxels apart and so share few.
constexpr double effort_per_spread_sample(double pitch) { return std::clamp((pitch - 0.5) / 0.4, 0.0, 1.0); }

// In a block that is drawn in double precision: a ray that meets it, each of its steps, and what a step with an opacity
// costs besides.
constexpr double kEffortPerExactCrossing = 80, kEffortPerExactStep = 14, kEffortPerExactMean = 55;

// What a ray costs besides in a scene that a cut touches, and a step with an opacity where a second field colours it.
constexpr double kEffortPerCutRay = 20, kEffortPerColouredStep = 3;

// For surfaces: aiming a ray at a scene, starting it in a box, passing a cell, and finding and lighting a hit. Its
// steps cost kEffortPerExactStep.
constexpr double kEffortPerSurfaceRay = 20, kEffortPerSurfaceCrossing = 35, kEffortPerSurfaceCell = 6,
                 kEffortPerSurfaceHit = 160;

// Packing one pixel of a partial image.
constexpr double kEffortPerPixel = 4.5, kEffortPerThriftyPixel = 6;

}  // namespace dlvr
