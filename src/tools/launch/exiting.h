#pragma once

#include <sys/types.h>

namespace dlvr {

// A process that is killed gives up its pid file before its data folder and its ports. Throws a Fault after a minute.
void wait_for_exit(pid_t pid);

}  // namespace dlvr
