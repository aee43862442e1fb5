#include "tools/bench/judge.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace dlvr {
namespace {

// Request 0 goes to a gateway that seems stalled, and then to a second one, which refuses it after 1.5 s.
Outcome outcome_if_the_first_ends_it_at(double at_ms) {
  Spool spool;
  const auto notice = [&](double at, int seq, const char* status) {
    const std::string text = fmt::format(R"({{"seq":{},"status":"{}","reason":"no_time","message":"-"}})", seq, status);
    return LoggedMessage{at, false, spool.put(text)};
  };
  const std::vector<StreamLog> logs{
      {0, "first", {{0, 0, 5000}, {1, 1600, 5000}}, {notice(1610, 1, "refused"), notice(at_ms, 0, "superseded")}},
      {0, "second", {{0, 1400, 3600}}, {notice(1500, 0, "refused")}}};
  const std::vector<PlannedRequest> plan(2);
  Violations found;
  return judge(plan, logs, spool, {}, found).at(0).outcome;
}

TEST(Judge, ASecondGatewaysRefusalWaitsAWhileForTheFirstOnesEnding) {
  EXPECT_EQ(outcome_if_the_first_ends_it_at(2000), Outcome::superseded);
  EXPECT_EQ(outcome_if_the_first_ends_it_at(4000), Outcome::refused);
}

}  // namespace
}  // namespace dlvr
