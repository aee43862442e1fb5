// A gateway that stalls, lags or is short of processor time.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class StalledGateway : public ScriptedScheduler {
 protected:
  // The loop gets a turn only this often.
  void lag(Duration gap, int turns) {
    for (int turn = 0; turn < turns; ++turn) scheduler.tick(now += gap);
  }
  StreamId other_user() { return scheduler.open("", *this, now); }
};

TEST_F(StalledGateway, ItJudgesNoHolderUntilItHasReadWhatCameMeanwhile) {
  request(std::nullopt, 1000);
  scheduler.fleet().note_read(now);
  const size_t tasks = sent.size();
  lag(1150ms, 1);
  run_for(10ms, none_answers);
  EXPECT_THAT(delivered, IsEmpty());
  EXPECT_EQ(sent.size(), tasks);

  run_for(5ms, all_draw);
  scheduler.fleet().note_read(now);
  run_for(5ms, none_answers);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::final));
  EXPECT_THAT(delivered[0].manifest.levels, Each(kCoarsest));
  EXPECT_THAT(delivered[0].manifest.events, IsEmpty());
}

TEST_F(StalledGateway, ItsLagRefusesNoFrameThatHasTimeForIt) {
  for (int user = 0; user < 5; ++user) request_on(other_user(), std::nullopt, 60'000, 320);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  lag(100ms, 10);
  request(1, 4000);
  run_for(4200ms, all_draw);
  EXPECT_THAT(kinds_for(1), Contains(Received::final));
}

}  // namespace
}  // namespace dlvr
