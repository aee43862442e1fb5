#include "holder/store/file_system.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <fstream>
#include <sstream>

#include "common/base/fault.h"

namespace dlvr {

bool may_read_page_cache(int file) {
  struct statfs about{};
  return ::fstatfs(file, &about) < 0 || about.f_type == BTRFS_SUPER_MAGIC;
}

bool zfs_reads_directly(const std::string& version) {
  int major = 0, minor = 0;
  char dot = 0;
  std::istringstream(version) >> major >> dot >> minor;
  return std::pair(major, minor) >= std::pair(2, 3);
}

void require_direct_reads(const std::filesystem::path& folder) {
  constexpr int kZfsMagic = 0x2fc12fc1;
  struct statfs about{};
  if (::statfs(folder.c_str(), &about) < 0 || about.f_type != kZfsMagic) return;
  std::string version = "of an unknown version";
  std::ifstream("/sys/module/zfs/version") >> version;
  if (zfs_reads_directly(version)) return;
  throw Fault(FaultKind::bad_input, "bad_config",
              fmt::format("{} is on ZFS {}. Before 2.3 it answers checks from its cache, so damage on the disk can go "
                          "unseen. Upgrade ZFS, or use another file system. Or run `zpool scrub` regularly, and set "
                          "holder.trusts_cache = true.",
                          folder.string(), version));
}

}  // namespace dlvr
