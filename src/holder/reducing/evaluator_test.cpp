#include "holder/reducing/evaluator.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <cfloat>
#include <random>

#include "common/base/fault.h"

namespace dlvr {
namespace {

wire::Formula parsed(const std::string& text) {
  FormulaInputs inputs{.names = {"a", "b"}};
  const Json json = text;
  const wire::Formula formula = parse_formula(JsonField(json), inputs);
  validate(formula, static_cast<int>(inputs.names.size()));
  return formula;
}

std::string repeated(const std::string& text, int times) { return times == 0 ? "" : text + repeated(text, times - 1); }

// Any bits, small numbers, and small whole ones. The first fifth are nearly all positive, so that a voxel's run takes
// the short ways on one target and not on another.
std::vector<float> some_floats(unsigned seed) {
  std::mt19937 random(seed);
  std::vector<float> values(100'003);
  for (float& value : values) {
    const float small = std::normal_distribution<float>(0, 5)(random);
    value =
        std::array{std::bit_cast<float>(static_cast<uint32_t>(random())), small, std::round(small) + 0}[random() % 3];
    if (&value < &values[values.size() / 5] && random() % 64 > 0) value = std::abs(small);
  }
  return values;
}

TEST(Evaluator, AgreesWithTheCLibraryAndHasTheSameBitsOnEveryTarget) {
  const std::vector<float> first = some_floats(1), second = some_floats(2);
  const Geometry geometry{{static_cast<int32_t>(first.size()), 1, 1}, 16};
  const std::map<std::string, double (*)(double, double)> cases{
      {"log(a) + 0 * b", [](double a, double) { return std::log(a); }},
      {"log10(a**8 * b**-1)", [](double a, double b) { return std::log10(std::pow(a, 8) / b); }},
      {"exp(a) * b", [](double a, double b) { return std::exp(a) * b; }},
      {"a**b", [](double a, double b) { return std::pow(a, b); }},
      {"-a**2 - b - 2**-1**2 * a / b / 3", [](double a, double b) { return -(a * a) - b - 0.5 * a / b / 3; }},
      {"a / 4 + b / 0.5 / 3 + 5 / 3 / (1 / 2)", [](double a, double b) { return a / 4 + b / 0.5 / 3 + 10 / 3.0; }},
      {"where(a < b, sqrt(a), abs(b)**0)", [](double a, double b) { return a < b ? std::sqrt(a) : 1; }},
      {"maximum(a, sqrt(b))", [](double a, double b) { return b < 0 ? NAN : std::max(a, std::sqrt(b)); }},
      {"minimum(a, b) * ((a <= b) + 2 * (a >= b) + 4 * (a > b) + 8 * (a == b) + 16 * (a != b))",
       [](double a, double b) {
         return std::min(a, b) * (a < b ? 17 : a > b ? 22 : 11);
       }}};
  for (const auto& [text, function] : cases) {
    std::vector<float> values(first.size()), others(first.size());
    const auto run = [&](std::vector<float>& into) {
      evaluate(parsed(text), geometry, {0, {{}, geometry.shape}}, std::array{first.data(), second.data()}, into.data());
    };
    run(values);
    for (size_t n = 0; n < values.size(); ++n) {
      const double expected = function(first[n], second[n]);
      if (std::isfinite(first[n]) && std::isfinite(second[n]) && std::abs(expected) <= FLT_MAX) {
        ASSERT_NEAR(values[n], expected, 6.1e-8 * std::abs(expected) + (text[0] == 'l' ? 1e-15 : FLT_TRUE_MIN))
            << text << " of " << first[n] << ", " << second[n];
      } else {
        ASSERT_TRUE(std::isnan(values[n])) << text << " of " << first[n] << ", " << second[n];
      }
    }
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      run(others);
      hwy::SetSupportedTargetsForTest(0);
      ASSERT_TRUE(std::ranges::equal(std::as_bytes(std::span(values)), std::as_bytes(std::span(others))))
          << text << " on " << hwy::TargetName(target);
    }
  }
}

TEST(Evaluator, RoundsLogarithmsAndPowersOnce) {
  const std::vector<float> first = some_floats(3), second = some_floats(4);
  const Geometry geometry{{static_cast<int32_t>(first.size()), 1, 1}, 16};
  using Long = long double;
  const std::map<std::string, Long (*)(Long, Long)> cases{
      {"log(a)", [](Long a, Long) { return std::log(a); }},
      {"log10(a * b)", [](Long a, Long b) { return std::log10(a * b); }},
      {"exp(64 * a)", [](Long a, Long) { return std::exp(64 * a); }},
      {"10**b", [](Long, Long b) { return std::pow(10.0L, b); }},
      {"a**b", [](Long a, Long b) { return std::pow(a, b); }},
      {"(a / 0)**b", [](Long a, Long b) { return std::pow(a * HUGE_VALL, b); }},
      {"a**(b / 0)", [](Long a, Long b) { return std::pow(a, b * HUGE_VALL); }}};
  for (const auto& [text, function] : cases) {
    std::vector<float> values(first.size());
    std::vector<std::vector<double>> by_target;
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      evaluate(parsed(text), geometry, {0, {{}, geometry.shape}}, std::array{first.data(), second.data()},
               values.data(), by_target.emplace_back(first.size() + kLongestRun).data());
      hwy::SetSupportedTargetsForTest(0);
    }
    for (size_t n = 0; n < first.size(); ++n) {
      if (!std::isfinite(first[n]) || !std::isfinite(second[n])) continue;
      const Long exact = function(first[n], second[n]);
      const double found = by_target[0][n], nearest = static_cast<double>(exact);
      const auto is_found = [&](double other) { return found == other || (std::isnan(found) && std::isnan(other)); };
      const Long gap = std::abs(Long{found} - std::nextafter(found, nearest));
      ASSERT_TRUE(is_found(nearest) || std::abs(found - exact) < (std::isnormal(nearest) ? 0.56 : 1) * gap)
          << text << " of " << first[n] << ", " << second[n] << " is " << found << ", off by " << (found - exact) / gap;
      for (const std::vector<double>& others : by_target) ASSERT_TRUE(is_found(others[n])) << text;
    }
  }
}

TEST(Formula, RefusalsSayWhereAndWhy) {
  const std::map<std::string, std::string> cases{
      {"", "character 1: expected a dataset"},
      {"a + ", "character 5: expected a dataset"},
      {"a b", R"(in the expression "a b", at character 3: expected an operator)"},
      {"a ^ 2", "written **"},
      {"(a", "expected )"},
      {"sqrt(a, b)", "expected )"},
      {"where(a, b)", "expected ,"},
      {"os.system(a)", "os.system is none of the functions"},
      {"__import__('os')", "expected a dataset"},
      {"0 < a < 1", "cannot be chained"},
      {"a * 1e999", "finite number"},
      {"`a b`", "no dataset can have"},
      {"2 * `a", "expected `"},
      {"a+b+c+d+e+f+g+h+i", "may read 8"},
      {repeated("(", 400) + "a", "nested 32 deep"},
      {repeated("-", 400) + "a", "nested 32 deep"},
      {repeated("a<a+a*(", 12) + "a", "nested 32 deep"},
      {repeated("a+", 128) + "a", "256 names"},
      {"a" + repeated(" ", 1000), "1000 bytes"}};
  for (const auto& [text, words] : cases)
    EXPECT_THAT([&] { parsed(text); }, testing::ThrowsMessage<Fault>(testing::HasSubstr(words))) << text;
}

}  // namespace
}  // namespace dlvr
