#include "common/base/machine.h"

#include <sched.h>
#include <unistd.h>

namespace dlvr {

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

int64_t machine_memory_mb() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) >> 20; }

Duration cpu_time(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace dlvr
