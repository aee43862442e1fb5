#include "common/tiles/tinted_values.h"

#include <algorithm>
#include <cmath>

namespace dlvr {

TintedValues::TintedValues(const Transfer& transfer) {
  const std::vector<TransferPoint>& points = transfer.points;
  for (size_t n = 0; n <= points.size(); ++n) {
    const TransferPoint &a = points[std::max<size_t>(n, 1) - 1], &b = points[std::min(n, points.size() - 1)];
    if (a.opacity == 0 && b.opacity == 0) continue;
    // The stretches are open, so two that meet at a tinted point must be one.
    const double end = n < points.size() ? b.value : HUGE_VAL;
    if (n > 0 && a.opacity > 0) {
      intervals_.back().second = end;
    } else {
      intervals_.emplace_back(n > 0 ? a.value : -HUGE_VAL, end);
    }
  }
}

bool TintedValues::meet(const TileRange& range) const {
  const auto first = std::ranges::partition_point(intervals_, [&](const auto& one) { return one.second <= range.low; });
  return first != intervals_.end() && first->first < range.high;
}

}  // namespace dlvr
