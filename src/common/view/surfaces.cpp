#include "common/view/surfaces.h"

#include <algorithm>

namespace dlvr {

bool Surfaces::has_fill() const {
  return std::ranges::any_of(list, [](const Surface& surface) { return surface.fill != Solid::none; });
}

bool Surfaces::cross(double low, double high) const {
  return std::ranges::any_of(list,
                             [&](const Surface& surface) { return low < surface.value && surface.value <= high; });
}

Transfer Surfaces::support() const {
  std::vector<double> values;
  for (const Surface& surface : list) {
    const double hair = std::max(1e-12 * std::abs(surface.value), 1e-60);  // Far less than between two floats.
    values.insert(values.end(), {surface.value - hair, surface.value, surface.value + hair});
  }
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
  Transfer transfer;
  for (const double value : values) {
    const auto shows = [&](const Surface& surface) { return surface.value == value || surface.fills(value); };
    transfer.points.push_back({value, {1, 1, 1}, std::ranges::any_of(list, shows) ? 1.0 : 0.0});
  }
  return transfer;
}

}  // namespace dlvr
