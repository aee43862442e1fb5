#include "tools/launch/exiting.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <string>

#include "common/base/fault.h"

namespace dlvr {

void wait_for_exit(pid_t pid) {
  constexpr int kExitTimeoutMs = 60'000;
  pollfd process{static_cast<int>(syscall(SYS_pidfd_open, pid, 0)), POLLIN};
  if (process.fd < 0) return;
  const bool exited = poll(&process, 1, kExitTimeoutMs) == 1;
  close(process.fd);
  if (!exited)
    throw Fault(FaultKind::unavailable, "still_running", "process " + std::to_string(pid) + " does not stop");
}

}  // namespace dlvr
