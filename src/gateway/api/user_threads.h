#pragma once

#include <boost/asio/thread_pool.hpp>

#include "gateway/api/fair_share.h"

namespace dlvr {

// Threads for parsing what users send and writing out what they get, so that the loop does neither. A user's jobs run
// one at a time, in order.
class UserThreads {
 public:
  explicit UserThreads(size_t count)
      : turns_([count] { return count; }, [](size_t, size_t) { return false; }), pool_(count) {}

  template <class Work>
  Async<std::invoke_result_t<Work>> run(std::string user, Work work) {
    const FairShare::Share turn = co_await turns_.take(std::move(user), 1);
    co_return co_await run_on(pool_, std::move(work));
  }

 private:
  FairShare turns_;
  asio::thread_pool pool_;
};

}  // namespace dlvr
