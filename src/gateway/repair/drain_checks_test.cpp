#include "gateway/repair/drain_checks.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

struct SlowDrain {
  Async<DrainProgress> check(bool fails) {
    ++begun;
    while (!may_end) co_await changed.wait();
    if (fails) throw Fault(FaultKind::conflict, "not_draining", "it is not draining");
    co_return DrainProgress{.done = true};
  }

  Async<> ask_until_done() {
    for (int call = 0; call < 3; ++call) {
      const DrainProgress progress = co_await checks.answer(holder, check(false));
      EXPECT_FALSE(progress.done);
      EXPECT_FALSE(progress.remark.empty());
    }
    EXPECT_EQ(begun, 1);
    may_end = true;
    changed.notify_all();
    for (DrainProgress progress; !progress.done;) progress = co_await checks.answer(holder, check(false));
  }

  DrainChecks checks{std::chrono::milliseconds(20)};
  std::string holder = "h1";
  Signal changed;
  int begun = 0;
  bool may_end = false;
};

TEST(DrainChecks, ASlowCheckIsAnsweredAndNotBegunTwice) {
  asio::io_context loop;
  SlowDrain drain;
  run_until_done(loop, drain.ask_until_done());
}

TEST(DrainChecks, AFailureReachesTheCallerAndIsNotKept) {
  asio::io_context loop;
  SlowDrain drain{.checks = DrainChecks(), .may_end = true};
  EXPECT_THROW(run_until_done(loop, drain.checks.answer("h1", drain.check(true))), Fault);
  EXPECT_TRUE(run_until_done(loop, drain.checks.answer("h1", drain.check(false))).done);
}

}  // namespace
}  // namespace dlvr
