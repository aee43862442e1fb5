#include "gateway/schedule/policy.h"

#include <boost/algorithm/string/split.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include <algorithm>
#include <vector>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr std::pair<std::string_view, double Tuning::*> kNumbers[]{
    {"hidden", &Tuning::hidden},
    {"risk", &Tuning::risk},
    {"give-up", &Tuning::give_up},
    {"twins", &Tuning::twins},
    {"rung", &Tuning::rung},
    {"measures", &Tuning::measures},
    {"urgent-backups", &Tuning::urgent_backups},
    {"favour", &Tuning::favour},
    {"base", &Tuning::base},
    {"surge", &Tuning::surge},
    {"steepness", &Tuning::steepness},
    {"gain", &Tuning::gain},
    {"free", &Tuning::free},
    {"lone", &Tuning::lone},
    {"holders-target", &Tuning::holders_target},
    {"gateway-target", &Tuning::gateway_target},
    {"declined", &Tuning::declined},
    {"fullest", &Tuning::fullest},
    {"poor", &Tuning::poor},
    {"hope", &Tuning::hope},
    {"late-blocks", &Tuning::late_blocks},
    {"floor-piece", &Tuning::floor_piece},
    {"fine-piece", &Tuning::fine_piece},
    {"link-weight", &Tuning::link_weight},
    {"floor-grain", &Tuning::floor_grain},
    {"fine-grain", &Tuning::fine_grain},
    {"courtesy", &Tuning::courtesy},
    {"jitter", &Tuning::jitter},
    {"borrow", &Tuning::borrow},
    {"borrow-aim", &Tuning::borrow_aim},
    {"borrow-gain", &Tuning::borrow_gain},
    {"borrow-now", &Tuning::borrow_now},
    {"rescue", &Tuning::rescue},
    {"patience", &Tuning::patience},
    {"overdue", &Tuning::overdue},
    {"backlog-margin", &Tuning::backlog_margin},
    {"drag-step", &Tuning::drag_step},
    {"drag-share", &Tuning::drag_share},
};

bool apply(const std::string& word, SchedulePolicy& policy) {
  const auto is = [&](const std::string& name, double most, double& number) {
    return word.starts_with(name) && boost::conversion::try_lexical_convert(word.substr(name.size()), number) &&
           number >= 0 && number <= most;
  };
  if (double level = 0; is("level:", kCoarsest, level)) {
    policy.one_level = static_cast<Level>(level);
    policy.hedging = HedgeRule::none;
    return true;
  }
  if (double grid = 0; is("grid:", kRayGrids - 1, grid)) {
    policy.one_grid = static_cast<RayGrid>(grid);
    return true;
  }
  if (word == "no-hedging" || word == "resend-all") {
    policy.hedging = word == "no-hedging" ? HedgeRule::none : HedgeRule::all;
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
      throw Fault(
          FaultKind::bad_input, "bad_config",
          "policy.schedule: '" + word +
              "' is not default, no-hedging, resend-all, level:N, grid:N, or NAME:N for a number of the scheduler");
    }
  }
  return policy;
}

}  // namespace dlvr
