#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "common/net/endpoint.h"

namespace dlvr {

// Tells the connected loaders that this holder is taking blocks. With many of them, one may wait unread for minutes,
// and could not otherwise tell that from a stall. A holder whose disk hangs falls silent, once its memory for puts is
// full.
class LoaderHeartbeat {
 public:
  explicit LoaderHeartbeat(Endpoint& endpoint, Duration period = std::chrono::seconds(4));

  void note_progress() { progressed_at_ = Clock::now(); }
  // The same pace, but a thread that waits in it counts as taking blocks: it waits for the processor, not the disk.
  std::function<void()> counting(std::function<void()> pace);

 private:
  Async<> run(Duration period);

  std::set<ConnectionPtr> loaders_;
  Time progressed_at_;
  std::atomic<int> pacing_ = 0;
};

}  // namespace dlvr
