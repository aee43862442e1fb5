#include "holder/reducing/evaluator.h"

#include <bit>
#include <cfloat>
#include <numbers>
#include <utility>

#include "common/reduction/reduction.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "holder/reducing/evaluator.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using Formula = wire::Formula;

constexpr hn::ScalableTag<double> kDoubles;
constexpr hn::Rebind<float, decltype(kDoubles)> kFloats;
constexpr hn::RebindToUnsigned<decltype(kDoubles)> kWords;
using Doubles = decltype(hn::Zero(kDoubles));
using Words = decltype(hn::Zero(kWords));
using Mask = decltype(hn::FirstN(kDoubles, 0));

// Each step takes so many voxels at a time that the top of the stack stays in registers.
constexpr int kLanes = hn::MaxLanes(kDoubles), kVectors = 8, kRun = kVectors * kLanes;
struct Run {
  HWY_INLINE Doubles operator[](int n) const { return vectors[n]; }
  Doubles vectors[kVectors];
};

// Adding this leaves the nearest whole number in a double's low bits.
constexpr double kShifter = 0x1.8p52;

HWY_INLINE Doubles all(double value) { return hn::Set(kDoubles, value); }
HWY_INLINE Words bits_of(Doubles values) { return hn::BitCast(kWords, values); }
HWY_INLINE Doubles from_bits(Words bits) { return hn::BitCast(kDoubles, bits); }
HWY_INLINE Doubles one_if(Mask holds) { return hn::IfThenElseZero(holds, all(1)); }

#define DLVR_EACH(expression) [&]([[maybe_unused]] int n) __attribute__((always_inline)) HWY_ATTR { return expression; }

template <class Action>
HWY_INLINE void for_each_vector(Action action) {
#pragma GCC unroll 8
  for (int n = 0; n < kVectors; ++n) action(n);
}

template <class Value>
HWY_INLINE void set(Run& run, Value value) {
  for_each_vector(DLVR_EACH(run.vectors[n] = value(n)));
}

template <class Test>
HWY_INLINE bool holds_for_all(Test test) {
  Mask holds = test(0);
  for_each_vector(DLVR_EACH(holds = hn::And(holds, test(n))));
  return hn::AllTrue(kDoubles, holds);
}

// `factor(n)` is that of the nth power. The vectors take each of Horner's steps together, so none waits for its last.
template <int kTerms, int kFirst = 0, class Factor>
HWY_INLINE void set_polynomial(Run& sum, const Run& x, Factor factor) {
  constexpr double kFactor = Factor()(kFirst);
  if constexpr (kFirst + 1 == kTerms) {
    set(sum, DLVR_EACH(all(kFactor)));
  } else {
    set_polynomial<kTerms, kFirst + 1>(sum, x, factor);
    set(sum, DLVR_EACH(sum[n] * x[n] + all(kFactor)));
  }
}

constexpr double factorial(int n) { return n > 1 ? n * factorial(n - 1) : 1; }

// Gives the power of two that is nearest to a normal, positive number, and what the series needs of the rest.
HWY_INLINE Doubles split_off_twos(Doubles x, Doubles& ratio) {
  const Words one = bits_of(all(1));
  const Words exponent = hn::ShiftRight<52>(bits_of(x) + (one - bits_of(all(std::numbers::sqrt2 / 2))));
  const Doubles near_one = from_bits(bits_of(x) - hn::ShiftLeft<52>(exponent) + one);
  ratio = (near_one - all(1)) / (near_one + all(1));
  return from_bits(bits_of(all(kShifter)) + exponent) - all(kShifter + 1023);
}

HWY_INLINE Doubles split_off_twos_of_any(Doubles x, Doubles& ratio) {
  const Mask is_tiny = x < all(DBL_MIN);
  const Doubles twos =
      split_off_twos(hn::IfThenElse(is_tiny, x * all(0x1p54), x), ratio) - hn::IfThenElseZero(is_tiny, all(54));
  return hn::IfThenElse(x > all(0), hn::IfThenElse(x < all(HUGE_VAL), twos, x),
                        hn::IfThenElse(x == all(0), all(-HUGE_VAL), all(NAN)));
}

// The C library's logarithm and exponential, and Highway's, round by whether the processor can fuse a multiply and add.
// The short way for ordinary numbers gives them the same bits as the long one.
HWY_INLINE void take_logarithm(Run& run) {
  Run ratios, squares, series;
  if (holds_for_all(DLVR_EACH(hn::And(run[n] >= all(DBL_MIN), run[n] < all(HUGE_VAL))))) {
    set(run, DLVR_EACH(split_off_twos(run[n], ratios.vectors[n])));
  } else {
    set(run, DLVR_EACH(split_off_twos_of_any(run[n], ratios.vectors[n])));
  }
  set(squares, DLVR_EACH(ratios[n] * ratios[n]));
  set_polynomial<11>(series, squares, [](int term) { return 2.0 / (2 * term + 1); });
  set(run, DLVR_EACH(run[n] * all(std::numbers::ln2) + ratios[n] * series[n]));
}

HWY_INLINE void take_exponential(Run& run) {
  constexpr double kLn2High = 0x1.62e42feep-1, kLn2Low = 0x1.a39ef35793c76p-33;
  Run shifted, rests, series;
  set(shifted, DLVR_EACH(run[n] * all(std::numbers::log2e) + all(kShifter)));
  set(rests, DLVR_EACH(shifted[n] - all(kShifter)));
  set(rests, DLVR_EACH((run[n] - rests[n] * all(kLn2High)) - rests[n] * all(kLn2Low)));
  const auto power_of_two = DLVR_EACH(from_bits(hn::ShiftLeft<52>(bits_of(shifted[n])) + bits_of(all(1))));
  if (holds_for_all(DLVR_EACH(hn::Abs(run[n]) <= all(708)))) {
    set(run, power_of_two);
  } else {
    set(rests, DLVR_EACH(hn::IfThenZeroElse(hn::Abs(run[n]) > all(709), rests[n])));
    set(run, DLVR_EACH(hn::IfThenZeroElse(run[n] < all(-708),
                                          hn::IfThenElse(run[n] > all(709), all(HUGE_VAL), power_of_two(n)))));
  }
  set_polynomial<14>(series, rests, [](int term) { return 1 / factorial(term); });
  set(run, DLVR_EACH(run[n] * series[n]));
}

// What a power's magnitude is multiplied by.
HWY_INLINE Doubles sign_of_power(Doubles base, Doubles power) {
  const Doubles parity = power - all(2) * hn::Floor(power * all(0.5));
  const Doubles of_odd = hn::IfThenElse(parity == all(1), all(-1), all(NAN));
  return hn::IfThenElse(base < all(0), hn::IfThenElse(parity == all(0), all(1), of_odd), all(1));
}

HWY_INLINE void raise(Run& run, int power) {
  Run square;
  set(square, DLVR_EACH(run[n]));
  if (power % 2 == 0) set(run, DLVR_EACH(all(1)));
  for (int rest = std::abs(power) / 2; rest > 0; rest /= 2) {
    set(square, DLVR_EACH(square[n] * square[n]));
    if (rest % 2) set(run, DLVR_EACH(run[n] * square[n]));
  }
  if (power < 0) set(run, DLVR_EACH(all(1) / run[n]));
}

// The result takes the place of the power.
HWY_INLINE void raise(const Run& base, Run& power) {
  Run result;
  set(result, DLVR_EACH(hn::Abs(base[n])));
  take_logarithm(result);
  set(result, DLVR_EACH(hn::IfThenZeroElse(power[n] == all(0), power[n] * result[n])));
  take_exponential(result);
  if (!holds_for_all(DLVR_EACH(base[n] >= all(0))))
    set(result, DLVR_EACH(result[n] * sign_of_power(base[n], power[n])));
  set(power, DLVR_EACH(result[n]));
}

// `b` is the last operand, and becomes the result. Any others lie from `others` on.
HWY_INLINE void operate(const Formula::Step& step, const Run* others, Run& b) {
  const Run& a = others[0];
  // clang-format off
  switch (step.operation()) {
    case Formula::NUMBER:      return set(b, DLVR_EACH(all(step.number())));
    case Formula::NEGATE:      return set(b, DLVR_EACH(hn::Neg(b[n])));
    case Formula::ABS:         return set(b, DLVR_EACH(hn::Abs(b[n])));
    case Formula::SQRT:        return set(b, DLVR_EACH(hn::Sqrt(b[n])));
    case Formula::EXP:         return take_exponential(b);
    case Formula::LOG:         return take_logarithm(b);
    case Formula::LOG10:       take_logarithm(b);
                               return set(b, DLVR_EACH(b[n] * all(std::numbers::log10e)));
    case Formula::WHOLE_POWER: return raise(b, step.index());
    case Formula::ADD:         return set(b, DLVR_EACH(a[n] + b[n]));
    case Formula::SUBTRACT:    return set(b, DLVR_EACH(a[n] - b[n]));
    case Formula::MULTIPLY:    return set(b, DLVR_EACH(a[n] * b[n]));
    case Formula::DIVIDE:      return set(b, DLVR_EACH(a[n] / b[n]));
    case Formula::POWER:       return raise(a, b);
    case Formula::MINIMUM:     return set(b, DLVR_EACH(hn::IfThenElse(hn::Or(hn::IsNaN(b[n]), b[n] < a[n]), b[n], a[n])));
    case Formula::MAXIMUM:     return set(b, DLVR_EACH(hn::IfThenElse(hn::Or(hn::IsNaN(b[n]), b[n] > a[n]), b[n], a[n])));
    case Formula::LESS:        return set(b, DLVR_EACH(one_if(a[n] < b[n])));
    case Formula::AT_MOST:     return set(b, DLVR_EACH(one_if(a[n] <= b[n])));
    case Formula::GREATER:     return set(b, DLVR_EACH(one_if(a[n] > b[n])));
    case Formula::AT_LEAST:    return set(b, DLVR_EACH(one_if(a[n] >= b[n])));
    case Formula::EQUAL:       return set(b, DLVR_EACH(one_if(a[n] == b[n])));
    case Formula::UNEQUAL:     return set(b, DLVR_EACH(one_if(hn::Not(a[n] == b[n]))));
    default:                   return set(b, DLVR_EACH(hn::IfThenElse(a[n] == all(0), b[n], others[1][n])));
  }
  // clang-format on
}

// Row by row, in whole vectors: the last may reach past `count`.
void fill_places(const Geometry& geometry, const LevelBox& box, int axis, int64_t first, int count, double* places) {
  const Doubles origin = all(geometry.origin[axis]), edge = all(geometry.spacing[axis] * (1 << box.level));
  const Doubles halves = axis == 0 ? hn::Iota(kDoubles, 0) + all(0.5) : all(0.5);
  const auto [low, high] = box.voxels;
  auto [x, y, z] = box.voxels.at(first);
  for (int done = 0; done < count; x = low[0]) {
    const int row = std::min(high[0] - x, count - done);
    for (int n = 0; n < row; n += kLanes) {
      const int index = axis == 0 ? x + n : axis == 1 ? y : z;
      hn::StoreU(origin + (all(index) + halves) * edge, kDoubles, places + done + n);
    }
    done += row;
    if (++y == high[1]) y = low[1], ++z;
  }
}

bool has_gaps(const float* values, int64_t count) {
  int32_t largest = 0;
  for (int64_t n = 0; n < count; ++n) largest = std::max(largest, std::bit_cast<int32_t>(values[n]) & INT32_MAX);
  return largest > std::bit_cast<int32_t>(FLT_MAX);
}

using Inputs = std::array<const float*, kMaxInputs>;  // Null for those that are not read.

// For `count` of the box's voxels, from `first` on. The arrays begin with that one, and have whole runs.
double evaluate_runs(const Formula& formula, const Geometry& geometry, const LevelBox& box, int64_t first,
                     int64_t count, const Inputs& inputs, float* values) {
  Inputs with_gaps{};
  const auto gaps_end = std::ranges::copy_if(inputs, with_gaps.begin(), [count](const float* input) {
                          return input && has_gaps(input, count);
                        }).out;
  Run stack[kMaxFormulaDepth + 2], top;
  set(top, DLVR_EACH(all(0)));
  HWY_ALIGN double places[kRun + kLanes] = {};
  Doubles largest = all(0);
  for (int64_t start = 0; start < count; start += kRun) {
    const auto length = static_cast<int>(std::min<int64_t>(kRun, count - start));
    const auto read = [start](const float* input, int64_t n) __attribute__((always_inline)) HWY_ATTR {
      return hn::PromoteTo(kDoubles, hn::LoadU(kFloats, input + start + n * kLanes));
    };
    Run* below = stack;
    for (const Formula::Step& step : formula.steps()) {
      const int operands = operands_of(step.operation());
      if (operands == 0) set(*below, DLVR_EACH(top[n]));
      below += 1 - operands;
      if (step.operation() == Formula::INPUT) {
        set(top, DLVR_EACH(read(inputs[step.index()], n)));
      } else if (step.operation() == Formula::PLACE) {
        fill_places(geometry, box, step.index(), first + start, length, places);
        set(top, DLVR_EACH(hn::Load(kDoubles, places + int64_t{n} * kLanes)));
      } else {
        operate(step, below, top);
      }
    }
    const auto keep_if = [&](auto stays) __attribute__((always_inline)) HWY_ATTR {
      set(top, DLVR_EACH(hn::IfThenElse(stays(n), top[n], all(NAN))));
    };
    for (const float* input : std::span(with_gaps.begin(), gaps_end))
      keep_if(DLVR_EACH(hn::Abs(read(input, n)) < all(HUGE_VAL)));
    if (length < kRun) keep_if(DLVR_EACH(hn::Iota(kDoubles, n * kLanes) < all(length)));
    Doubles most = all(0);
    for_each_vector(
        DLVR_EACH(most = hn::Max(most, hn::IfThenElseZero(hn::Abs(top[n]) < all(HUGE_VAL), hn::Abs(top[n])))));
    largest = hn::Max(largest, most);
    keep_if(DLVR_EACH(hn::Abs(top[n]) <= all(FLT_MAX)));
    for_each_vector(
        DLVR_EACH(hn::StoreU(hn::DemoteTo(kFloats, top[n]), kFloats, values + start + int64_t{n} * kLanes)));
  }
  return hn::GetLane(hn::MaxOfLanes(kDoubles, largest));
}

#undef DLVR_EACH

double evaluate_box(const Formula& formula, const Geometry& geometry, const LevelBox& box,
                    std::span<const float* const> all_inputs, float* values) {
  Inputs inputs{};
  for (const Formula::Step& step : formula.steps()) {
    if (step.operation() == Formula::INPUT) inputs[step.index()] = all_inputs[step.index()];
  }
  const int64_t rest = box.voxels.count() % kRun, whole = box.voxels.count() - rest;
  const double largest = evaluate_runs(formula, geometry, box, 0, whole, inputs, values);

  std::array<std::array<float, kRun>, kMaxInputs + 1> last{};
  for (size_t input = 0; input < inputs.size(); ++input) {
    if (inputs[input]) std::copy_n(std::exchange(inputs[input], last[input].data()) + whole, rest, last[input].data());
  }
  const double of_rest = evaluate_runs(formula, geometry, box, whole, rest, inputs, last.back().data());
  std::copy_n(last.back().data(), rest, values + whole);
  return std::max(largest, of_rest);
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(evaluate_box);

}  // namespace

double evaluate(const wire::Formula& formula, const Geometry& geometry, const LevelBox& box,
                std::span<const float* const> inputs, float* values) {
  return HWY_DYNAMIC_DISPATCH(evaluate_box)(formula, geometry, box, inputs, values);
}

}  // namespace dlvr
#endif
