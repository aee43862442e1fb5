#include "tools/launch/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <system_error>

namespace dlvr {

FolderLock::FolderLock(const ClusterFolder& folder) {
  std::filesystem::create_directories(folder.root());
  descriptor_ = open(folder.root().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor_ < 0 || flock(descriptor_, LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), folder.root().string());
  }
}

FolderLock::~FolderLock() { close(descriptor_); }

}  // namespace dlvr
