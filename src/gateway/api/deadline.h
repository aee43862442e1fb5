// The one time limit of a call that is no frame, reduction or change. See journal/waits.md.
#pragma once

#include <stop_token>

#include "common/net/concurrency.h"

namespace dlvr {

class Caller;

class Deadline : public std::enable_shared_from_this<Deadline> {
 public:
  Deadline();

  // Its clock stands still while the result is held. That is for voxels on their way, which may take any time as long
  // as they move.
  [[nodiscard]] std::shared_ptr<const void> pause();

  // Awaits `work`, which must own what it captures. If the time runs out first, or the caller leaves, this requests
  // stop() and throws.
  Async<> run(Caller& caller, Async<> work);
  std::stop_token stop() const { return stop_.get_token(); }

 private:
  const Time began_ = Clock::now();
  Time due_, paused_at_;
  int pauses_ = 0;
  std::stop_source stop_;
};

}  // namespace dlvr
