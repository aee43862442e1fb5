#include "gateway/frames/deadline_pool.h"

namespace dlvr {

DeadlinePool::DeadlinePool(int threads) {
  for (int n = 0; n < threads; ++n) {
    threads_.emplace_back([this](const std::stop_token& stop) {
      std::unique_lock lock(mutex_);
      while (changed_.wait(lock, stop, [this] { return !jobs_.empty(); }) && !stop.stop_requested()) run_next(lock);
    });
  }
}

void DeadlinePool::run_next(std::unique_lock<std::mutex>& lock) {
  auto job = jobs_.extract(jobs_.begin());
  lock.unlock();
  job.mapped()();
  job = {};
  lock.lock();
}

void DeadlinePool::post(Time due, std::function<void()> job) {
  const std::scoped_lock lock(mutex_);
  jobs_.emplace(due, std::move(job));
  changed_.notify_all();
}

void DeadlinePool::for_each(Time due, int count, const std::function<void(int)>& job) {
  std::unique_lock lock(mutex_);
  int left = count;
  for (int index = 0; index < count; ++index) {
    jobs_.emplace(due, [&, index] {
      job(index);
      const std::scoped_lock counting(mutex_);
      if (--left == 0) changed_.notify_all();
    });
  }
  changed_.notify_all();
  while (left > 0) {
    if (!jobs_.empty() && jobs_.begin()->first <= due) {
      run_next(lock);
    } else {
      changed_.wait(lock);
    }
  }
}

}  // namespace dlvr
