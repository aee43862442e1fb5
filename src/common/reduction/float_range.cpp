#include "common/reduction/float_range.h"

#include <fmt/format.h>

#include <cfloat>

#include "common/base/fault.h"

namespace dlvr {
namespace {

Fault out_of_range(const std::string& expression, const char* verb, double magnitude) {
  return {FaultKind::bad_input, "out_of_range",
          fmt::format("the values of {} {} {:.1e}, but float32 holds 1e-38 to 3e38: multiply it by a constant",
                      expression, verb, magnitude)};
}

// A value below the least normal float is off by no more than that one is. So a sum is as good as any other if its
// terms are that large on average.
bool drowns_underflow(const BinSums& bin, bool is_weight) {
  const double largest = std::max({-bin.low, bin.high, 0.0F}), least_sum = FLT_MIN * static_cast<double>(bin.count);
  // The smallest weights may belong to the largest values.
  if (is_weight) return std::abs(bin.weights) >= least_sum && std::abs(bin.squares) >= least_sum * largest * largest;
  if (bin.weights == 0) return true;
  return largest > 0 && std::abs(bin.squares / bin.weights) >= FLT_MIN * largest;
}

bool may_feel_underflow(const wire::Reduction& reduction, int field, const Totals* totals) {
  if (has_tiny_threshold(reduction, field)) return true;
  const bool is_weight = reduction.has_weight() && std::cmp_equal(reduction.weight(), field);
  const bool is_summed = field == 0 && reduction.kind() == wire::Reduction::MOMENTS;
  if (!totals) return is_weight || is_summed;
  for (size_t bin = 0; bin < totals->size(); ++bin) {
    const BinSums sums = totals->at(bin);
    if ((is_weight && !drowns_underflow(sums, true)) || (is_summed && !drowns_underflow(sums, false))) return true;
  }
  return false;
}

}  // namespace

bool has_tiny_threshold(const wire::Reduction& reduction, int field) {
  const auto is_tiny = [](double threshold) { return std::abs(threshold) < FLT_MIN; };
  const auto has_tiny_edge = [&](const wire::BinAxis& axis) {
    if (axis.by() != wire::BinAxis::VALUE || std::cmp_not_equal(axis.field(), field)) return false;
    return std::ranges::any_of(axis.edges(), [&](double edge) {
      // An automatic range ends at rounded values, and so leaves none out.
      const bool is_extreme = (edge == axis.edges(0) || edge == *axis.edges().rbegin()) && float_at_least(edge) == edge;
      return edge != 0 && is_tiny(edge) && !is_extreme;
    });
  };
  const wire::ValueRange& range = reduction.ranges(field);
  return (range.low() != 0 && is_tiny(range.low())) || is_tiny(range.high()) ||
         std::ranges::any_of(reduction.axes(), has_tiny_edge);
}

void require_no_overflow(const std::string& expression, double largest) {
  if (largest > FLT_MAX) throw out_of_range(expression, "reach", largest);
}

void require_harmless_underflow(const std::string& expression, const Magnitudes& magnitudes,
                                const wire::Reduction& reduction, int field, const Totals* totals) {
  const auto [smallest, largest] = magnitudes;
  if (smallest >= FLT_MIN) return;
  if (largest < FLT_MIN) throw out_of_range(expression, "reach only", largest);
  // No constant helps the tail of an exponential, which fades to 0 in far bins and pixels.
  const bool is_one_sum = totals && reduction.axes().empty() && reduction.kind() == wire::Reduction::MOMENTS;
  if (!is_one_sum && largest / FLT_MAX > smallest / FLT_MIN) return;
  if (may_feel_underflow(reduction, field, totals)) throw out_of_range(expression, "go down to", smallest);
}

}  // namespace dlvr
