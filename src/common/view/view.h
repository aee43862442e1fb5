#pragma once

#include <optional>
#include <string>

#include "common/view/cut.h"
#include "common/view/surfaces.h"

namespace dlvr {

constexpr int kMaxImageSide = 4096;

enum class Lens { perspective, orthographic };

struct Camera {
  Vec3 position, target, up;
  Lens lens = Lens::perspective;
  double opening = 30;  // The vertical field of view in degrees, or the orthographic height.
  bool operator==(const Camera&) const = default;
};

// A second field on the same grid, from which a picture takes its colours.
struct ColourBy {
  std::string dataset;
  Transfer colours;  // Its opacities are not used.
  bool operator==(const ColourBy&) const = default;
};

struct Size {
  int width = 0, height = 0;

  double area() const { return 1.0 * width * height; }
  bool operator==(const Size&) const = default;
};

// All that decides a picture, besides the data and the levels.
struct View {
  int width = 0, height = 0;
  Camera camera;
  Transfer transfer;
  std::optional<Box> clip;
  Rgb background{};
  std::optional<Size> fewer_rays;  // They are spread evenly over the pixels. A request's view has none.
  Cut cut;
  std::optional<Surfaces> surfaces;  // Drawn in place of the volume. `transfer` is then their support(): see show().
  std::optional<ColourBy> colour_by;
  bool transparent = false;  // The PNG has alpha, and the background is black.

  void show(Surfaces shown) {
    transfer = shown.support();
    surfaces = std::move(shown);
  }
  bool has_figure_of(const View& other) const {
    return cut == other.cut && surfaces == other.surfaces && colour_by == other.colour_by;
  }
  Size pixels() const { return {width, height}; }
  Size rays() const { return fewer_rays.value_or(pixels()); }
  // The distance between columns of rays, over that between rows.
  double ray_aspect() const { return 1.0 * width * rays().height / (1.0 * height * rays().width); }
  bool operator==(const View&) const = default;
};

// Throws a Fault that names the field, unless the view can be drawn.
void validate(const View& view);
void validate(const Transfer& transfer);

// The camera's axes. A pixel at (x, y), where y is 1 at the top edge and -1 at the bottom, is displaced by
// half_height * (x * right + y * up): in its ray's direction under perspective, and otherwise in its ray's start.
struct CameraAxes {
  explicit CameraAxes(const Camera& camera);
  Vec3 forward, right, up;
  double half_height;
};

}  // namespace dlvr
