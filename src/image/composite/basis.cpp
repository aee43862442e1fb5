#include "image/composite/basis.h"

#include <cmath>
#include <numeric>

namespace dlvr {
namespace {

// Function k is sin(x)^k, for x from -1 to 1, less its share of those before it, at length 1.
template <int kSize>
auto functions_of() {
  std::array<std::array<double, kSize>, kSize> functions{};
  for (int k = 0; k < kSize; ++k) {
    auto& next = functions[k];
    const auto times_next = [&](const auto& other) {
      return std::inner_product(next.begin(), next.end(), other.begin(), 0.0);
    };
    for (int x = 0; x < kSize; ++x) next[x] = k == 0 ? 1 : functions[k - 1][x] * std::sin((2.0 * x + 1) / kSize - 1);
    for (int earlier = 0; earlier < k; ++earlier) {
      const double share = times_next(functions[earlier]);
      for (int x = 0; x < kSize; ++x) next[x] -= share * functions[earlier][x];
    }
    const double length = std::sqrt(times_next(next));
    for (double& value : next) value /= length;
  }
  return functions;
}

// `factor` takes the two indices of the table, and the lane of the quad.
template <size_t kOuter, size_t kInner>
void fill(Basis::Factors (&table)[kOuter][kInner], auto factor) {
  for (size_t n = 0; n < kOuter * kInner; ++n) {
    const int outer = static_cast<int>(n / kInner), inner = static_cast<int>(n % kInner);
    for (int lane = 0; lane < kQuadPixels; ++lane)
      table[outer][inner][lane] = static_cast<float>(factor(outer, inner, lane));
  }
}

Basis make_basis() {
  const auto across = functions_of<kPatchWidth>();
  const auto down = functions_of<kStripeRows>();
  Basis made{};
  fill(made.analyse_across, [&](int column, int x, int lane) { return across[frequency_across(2 * column, lane)][x]; });
  fill(made.analyse_down, [&](int row, int y, int lane) { return down[frequency_down(row, lane)][y]; });
  fill(made.synthesise_across, [&](int column, int read, int lane) {
    return across[frequency_across(2 * (read / kQuadSide), read % kQuadSide)][column * kQuadSide + lane % kQuadSide];
  });
  fill(made.synthesise_down, [&](int row, int read, int lane) {
    return down[frequency_down(read / kQuadSide, read % kQuadSide * kQuadSide)][row * kQuadSide + lane / kQuadSide];
  });
  return made;
}

}  // namespace

const Basis& basis() {
  static const Basis made = make_basis();
  return made;
}

}  // namespace dlvr
