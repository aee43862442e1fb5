#include "schedule/policy.h"

#include <boost/algorithm/string/split.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include <vector>

#include "base/fault.h"

namespace dlvr {
namespace {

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
  if (word == "no-hedging" || word == "resend-all") {
    policy.hedging = word == "no-hedging" ? HedgeRule::none : HedgeRule::all;
    return true;
  }
  return word == "default" || is("steepness:", 500, policy.price_steepness) || is("favour:", 10, policy.favour) ||
         is("preview:", 1e15, policy.preview_worth);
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
                      "' is not default, no-hedging, resend-all, level:N, steepness:N, favour:N or preview:N");
    }
  }
  return policy;
}

}  // namespace dlvr
