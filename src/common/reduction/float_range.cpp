#include "common/reduction/float_range.h"

#include <fmt/format.h>

#include <cfloat>

#include "common/base/fault.h"

namespace dlvr {
namespace {

Fault out_of_range(const std::string& expression, const char* verb, double magnitude) {
  return {FaultKind::bad_input, "out_of_range",
          fmt::format("the values of {} {} {:.1e}, but float32 holds 1e-38 to 3e38: multiply it by a constant, or take "
                      "its logarithm",
                      expression, verb, magnitude)};
}

}  // namespace

bool has_tiny_threshold(const wire::Reduction& reduction, int field) {
  // Rounding keeps a value's sign, and never makes it 0.
  const auto is_tiny = [](double threshold) { return threshold != 0 && std::abs(threshold) < FLT_MIN; };
  const auto has_tiny_edge = [&](const wire::BinAxis& axis) {
    if (axis.by() != wire::BinAxis::VALUE || std::cmp_not_equal(axis.field(), field)) return false;
    return std::ranges::any_of(axis.edges(), [&](double edge) {
      // An automatic range ends at rounded values, and so leaves none out.
      const bool is_extreme = (edge == axis.edges(0) || edge == *axis.edges().rbegin()) && float_at_least(edge) == edge;
      return is_tiny(edge) && !is_extreme;
    });
  };
  const wire::ValueRange& range = reduction.ranges(field);
  return is_tiny(range.low()) || is_tiny(range.high()) || std::ranges::any_of(reduction.axes(), has_tiny_edge);
}

void require_no_overflow(const std::string& expression, double largest) {
  if (largest > FLT_MAX) throw out_of_range(expression, "reach", largest);
}

void require_sound_thresholds(const std::string& expression, const Magnitudes& magnitudes,
                              const wire::Reduction& reduction, int field) {
  if (magnitudes.smallest < FLT_MIN && has_tiny_threshold(reduction, field))
    throw out_of_range(expression, "go down to", magnitudes.smallest);
}

// A value below the least normal float is off by no more than that one is. So sums of the saved values are as good as
// any others if their terms are that large on average.
void require_kept_by_floats(const std::string& expression, const Magnitudes& magnitudes, const BinSums& sums) {
  const auto [smallest, largest] = magnitudes;
  if (smallest >= FLT_MIN) return;
  if (largest < FLT_MIN) throw out_of_range(expression, "reach only", largest);
  if (sums.squares / sums.weights < FLT_MIN * largest) throw out_of_range(expression, "go down to", smallest);
}

}  // namespace dlvr
