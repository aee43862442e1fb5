#pragma once

#include <pthread.h>

#include <mutex>
#include <set>

#include "common/base/machine.h"

namespace dlvr {

// The processor time of some threads together, for any other thread to read. Thread-safe.
class ThreadClocks {
 public:
  // The thread that makes one counts for as long as that lives.
  class Member {
   public:
    explicit Member(ThreadClocks& clocks) : clocks_(clocks) {
      pthread_getcpuclockid(pthread_self(), &clock_);
      const std::scoped_lock lock(clocks_.mutex_);
      clocks_.members_.insert(clock_);
    }
    Member(const Member&) = delete;
    ~Member() {
      const std::scoped_lock lock(clocks_.mutex_);
      clocks_.members_.erase(clock_);
      clocks_.of_past_members_ += dlvr::cpu_time(clock_);
    }

   private:
    ThreadClocks& clocks_;
    clockid_t clock_{};
  };

  Duration cpu_time() const {
    const std::scoped_lock lock(mutex_);
    Duration sum = of_past_members_;
    for (const clockid_t clock : members_) sum += dlvr::cpu_time(clock);
    return sum;
  }

 private:
  mutable std::mutex mutex_;
  std::set<clockid_t> members_;
  Duration of_past_members_{};
};

}  // namespace dlvr
