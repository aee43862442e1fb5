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
  const double largest = std::max({-bin.low, bin.high, 0.0F}), least_sum = FLT_MIN * bin.volume;
  // The smallest weights may belong to the largest values.
  if (is_weight) return std::abs(bin.weights) >= least_sum && std::abs(bin.squares) >= least_sum * largest * largest;
  if (bin.weights == 0) return true;
  return largest > 0 && std::abs(bin.squares / bin.weights) >= FLT_MIN * largest;
}

// No constant helps the tail of an exponential, which fades to 0 in far bins and pixels.
bool fits_under_a_constant(const Magnitudes& magnitudes) {
  return magnitudes.largest / FLT_MAX <= magnitudes.smallest / FLT_MIN;
}

// No magnified value that counts is larger. One that overflows is, and so is left out as it was before.
constexpr double kTop = 0.9999 * FLT_MAX;

double factor_for(const wire::Reduction& reduction, int field, const Magnitudes& magnitudes) {
  if (magnitudes.smallest >= FLT_MIN || !fits_under_a_constant(magnitudes) || has_tiny_threshold(reduction, field))
    return 1;
  constexpr int kMostExponent = 500;  // So that the product of two is a double.
  return std::ldexp(1, std::clamp(std::ilogb(kTop / magnitudes.largest), 0, kMostExponent));
}

void magnify(wire::Reduction& reduction, int field, double factor) {
  if (factor == 1) return;
  wire::Formula& formula = *reduction.mutable_formulas(field);
  wire::Formula::Step& number = *formula.add_steps();
  number.set_operation(wire::Formula::NUMBER);
  number.set_number(factor);
  formula.add_steps()->set_operation(wire::Formula::MULTIPLY);
  wire::ValueRange& range = *reduction.mutable_ranges(field);
  range.set_low(static_cast<float>(std::clamp(range.low() * factor, -kTop, kTop)));
  range.set_high(static_cast<float>(std::clamp(range.high() * factor, -kTop, kTop)));
  for (wire::BinAxis& axis : *reduction.mutable_axes()) {
    if (axis.by() != wire::BinAxis::VALUE || std::cmp_not_equal(axis.field(), field)) continue;
    for (double& edge : *axis.mutable_edges()) edge = std::clamp<double>(edge * factor, -FLT_MAX, FLT_MAX);
  }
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

bool has_faint_bin(const wire::Reduction& reduction, const Totals& totals, int field) {
  const bool is_weight = reduction.has_weight() && std::cmp_equal(reduction.weight(), field);
  const bool is_summed = field == 0 && reduction.kind() == wire::Reduction::MOMENTS;
  for (size_t bin = 0; bin < totals.size(); ++bin) {
    const BinSums sums = totals.at(bin);
    if ((is_weight && !drowns_underflow(sums, true)) || (is_summed && !drowns_underflow(sums, false))) return true;
  }
  return false;
}

Magnification::Magnification(const wire::Reduction& reduction, std::span<const Magnitudes> magnitudes) {
  const auto weight = static_cast<int>(reduction.weight());
  if (reduction.kind() == wire::Reduction::MOMENTS) values = factor_for(reduction, 0, magnitudes[0]);
  if (reduction.has_weight()) weights = factor_for(reduction, weight, magnitudes[weight]);
}

wire::Reduction Magnification::applied_to(wire::Reduction reduction) const {
  if (reduction.has_weight()) magnify(reduction, static_cast<int>(reduction.weight()), weights);
  if (!reduction.has_weight() || reduction.weight() != 0) magnify(reduction, 0, values);
  return reduction;
}

void require_no_overflow(const std::string& expression, double largest) {
  if (largest > FLT_MAX) throw out_of_range(expression, "reach", largest);
}

void require_harmless_underflow(const std::string& expression, const Magnitudes& magnitudes,
                                const wire::Reduction& reduction, int field, const Totals* totals) {
  const auto [smallest, largest] = magnitudes;
  if (smallest >= FLT_MIN) return;
  if (largest < FLT_MIN) throw out_of_range(expression, "reach only", largest);
  const bool is_one_sum = totals && reduction.axes().empty() && reduction.kind() == wire::Reduction::MOMENTS;
  if (!is_one_sum && !fits_under_a_constant(magnitudes)) return;
  if (has_tiny_threshold(reduction, field) || (is_one_sum && has_faint_bin(reduction, *totals, field)))
    throw out_of_range(expression, "go down to", smallest);
}

}  // namespace dlvr
