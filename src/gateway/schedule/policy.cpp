#include "gateway/schedule/policy.h"

#include <boost/algorithm/string/split.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include <algorithm>
#include <vector>

#include "common/base/fault.h"
#include "common/view/bits.h"

namespace dlvr {
namespace {

constexpr std::pair<std::string_view, double Tuning::*> kNumbers[]{
    {"favour", &Tuning::favour},
    {"crowding", &Tuning::crowding},
    {"base", &Tuning::base},
    {"surge", &Tuning::surge},
    {"steepness", &Tuning::steepness},
    {"target", &Tuning::target},
    {"gain", &Tuning::gain},
    {"declined", &Tuning::declined},
    {"poor", &Tuning::poor},
    {"overshoot", &Tuning::overshoot},
    {"risk", &Tuning::risk},
    {"twins", &Tuning::twins},
    {"borrow", &Tuning::borrow},
    {"borrow-aim", &Tuning::borrow_aim},
    {"borrow-gain", &Tuning::borrow_gain},
    {"rescue", &Tuning::rescue},
    {"patience", &Tuning::patience},
    {"give-up", &Tuning::give_up},
};

bool apply(const std::string& word, SchedulePolicy& policy) {
  const auto is = [&](const std::string& name, double most, double& number) {
    return word.starts_with(name) && boost::conversion::try_lexical_convert(word.substr(name.size()), number) &&
           number >= 0 && number <= most;
  };
  if (double level = 0; is("level:", kCoarsest, level)) {
    policy.one_level = static_cast<Level>(level);
    policy.one_bits = policy.one_bits.value_or(kEveryBit);
    policy.hedges = false;
    return true;
  }
  if (double grid = 0; is("grid:", kRayGrids - 1, grid)) {
    policy.one_grid = static_cast<RayGrid>(grid);
    return true;
  }
  if (double bits = 0; is("bits:", kEveryBit, bits) && bits >= kFewestBits) {
    policy.one_bits = static_cast<int>(bits);
    return true;
  }
  if (word == "no-hedging") {
    policy.hedges = false;
    return true;
  }
  const auto sets = [&](const auto& number) {
    return is(std::string(number.first) + ":", 1e15, policy.tuning.*number.second);
  };
  return word == "default" || std::ranges::any_of(kNumbers, sets);
}

}  // namespace

SchedulePolicy parse_policy(const std::string& text) {
  std::vector<std::string> words;
  boost::split(words, text, [](char letter) { return letter == '+'; });
  SchedulePolicy policy;
  for (const std::string& word : words) {
    if (!apply(word, policy)) {
      throw Fault(FaultKind::bad_input, "bad_config",
                  "policy.schedule: '" + word +
                      "' is not default, no-hedging, level:N, grid:N, bits:N, or NAME:N for a number of the scheduler");
    }
  }
  return policy;
}

}  // namespace dlvr
