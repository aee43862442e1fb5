#include "holder/store/file_system.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

TEST(FileSystem, OnlyZfsThatIsKnownToBeNewReadsDirectly) {
  for (const char* version : {"2.3.0-1", "2.10.1", "3.0.0-rc1"}) EXPECT_TRUE(zfs_reads_directly(version)) << version;
  for (const char* version : {"2.2.99-1", "0.8.3-1ubuntu12", "", "?"})
    EXPECT_FALSE(zfs_reads_directly(version)) << version;
}

}  // namespace
}  // namespace dlvr
