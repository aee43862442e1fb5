#include "holder/reducing/evaluator.h"

#include <bit>
#include <bitset>
#include <cfloat>
#include <numbers>

#include "common/reduction/reduction.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "holder/reducing/evaluator.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler makes vectors of these loops, for each target.
HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

using Formula = wire::Formula;

// Each step takes so many voxels at a time, and a usual stack stays in the first-level cache.
constexpr int kRun = 256;
struct alignas(64) Run : std::array<double, kRun> {};

// Adding this leaves the nearest whole number in a double's low bits.
constexpr double kShifter = 0x1.8p52;

// By Estrin's scheme, since each of Horner's steps waits for the last. `factor(n)` is that of the nth power.
template <int kTerms, int kFirst = 0, int kStride = 1>
HWY_INLINE double polynomial(double x, auto factor) {
  if constexpr (kFirst + kStride >= kTerms) {
    constexpr double kFactor = decltype(factor)()(kFirst);
    return kFactor;
  } else {
    return polynomial<kTerms, kFirst, 2 * kStride>(x * x, factor) +
           x * polynomial<kTerms, kFirst + kStride, 2 * kStride>(x * x, factor);
  }
}

constexpr double factorial(int n) { return n > 1 ? n * factorial(n - 1) : 1; }

template <class Value>
HWY_INLINE void set(Run& run, Value value) {
#pragma GCC ivdep
  for (int n = 0; n < kRun; ++n) run[n] = value(n);
}

// The C library's logarithm and exponential, and Highway's, round by whether the processor can fuse a multiply and add.
// These take several short loops, whose turns the processor can overlap.
void take_logarithm(Run& run, double factor = 1) {
  constexpr auto kOne = std::bit_cast<uint64_t>(1.0), kLeast = std::bit_cast<uint64_t>(std::numbers::sqrt2 / 2);
  Run ratios;
  set(run, [&](int n) HWY_ATTR {
    const double x = run[n];
    const bool is_tiny = x < DBL_MIN;
    const auto bits = std::bit_cast<uint64_t>(is_tiny ? x * 0x1p54 : x);
    const uint64_t exponent = (bits + (kOne - kLeast)) >> 52;
    const auto near_one = std::bit_cast<double>(bits - (exponent << 52) + kOne);
    const double twos = std::bit_cast<double>(std::bit_cast<uint64_t>(kShifter) + exponent) -
                        (is_tiny ? kShifter + 1077 : kShifter + 1023);
    ratios[n] = (near_one - 1) / (near_one + 1);
    return x > 0 ? (x < HUGE_VAL ? twos : x) : (x == 0 ? -HUGE_VAL : double{NAN});
  });
  set(run, [&](int n) HWY_ATTR {
    const double square = ratios[n] * ratios[n];
    const double series = 2 + square * polynomial<10>(square, [](int term) { return 2.0 / (2 * term + 3); });
    return (run[n] * std::numbers::ln2 + ratios[n] * series) * factor;
  });
}

void take_exponential(Run& run) {
  constexpr double kLn2High = 0x1.62e42feep-1, kLn2Low = 0x1.a39ef35793c76p-33;
  Run rests;
  set(run, [&](int n) HWY_ATTR {
    const double x = run[n], shifted = x * std::numbers::log2e + kShifter, twos = shifted - kShifter;
    rests[n] = std::abs(x) > 709 ? 0 : (x - twos * kLn2High) - twos * kLn2Low;
    return x < -708 ? 0 : x > 709 ? HUGE_VAL : std::bit_cast<double>((std::bit_cast<uint64_t>(shifted) + 1023) << 52);
  });
  set(run, [&](int n) HWY_ATTR {
    return run[n] * (1 + rests[n] * polynomial<13>(rests[n], [](int term) { return 1 / factorial(term + 1); }));
  });
}

// What a power's magnitude is multiplied by.
HWY_INLINE double sign_of_power(double base, double power) {
  const double parity = power - 2 * std::floor(power / 2);
  const double of_negative = parity == 0 ? 1 : parity == 1 ? -1 : double{NAN};
  return base < 0 ? of_negative : 1;
}

void raise(Run& a, int power) {
  Run square = a;
  if (power % 2 == 0) a.fill(1);
  for (int rest = std::abs(power) / 2; rest > 0; rest /= 2) {
    set(square, [&](int n) HWY_ATTR { return square[n] * square[n]; });
    if (rest % 2) set(a, [&](int n) HWY_ATTR { return a[n] * square[n]; });
  }
  if (power < 0) set(a, [&](int n) HWY_ATTR { return 1 / a[n]; });
}

void raise(Run& a, const Run& b) {
  Run magnitude;
  set(magnitude, [&](int n) HWY_ATTR { return std::abs(a[n]); });
  take_logarithm(magnitude);
  set(magnitude, [&](int n) HWY_ATTR { return b[n] == 0 ? 0 : b[n] * magnitude[n]; });
  take_exponential(magnitude);
  set(a, [&](int n) HWY_ATTR { return magnitude[n] * sign_of_power(a[n], b[n]); });
}

// Its result takes the place of `a`.
void operate(const Formula::Step& step, Run& a, const Run& b, const Run& c) {
  // clang-format off
  switch (step.operation()) {
    case Formula::NUMBER:      return a.fill(step.number());
    case Formula::NEGATE:      return set(a, [&](int n) HWY_ATTR { return -a[n]; });
    case Formula::ABS:         return set(a, [&](int n) HWY_ATTR { return std::abs(a[n]); });
    case Formula::SQRT:        return set(a, [&](int n) HWY_ATTR { return std::sqrt(a[n]); });
    case Formula::EXP:         return take_exponential(a);
    case Formula::LOG:         return take_logarithm(a);
    case Formula::LOG10:       return take_logarithm(a, std::numbers::log10e);
    case Formula::WHOLE_POWER: return raise(a, step.index());
    case Formula::ADD:         return set(a, [&](int n) HWY_ATTR { return a[n] + b[n]; });
    case Formula::SUBTRACT:    return set(a, [&](int n) HWY_ATTR { return a[n] - b[n]; });
    case Formula::MULTIPLY:    return set(a, [&](int n) HWY_ATTR { return a[n] * b[n]; });
    case Formula::DIVIDE:      return set(a, [&](int n) HWY_ATTR { return a[n] / b[n]; });
    case Formula::POWER:       return raise(a, b);
    case Formula::MINIMUM:     return set(a, [&](int n) HWY_ATTR { return std::isnan(b[n]) ? b[n] : std::min(a[n], b[n]); });
    case Formula::MAXIMUM:     return set(a, [&](int n) HWY_ATTR { return std::isnan(b[n]) ? b[n] : std::max(a[n], b[n]); });
    case Formula::LESS:        return set(a, [&](int n) HWY_ATTR { return a[n] < b[n] ? 1.0 : 0.0; });
    case Formula::AT_MOST:     return set(a, [&](int n) HWY_ATTR { return a[n] <= b[n] ? 1.0 : 0.0; });
    case Formula::GREATER:     return set(a, [&](int n) HWY_ATTR { return a[n] > b[n] ? 1.0 : 0.0; });
    case Formula::AT_LEAST:    return set(a, [&](int n) HWY_ATTR { return a[n] >= b[n] ? 1.0 : 0.0; });
    case Formula::EQUAL:       return set(a, [&](int n) HWY_ATTR { return a[n] == b[n] ? 1.0 : 0.0; });
    case Formula::UNEQUAL:     return set(a, [&](int n) HWY_ATTR { return a[n] != b[n] ? 1.0 : 0.0; });
    default:                   return set(a, [&](int n) HWY_ATTR { return a[n] != 0 ? b[n] : c[n]; });
  }
  // clang-format on
}

void fill_places(const Geometry& geometry, const LevelBox& box, int axis, int64_t first, int count, Run& run) {
  const double origin = geometry.origin[axis], edge = geometry.spacing[axis] * (1 << box.level);
  for (int done = 0; done < count;) {
    const Index3 at = box.voxels.at(first + done);
    const int row = std::min(box.voxels.high[0] - at[0], count - done), index = at[axis], along = int{axis == 0};
    for (int n = 0; n < row; ++n) run[done + n] = origin + (index + along * n + 0.5) * edge;
    done += row;
  }
}

double evaluate_box(const Formula& formula, const Geometry& geometry, const LevelBox& box,
                    std::span<const float* const> inputs, float* values) {
  thread_local std::vector<Run> stack(kMaxFormulaDepth + 2);
  Run largest{};
  for (int64_t first = 0; first < box.voxels.count(); first += kRun) {
    const auto count = static_cast<int>(std::min<int64_t>(kRun, box.voxels.count() - first));
    Run* top = stack.data();
    std::bitset<kMaxInputs> is_read;
    for (const Formula::Step& step : formula.steps()) {
      top -= operands_of(step.operation());
      if (step.operation() == Formula::INPUT) {
        std::fill(std::copy_n(inputs[step.index()] + first, count, top->begin()), top->end(), 1);
        is_read.set(step.index());
      } else if (step.operation() == Formula::PLACE) {
        fill_places(geometry, box, step.index(), first, count, *top);
      } else {
        operate(step, top[0], top[1], top[2]);
      }
      ++top;
    }
    Run& result = stack.front();
    for (size_t input = 0; input < inputs.size(); ++input) {
      if (!is_read[input]) continue;
      const float* const read = inputs[input] + first;
      for (int n = 0; n < count; ++n) result[n] = std::abs(read[n]) <= FLT_MAX ? result[n] : double{NAN};
    }
    for (int n = 0; n < count; ++n) {
      const double magnitude = std::abs(result[n]), finite = magnitude < HUGE_VAL ? magnitude : 0;
      largest[n] = std::max(largest[n], finite);
      values[first + n] = static_cast<float>(magnitude <= FLT_MAX ? result[n] : double{NAN});
    }
  }
  return std::ranges::max(largest);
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
