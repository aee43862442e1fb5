// The cuts and surfaces that the kernel and the score are measured on.
#pragma once

#include <string>
#include <vector>

#include "common/view/view.h"

namespace dlvr {

inline const std::vector<std::string> kFigures{"plain", "octant", "plane", "hollow", "surface", "glass", "solid"};

// For a volume from 0 to `side`. Surfaces lie at the points of the view's transfer function, of which it needs three.
inline View as_figure(View view, const std::string& figure, double side) {
  const Vec3 all{{side, side, side}}, middle = 0.5 * all;
  const std::vector<TransferPoint> points = view.transfer.points;
  const auto surface = [&](int aside, double opacity, Solid fill = Solid::none) {
    const TransferPoint& point = points[(points.size() - 1) / 2 + aside];
    return Surface{point.value, point.colour, opacity, fill};
  };
  if (figure == "octant" || figure == "solid") view.cut.box = {middle, all};
  if (figure == "plane") view.cut.planes = {{middle, {{0.3, 1, 0.5}}}};
  if (figure == "hollow") view.cut.box = {0.35 * all, 0.65 * all};
  if (figure == "surface") view.show({{surface(0, 1)}, {}, view.transfer});
  if (figure == "glass") view.show({{surface(-1, 0.2), surface(0, 0.4), surface(1, 1)}, {}, view.transfer});
  if (figure == "solid") view.show({{surface(0, 1, Solid::above)}, {}, view.transfer});
  return view;
}

}  // namespace dlvr
