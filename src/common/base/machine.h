#pragma once

#include <cstdint>
#include <ctime>

#include "common/base/time.h"

namespace dlvr {

// The cores that this process may run on, which under taskset or a cpuset are fewer than the machine's.
unsigned usable_cores();

int64_t machine_memory_mb();

Duration cpu_time(clockid_t clock);

}  // namespace dlvr
