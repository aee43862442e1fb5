#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "common/base/time.h"

namespace dlvr {

// Threads that always take the job which is due first. A large picture is many small jobs, so it holds up no other.
class DeadlinePool {
 public:
  explicit DeadlinePool(int threads);

  void post(Time due, std::function<void()> job);

  // Calls job(0) to job(count - 1) and returns when all are done. Meanwhile the caller takes jobs that are due no
  // later.
  void for_each(Time due, int count, const std::function<void(int)>& job);

 private:
  void run_next(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::multimap<Time, std::function<void()>> jobs_;
  std::vector<std::jthread> threads_;  // Last, so that they end before what they use.
};

}  // namespace dlvr
