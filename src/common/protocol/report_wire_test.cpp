#include "common/protocol/report_wire.h"

#include <gmock/gmock.h>

#include <random>

#include "common/base/fault.h"

namespace dlvr {
namespace {

TEST(BrickLists, BothEndsAgreeThoughOnlyChangesAreSent) {
  std::minstd_rand random;
  BrickLists holder, gateway;
  LargeBricks bricks{std::vector<BrickTag>(LargeBricks::kMostListed)};
  for (int n = 0; n < 2000; ++n) {
    bricks.warm[random() % bricks.warm.size()] = 1 + random() % 1000;  // Some come twice.
    bricks.coming.assign(random() % 3, random() % 5);
    bricks.sort();
    if (const auto change = holder.change_to(std::make_shared<const LargeBricks>(bricks))) {
      EXPECT_TRUE(n == 0 || change->ByteSizeLong() < 50);
      gateway.apply(*change);
    }
    ASSERT_EQ(gateway.bricks()->warm, bricks.warm);
    ASSERT_EQ(gateway.bricks()->coming, bricks.coming);
  }
  EXPECT_FALSE(holder.change_to(std::make_shared<const LargeBricks>(bricks)));
}

TEST(BrickLists, AHolderCannotGrowThemWithoutEnd) {
  wire::Bricks change;
  change.mutable_warm_added()->Resize(LargeBricks::kMostListed, 7);
  BrickLists lists;
  lists.apply(change);
  EXPECT_THROW(lists.apply(change), Fault);
}

TEST(Reports, SmallResultsShareOneAndAllKeepTheirOrder) {
  std::vector<TaskResult> results;
  for (const size_t bytes : {10, 10, 50'000, 10, 10})
    results.push_back({.task = static_cast<TaskId>(results.size()), .packed = std::string(bytes, 'x')});
  std::vector<std::vector<TaskId>> tasks;
  for (const wire::Report& report : to_reports(results, {}, {})) {
    tasks.emplace_back();
    for (const wire::TaskResult& result : report.results()) tasks.back().push_back(result.task());
  }
  EXPECT_EQ(tasks, (std::vector<std::vector<TaskId>>{{0, 1}, {2}, {3, 4}}));
}

TEST(AnswerTags, OfAFramesLatePassesAreNotThoseOfTheNextFrame) {
  for (TaskId pass = 0; pass < 100; ++pass) EXPECT_NE(answer_tag(7, pass << 22), answer_tag(8, 0));
  EXPECT_NE(answer_tag(0, 0), 0);
}

}  // namespace
}  // namespace dlvr
