#include "tools/bench/judge.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

// The request has 2 s. After 1.6 s it goes to a second gateway too, which refuses it at once.
Outcome outcome_if_the_first_ends_at(double ms) {
  Spool spool;
  const auto superseded = spool.put(R"({"seq": 0, "status": "superseded"})");
  const auto refused = spool.put(R"({"seq": 0, "status": "refused", "reason": "no_time", "message": "No time."})");
  const auto newer = spool.put(R"({"seq": 1, "status": "refused", "reason": "no_time", "message": "No time."})");
  const std::vector<StreamLog> logs{
      {.requests = {{0, 0, 2000}, {1, 1800, 2000}}, .messages = {{1850, false, newer}, {ms, false, superseded}}},
      {.requests = {{0, 1600, 400}}, .messages = {{1690, false, refused}}}};
  Violations found;
  return judge(std::vector<PlannedRequest>(2), logs, spool, {}, found).front().outcome;
}

TEST(Judge, ASecondGatewaysRefusalYieldsToATimelyEndingAtTheFirst) {
  EXPECT_EQ(outcome_if_the_first_ends_at(1900), Outcome::superseded);
}

TEST(Judge, ALateEndingDoesNotReplaceIt) { EXPECT_EQ(outcome_if_the_first_ends_at(2300), Outcome::refused); }

}  // namespace
}  // namespace dlvr
