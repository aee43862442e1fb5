// Preloaded into a holder, it makes its disk read-only while the file that DLVR_READ_ONLY_FILE names exists.
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

bool refuses() {
  static const char* const file = std::getenv("DLVR_READ_ONLY_FILE");
  if (file == nullptr || access(file, F_OK) != 0) return false;
  errno = EROFS;
  return true;
}

}  // namespace

extern "C" int openat(int folder, const char* path, int flags, mode_t mode) {
  if ((flags & O_ACCMODE) != O_RDONLY && refuses()) return -1;
  return static_cast<int>(syscall(SYS_openat, folder, path, flags, mode));
}

extern "C" int unlinkat(int fd, const char* name, int flag) noexcept {
  return refuses() ? -1 : static_cast<int>(syscall(SYS_unlinkat, fd, name, flag));
}
