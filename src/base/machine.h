#pragma once

#include <cstdint>

namespace dlvr {

// The cores that this process may run on, which under taskset or a cpuset are fewer than the machine's.
unsigned usable_cores();

int64_t machine_memory_mb();

}  // namespace dlvr
