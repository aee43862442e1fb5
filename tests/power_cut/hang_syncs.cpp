// Preloaded into a holder, it makes its syncs hang while the file that DLVR_HANG_FILE names exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int fsync(int fd) {
  constexpr useconds_t kLookAgainUs = 10'000;
  static const char* const file = std::getenv("DLVR_HANG_FILE");
  while (file != nullptr && access(file, F_OK) == 0) usleep(kLookAgainUs);
  return static_cast<int>(syscall(SYS_fsync, fd));
}
