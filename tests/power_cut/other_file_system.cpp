// Preloaded into a holder, it makes every file system seem to be of the type that DLVR_FILE_SYSTEM gives by its number.
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstdlib>

namespace {

int disguise(long result, struct statfs* about) {
  if (const char* type = std::getenv("DLVR_FILE_SYSTEM")) about->f_type = std::strtol(type, nullptr, 0);
  return static_cast<int>(result);
}

}  // namespace

extern "C" int statfs(const char* path, struct statfs* about) {
  return disguise(syscall(SYS_statfs, path, about), about);
}
extern "C" int fstatfs(int fd, struct statfs* about) { return disguise(syscall(SYS_fstatfs, fd, about), about); }
