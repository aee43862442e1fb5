#pragma once

#include "common/protocol/json.h"
#include "common/view/view.h"

namespace dlvr {

// A camera given by where it stands around a volume. Azimuth turns from +x towards +y, and elevation towards +z. Any
// angles are valid: past a pole the picture is upside down.
struct Orbit {
  double azimuth_deg = -60, elevation_deg = 25;
  double zoom = 1;  // At 1, the volume just fits from every side.
  Vec3 focus{};
  Lens lens = Lens::perspective;
};

// Whether `camera` is an orbit, and not a camera in full.
bool is_orbit(const JsonField& camera);

Orbit read_orbit(const JsonField& camera, const Box& volume);
Json to_json(const Orbit& orbit);

// `aspect` is the picture's width over its height.
Camera to_camera(const Orbit& orbit, const Box& volume, double aspect);

// Applies those of an orbit's settings that `changes` has to a camera in full, whose target counts as the focus.
Camera moved_in_orbit(Camera camera, const JsonField& changes, const Box& volume, double aspect);

}  // namespace dlvr
