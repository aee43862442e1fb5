#include <gtest/gtest.h>

#include "gateway/recovery/survey.h"

namespace dlvr {
namespace {

TEST(RepeatedFills, ANoteThatCountsOneTwiceIsNoSignOfALoss) {
  DatasetEntry dataset{.id = 7};
  dataset.description.timesteps = 1;
  dataset.description.conversion.emplace().fills = {9, 9};
  Directory directory;
  directory.datasets["nova"] = std::make_shared<DatasetEntry>(dataset);
  HolderSurvey survey;
  survey.datasets[7].described[{.growth = {.timesteps = 1, .fills = 2}}] = {0};  // As release 0.4.0 wrote it.
  EXPECT_FALSE(has_newer_datasets(directory, survey));
  survey.datasets[7].described[{.growth = {.timesteps = 2, .fills = 2}}] = {1};
  EXPECT_TRUE(has_newer_datasets(directory, survey));
}

}  // namespace
}  // namespace dlvr
