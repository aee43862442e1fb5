#include "common/view/bits.h"

#include <algorithm>
#include <cmath>

namespace dlvr {

int fewest_bits(const Transfer& transfer) {
  constexpr double kLeastSteps = 8;
  const double first = transfer.points.front().value, last = transfer.points.back().value;
  if (first == last) return kEveryBit;
  const double largest = std::max(std::abs(first), std::abs(last));
  const double span = transfer.scale == Scale::log ? std::log(last / first) : last / largest - first / largest;
  int bits = kFewestBits;
  while (bits < kEveryBit && std::ldexp(kLeastSteps, -bits) > span) ++bits;
  return bits;
}

int fewest_bits(const View& view) { return view.surfaces ? kEveryBit : fewest_bits(view.transfer); }

}  // namespace dlvr
