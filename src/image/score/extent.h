#pragma once

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cstdint>
#include <cstring>
#include <span>

#include "common/volume/voxels.h"
#include "image/score/lanes.h"

namespace dlvr {

// The least, the greatest and the number of those values that lie within two bounds. By default, of the finite ones.
class Extent {
 public:
  explicit Extent(float least = -FLT_MAX, float most = FLT_MAX) : least_(Float4{} + least), most_(Float4{} + most) {}

  void add(std::span<const float> values) {
    Lanes even = lanes_, odd;  // Two sets, so that no step waits for the last.
    size_t n = 0;
    for (; n + 8 <= values.size(); n += 8) {
      take(four_at(&values[n]), even);
      take(four_at(&values[n + 4]), odd);
    }
    for (; n < values.size(); ++n) take(Float4{values[n], NAN, NAN, NAN}, even);
    lanes_ = {smaller(even.low, odd.low), larger(even.high, odd.high), even.count + odd.count};
  }

  // With no such values, low() is infinity, and high() its opposite.
  float low() const { return std::min({lanes_.low[0], lanes_.low[1], lanes_.low[2], lanes_.low[3]}); }
  float high() const { return std::max({lanes_.high[0], lanes_.high[1], lanes_.high[2], lanes_.high[3]}); }
  int64_t count() const { return int64_t{lanes_.count[0]} + lanes_.count[1] + lanes_.count[2] + lanes_.count[3]; }

 private:
  struct Lanes {
    Float4 low = Float4{} + INFINITY, high = Float4{} - INFINITY;
    Int4 count{};
  };

  static Float4 four_at(const float* values) {
    Float4 four;
    std::memcpy(&four, values, sizeof four);
    return four;
  }

  void take(Float4 values, Lanes& lanes) const {
    const Int4 is_within = (values >= least_) & (values <= most_);
    const auto within_or_nan = std::bit_cast<Float4>(std::bit_cast<Int4>(values) | ~is_within);
    lanes = {smaller(within_or_nan, lanes.low), larger(within_or_nan, lanes.high), lanes.count - is_within};
  }

  Float4 least_, most_;
  Lanes lanes_;
};

inline Extent extent_of(const Voxels& voxels, const IndexBox& box, Extent extent = Extent()) {
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y)
      extent.add(std::span(voxels.values).subspan(voxels.box.offset({box.low[0], y, z}), box.size(0)));
  }
  return extent;
}

}  // namespace dlvr
