#include "gateway/cluster/testimonies.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

const PackedBlock kTrue{.block = 7, .fingerprint = 1, .hash = {'t'}};
const PackedBlock kForged{.block = 7, .fingerprint = 1, .hash = {'f'}};

TEST(Testimonies, OneHolderGivesNoHashHoweverOftenItSpeaks) {
  Testimonies heard;
  EXPECT_EQ(heard.witnesses_wanted(7), 2);
  EXPECT_FALSE(heard.verdict(7));
  heard.add(0, kForged);
  heard.add(0, kForged);
  EXPECT_EQ(heard.witnesses_wanted(7), 1);
  EXPECT_EQ(heard.verdict(7).value_or(kForged).hash, kNoVoxelHash);
}

TEST(Testimonies, AThirdHolderSettlesADispute) {
  Testimonies heard;
  heard.add(0, kForged);
  heard.add(1, kTrue);
  EXPECT_TRUE(heard.is_disputed(7));
  EXPECT_FALSE(heard.verdict(7));
  heard.add(2, kTrue);
  EXPECT_EQ(heard.witnesses_wanted(7), 0);
  EXPECT_EQ(heard.verdict(7).value_or(kForged).hash, kTrue.hash);
}

}  // namespace
}  // namespace dlvr
