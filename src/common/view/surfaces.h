// Lit isosurfaces. docs/figures.md defines their picture.
#pragma once

#include "common/view/transfer.h"
#include "common/view/vec.h"

namespace dlvr {

constexpr int kMaxSurfaces = 16;

// The side of a surface that is solid, and so shows on every face that cuts it.
enum class Solid { none, above, below };

struct Surface {
  double value = 0;
  Rgb colour{};
  double opacity = 1;  // The share of a ray that ends on it.
  Solid fill = Solid::none;

  bool fills(double sample) const {
    return fill == Solid::above ? sample >= value : fill == Solid::below && sample < value;
  }
  bool operator==(const Surface&) const = default;
};

struct Lighting {
  Vec3 direction{{-0.4, 0.6, 1}};  // Towards the lamp: to the picture's right, to its top, and to the viewer.
  double ambient = 0.3, diffuse = 0.7, specular = 0.2;
  bool operator==(const Lighting&) const = default;
};

struct Surfaces {
  std::vector<Surface> list;  // At least one, with strictly rising values.
  Lighting lighting;
  Transfer faces;  // The request's transfer function, which colours the faces of what is filled.

  bool has_fill() const;
  // Whether some surface's value lies from `low` to `high`.
  bool cross(double low, double high) const;
  // A transfer function that is clear at all the values that cannot show.
  Transfer support() const;
  bool operator==(const Surfaces&) const = default;
};

}  // namespace dlvr
