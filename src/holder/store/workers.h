#pragma once

#include <boost/asio/thread_pool.hpp>

#include "common/node/node.h"
#include "holder/store/store.h"

namespace dlvr {

// The threads that do a holder's storage work, so that its event loop does none.
class StorageWorkers {
 public:
  StorageWorkers(Store& store, Pace pace) : store(store), pace(std::move(pace)) {}

  // Reads have threads of their own, so that they do not queue behind syncs.
  template <class Work>
  auto read(Work work) {
    return run_on(readers_, paced(std::move(work)));
  }
  template <class Work>
  auto write(Work work) {
    return run_on(writers_, paced(std::move(work)));
  }
  // For small files that a user's call waits for, so that they wait neither for blocks nor for frames.
  template <class Work>
  auto write_note(Work work) {
    return run_on(note_writer_, std::move(work));
  }

  // Batches leave megabytes free in each thread's heap. This gives them back once the work has ended.
  Async<> trim_heaps_forever();

  Store& store;
  const Pace pace;

 private:
  template <class Work>
  auto paced(Work work) {
    ++jobs_;
    return [this, work = std::move(work)] {
      if constexpr (std::is_void_v<decltype(work())>) {
        work();
        pace();
      } else {
        auto result = work();
        pace();
        return result;
      }
    };
  }

  asio::thread_pool readers_{2}, writers_{2}, note_writer_{1};
  uint64_t jobs_ = 0;
};

}  // namespace dlvr
