#include "holder/store/mount_note.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

std::string mounts(const char* dir, const char* more) {
  return mounts_leading_to(dir, std::string("1 0 8:1 / / rw - ext4 /dev/sda1 rw\n") + more);
}

TEST(Mounts, CountOnlyOnTheWayToTheFolder) {
  EXPECT_EQ(mounts("/data/holder", "2 1 8:2 / /data rw\n3 1 8:3 / /dat rw\n4 2 8:4 / /data/holder/x rw\n"), "/ /data");
  EXPECT_EQ(mounts("/big disk", "2 1 8:2 / /big\\040disk rw\n"), "/ /big\\040disk");
}

TEST(Mounts, CountOnTopOfEachOtherAndFromTheSameDisk) {
  EXPECT_EQ(mounts("/data", "2 1 8:2 / /data rw\n3 2 8:3 / /data rw\n"), "/ /data /data");
  EXPECT_EQ(mounts("/data", "2 1 8:1 /elsewhere /data rw\n"), "/ /data");
}

TEST(Mounts, OfAFolderOntoItselfDoNotCount) {
  EXPECT_EQ(mounts("/var/holder", "2 1 8:1 /var/holder /var/holder rw\n"), "/");
  EXPECT_EQ(mounts("/data/holder", "3 2 8:2 /holder /data/holder rw\n2 1 8:2 / /data ro\n"), "/ /data");
}

}  // namespace
}  // namespace dlvr
