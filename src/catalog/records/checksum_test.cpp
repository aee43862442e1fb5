#include "catalog/records/checksum.h"

#include <gtest/gtest.h>

#include "common/protocol/catalog.pb.h"

namespace dlvr {
namespace {

TEST(RecordChecksum, NoFlippedBitAndNoOtherKeyPassesForIntact) {
  for (const std::string content : {"", "some record"}) {
    std::string value = content;
    append_checksum("key", value);
    EXPECT_EQ(integrity_of("key", value), Integrity::intact);
    EXPECT_EQ(integrity_of("kez", value), Integrity::damaged);
    for (size_t bit = 0; bit < 8 * value.size(); ++bit) {
      std::string flipped = value;
      flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ 1 << bit % 8);
      EXPECT_NE(integrity_of("key", flipped), Integrity::intact) << bit;
    }
    remove_checksum(value);
    EXPECT_EQ(value, content);
  }
}

TEST(RecordChecksum, ARecordThatAnEarlierReleaseHasChangedIsNotDamaged) {
  record::Fence fence;
  fence.set_round(1);
  std::string value = fence.SerializeAsString();
  append_checksum("fence", value);
  ASSERT_TRUE(fence.ParseFromString(value));
  fence.set_round(2);
  value = fence.SerializeAsString();
  EXPECT_EQ(integrity_of("fence", value), Integrity::unchecked);
  append_checksum("fence", value);
  EXPECT_EQ(integrity_of("fence", value), Integrity::intact);
}

TEST(RecordChecksum, AValueWithoutOneStaysAsItIs) {
  std::string value = "a record of an earlier release";
  EXPECT_EQ(integrity_of("key", value), Integrity::unchecked);
  remove_checksum(value);
  EXPECT_EQ(value, "a record of an earlier release");
}

}  // namespace
}  // namespace dlvr
