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
static_assert(kRun <= kLongestRun);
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

// A number as the sum of two doubles. Logarithms and powers are worked out to some 60 bits, and rounded once. So they
// are exact wherever a double can be, as in log10(1e4) and 10**4, and comparisons with them come out as in NumPy.
struct Wide {
  Doubles high, low;
};

HWY_INLINE Wide exact_sum(Doubles a, Doubles b) {
  const Doubles sum = a + b, of_b = sum - a;
  return {sum, (a - (sum - of_b)) + (b - of_b)};
}

// Being exact, it is the same whether or not the processor can fuse a multiply and add.
HWY_INLINE Wide exact_product(Doubles a, Doubles b) {
  const Doubles product = a * b;
#if HWY_NATIVE_FMA
  return {product, hn::MulSub(a, b, product)};
#else
  const auto halves = [](Doubles x) HWY_ATTR {
    const Doubles scaled = x * all(0x1p27 + 1), high = scaled - (scaled - x);
    return Wide{high, x - high};
  };
  const Wide x = halves(a), y = halves(b);
  return {product, ((x.high * y.high - product) + x.high * y.low + x.low * y.high) + x.low * y.low};
#endif
}

HWY_INLINE Wide plus(const Wide& a, const Wide& b) {
  const Wide sum = exact_sum(a.high, b.high);
  return {sum.high, sum.low + (a.low + b.low)};
}

HWY_INLINE Wide times(const Wide& a, const Wide& b) {
  const Wide product = exact_product(a.high, b.high);
  return {product.high, product.low + (a.high * b.low + a.low * b.high)};
}

HWY_INLINE Doubles rounded(const Wide& x) {
  return x.high + hn::IfThenElseZero(hn::Abs(x.high) < all(HUGE_VAL), x.low);
}

HWY_INLINE Doubles high_of(const Wide& x, Doubles& low) {
  low = x.low;
  return x.high;
}

// The first has so few bits that its products with exponents are exact.
constexpr double kLn2High = 0x1.62e42feep-1, kLn2Low = 0x1.a39ef35793c76p-33;

// Gives the power of two that is nearest to a normal, positive number, and the factor that is left.
HWY_INLINE Doubles split_off_twos(Doubles x, Doubles& near_one) {
  const Words one = bits_of(all(1));
  const Words exponent = hn::ShiftRight<52>(bits_of(x) + (one - bits_of(all(std::numbers::sqrt2 / 2))));
  near_one = from_bits(bits_of(x) - hn::ShiftLeft<52>(exponent) + one);
  return from_bits(bits_of(all(kShifter)) + exponent) - all(kShifter + 1023);
}

HWY_INLINE Doubles split_off_twos_of_any(Doubles x, Doubles& near_one) {
  const Mask is_tiny = x < all(DBL_MIN);
  const Doubles twos =
      split_off_twos(hn::IfThenElse(is_tiny, x * all(0x1p54), x), near_one) - hn::IfThenElseZero(is_tiny, all(54));
  return hn::IfThenElse(x > all(0), hn::IfThenElse(x < all(HUGE_VAL), twos, x),
                        hn::IfThenElse(x == all(0), all(-HUGE_VAL), all(NAN)));
}

// 2 (x - 1) / (x + 1). The logarithm of x is a series in its odd powers.
HWY_INLINE Wide ratio_of(Doubles near_one) {
  const Doubles above = all(2) * (near_one - all(1)), below = near_one + all(1), inverse = all(1) / below;
  const Doubles ratio = above * inverse;
  const Wide back = exact_product(ratio, below);
  return {ratio, (((above - back.high) - back.low) - ratio * (near_one - (below - all(1)))) * inverse};
}

// `tail` is the series from the fifth power on, over that power.
HWY_INLINE Wide logarithm_from(Doubles twos, const Wide& ratio, Doubles tail) {
  const Wide square = times(ratio, ratio), cube = times(square, ratio);
  const Wide start = plus(ratio, times(cube, {all(1.0 / 12), all(0x1.5555555555555p-58)}));
  const Wide sum = plus({twos * all(kLn2High), twos * all(kLn2Low)}, start);
  const Wide whole = exact_sum(sum.high, sum.low + (cube.high + cube.low) * (square.high + square.low) * tail);
  return {hn::IfThenElse(hn::Abs(twos) < all(HUGE_VAL), whole.high, twos), whole.low};
}

// The C library's logarithm and exponential, and Highway's, round by whether the processor can fuse a multiply and add.
// The short way for ordinary numbers gives them the same bits as the long one.
HWY_NOINLINE void take_logarithm(Run& run, Run& lows) {
  Run ratios, squares, tails;
  if (holds_for_all(DLVR_EACH(hn::And(run[n] >= all(DBL_MIN), run[n] < all(HUGE_VAL))))) {
    set(run, DLVR_EACH(split_off_twos(run[n], ratios.vectors[n])));
  } else {
    set(run, DLVR_EACH(split_off_twos_of_any(run[n], ratios.vectors[n])));
  }
  set(ratios, DLVR_EACH(high_of(ratio_of(ratios[n]), lows.vectors[n])));
  set(squares, DLVR_EACH(ratios[n] * ratios[n] * all(0.25)));
  set_polynomial<11>(tails, squares, [](int term) { return 1.0 / 16 / (2 * term + 5); });
  set(run, DLVR_EACH(high_of(logarithm_from(run[n], {ratios[n], lows[n]}, tails[n]), lows.vectors[n])));
}

// Of a whole number from -1022 to 1023.
HWY_INLINE Doubles two_to(Doubles power) {
  return from_bits(hn::ShiftLeft<52>(bits_of(power + all(kShifter))) + bits_of(all(1)));
}

HWY_INLINE Doubles nearest_whole(Doubles x) { return (x + all(kShifter)) - all(kShifter); }

// `tail` is the series from the third power on, over that power.
HWY_INLINE Doubles exponential_from(Doubles twos, const Wide& rest, Doubles tail) {
  const Wide half_square = exact_product(rest.high, rest.high * all(0.5));
  const Wide start = plus(exact_sum(all(1), rest.high), half_square);
  const Doubles more = all(2) * half_square.high * rest.high * tail, half = nearest_whole(twos * all(0.5));
  const Doubles near_one = start.high + (more + (start.low + rest.low * (start.high + more)));
  return near_one * two_to(half) * two_to(twos - half);
}

HWY_NOINLINE void take_exponential(Run& run, Run& lows) {
  const Doubles far = all(750);  // Beyond which every result is 0 or infinite.
  Run twos, tails;
  set(lows, DLVR_EACH(hn::IfThenElseZero(hn::Abs(run[n]) < far, lows[n])));
  set(run, DLVR_EACH(hn::IfThenElse(hn::Abs(run[n]) > far, hn::CopySign(far, run[n]), run[n])));
  set(twos, DLVR_EACH(nearest_whole(run[n] * all(std::numbers::log2e))));
  set(run, DLVR_EACH(high_of(exact_sum(run[n] - twos[n] * all(kLn2High), lows[n] - twos[n] * all(kLn2Low)),
                             lows.vectors[n])));
  set_polynomial<13>(tails, run, [](int term) { return 1 / factorial(term + 3); });
  set(run, DLVR_EACH(exponential_from(twos[n], {run[n], lows[n]}, tails[n])));
}

// These work on copies, so that the caller's run can stay in registers.
HWY_INLINE void take_logarithm(Run& run, bool is_decimal) {
  Run highs, lows;
  set(highs, DLVR_EACH(run[n]));
  take_logarithm(highs, lows);
  const Wide log10_e{all(std::numbers::log10e), all(0x1.95355baaafad3p-57)};
  set(run, DLVR_EACH(is_decimal ? rounded(times({highs[n], lows[n]}, log10_e)) : highs[n]));
}

HWY_INLINE void take_exponential(Run& run) {
  Run highs, lows;
  set(highs, DLVR_EACH(run[n]));
  set(lows, DLVR_EACH(all(0)));
  take_exponential(highs, lows);
  set(run, DLVR_EACH(highs[n]));
}

// What a power's magnitude is multiplied by.
HWY_INLINE Doubles sign_of_power(Doubles base, Doubles power) {
  const Mask is_odd = hn::And(hn::Floor(power) == power, all(2) * hn::Floor(power * all(0.5)) < power);
  const Mask has_no_root = hn::And(hn::And(base<all(0), base> all(-HUGE_VAL)), hn::Not(hn::Floor(power) == power));
  return hn::IfThenElse(has_no_root, all(NAN), hn::IfThenElse(is_odd, hn::CopySign(all(1), base), all(1)));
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
  Run result, lows;
  set(result, DLVR_EACH(hn::Abs(base[n])));
  take_logarithm(result, lows);
  set(result, DLVR_EACH(high_of(times({result[n], lows[n]}, {power[n], all(0)}), lows.vectors[n])));
  const auto is_one = DLVR_EACH(hn::Or(power[n] == all(0), hn::Abs(base[n]) == all(1)));
  set(result, DLVR_EACH(hn::IfThenZeroElse(is_one(n), result[n])));
  set(lows, DLVR_EACH(hn::IfThenZeroElse(is_one(n), lows[n])));
  take_exponential(result, lows);
  if (!holds_for_all(DLVR_EACH(base[n] > all(0)))) set(result, DLVR_EACH(result[n] * sign_of_power(base[n], power[n])));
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
    case Formula::LOG:         return take_logarithm(b, /*is_decimal=*/false);
    case Formula::LOG10:       return take_logarithm(b, /*is_decimal=*/true);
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
void evaluate_runs(const Formula& formula, const Geometry& geometry, const LevelBox& box, int64_t first, int64_t count,
                   const Inputs& inputs, float* values, double* unrounded) {
  Inputs with_gaps{};
  const auto gaps_end = std::ranges::copy_if(inputs, with_gaps.begin(), [count](const float* input) {
                          return input && has_gaps(input, count);
                        }).out;
  Run stack[kMaxFormulaDepth + 2], top;
  set(top, DLVR_EACH(all(0)));
  HWY_ALIGN double places[kRun + kLanes] = {};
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
    if (unrounded) {
      for_each_vector(DLVR_EACH(hn::StoreU(top[n], kDoubles, unrounded + first + start + int64_t{n} * kLanes)));
      const auto overflows = DLVR_EACH(hn::And(hn::Abs(top[n]) > all(FLT_MAX), hn::Abs(top[n]) < all(HUGE_VAL)));
      set(top, DLVR_EACH(hn::IfThenElse(overflows(n), hn::CopySign(all(FLT_MAX), top[n]), top[n])));
      const auto vanishes = DLVR_EACH(hn::And(hn::Abs(top[n]) < all(FLT_TRUE_MIN), hn::Abs(top[n]) > all(0)));
      set(top, DLVR_EACH(hn::IfThenElse(vanishes(n), hn::CopySign(all(FLT_TRUE_MIN), top[n]), top[n])));
    }
    keep_if(DLVR_EACH(hn::Abs(top[n]) <= all(FLT_MAX)));
    for_each_vector(
        DLVR_EACH(hn::StoreU(hn::DemoteTo(kFloats, top[n]), kFloats, values + start + int64_t{n} * kLanes)));
  }
}

#undef DLVR_EACH

Magnitudes find_magnitudes(const double* unrounded, const float* mask, int count) {
  Doubles smallest = all(HUGE_VAL), largest = all(0);
  for (int n = 0; n < count; n += kLanes) {
    const Doubles size = hn::Abs(hn::LoadU(kDoubles, unrounded + n));
    const Mask has_data = hn::Abs(hn::PromoteTo(kDoubles, hn::LoadU(kFloats, mask + n))) < all(HUGE_VAL);
    const Mask counts = hn::And(has_data, hn::And(size > all(0), size < all(HUGE_VAL)));
    smallest = hn::Min(smallest, hn::IfThenElse(counts, size, all(HUGE_VAL)));
    largest = hn::Max(largest, hn::IfThenElseZero(counts, size));
  }
  return {hn::GetLane(hn::MinOfLanes(kDoubles, smallest)), hn::GetLane(hn::MaxOfLanes(kDoubles, largest))};
}

void evaluate_box(const Formula& formula, const Geometry& geometry, const LevelBox& box,
                  std::span<const float* const> all_inputs, float* values, double* unrounded) {
  Inputs inputs{};
  for (const Formula::Step& step : formula.steps()) {
    if (step.operation() == Formula::INPUT) inputs[step.index()] = all_inputs[step.index()];
  }
  const int64_t rest = box.voxels.count() % kRun, whole = box.voxels.count() - rest;
  evaluate_runs(formula, geometry, box, 0, whole, inputs, values, unrounded);

  std::array<std::array<float, kRun>, kMaxInputs + 1> last{};
  for (size_t input = 0; input < inputs.size(); ++input) {
    if (inputs[input]) std::copy_n(std::exchange(inputs[input], last[input].data()) + whole, rest, last[input].data());
  }
  evaluate_runs(formula, geometry, box, whole, rest, inputs, last.back().data(), unrounded);
  std::copy_n(last.back().data(), rest, values + whole);
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(evaluate_box);
HWY_EXPORT(find_magnitudes);

}  // namespace

void evaluate(const wire::Formula& formula, const Geometry& geometry, const LevelBox& box,
              std::span<const float* const> inputs, float* values, double* unrounded) {
  HWY_DYNAMIC_DISPATCH(evaluate_box)(formula, geometry, box, inputs, values, unrounded);
}

Magnitudes magnitudes_of(const double* unrounded, const float* mask, int count) {
  return HWY_DYNAMIC_DISPATCH(find_magnitudes)(unrounded, mask, count);
}

}  // namespace dlvr
#endif
