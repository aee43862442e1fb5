#include "common/base/priority.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstdint>

namespace dlvr {
namespace {

// 0 is the system's own length. The C library lacks this call.
void set_slice(uint64_t nanoseconds) {
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } attributes{};
  syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0);
  attributes.runtime = nanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void take_short_turns() { set_slice(100'000); }

void be_nicer_by(int niceness) { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness); }

void run_only_on_idle_cores() {
  set_slice(0);
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
}

void set_session_niceness(int niceness) {
  std::array<char, 8> text{};
  const char* const end = std::to_chars(text.begin(), text.end(), niceness).ptr;
  const int descriptor = open("/proc/self/autogroup", O_WRONLY);
  [[maybe_unused]] const ssize_t written = write(descriptor, text.data(), end - text.data());
  close(descriptor);
}

}  // namespace dlvr
