#pragma once

#include <ctime>

#include "common/base/time.h"

namespace dlvr {

// Like Clock, but it runs on while the machine is suspended.
struct BootClock {
  static std::chrono::time_point<BootClock, Duration> now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::time_point<BootClock, Duration>(std::chrono::seconds(time.tv_sec) +
                                                        std::chrono::nanoseconds(time.tv_nsec));
  }
};

using BootTime = decltype(BootClock::now());

}  // namespace dlvr
