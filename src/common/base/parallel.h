#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace dlvr {

// Calls work(index) for each index below `count`, in rising order, on up to `threads` new threads. If a call throws,
// no more begin, and the exception comes out here.
template <typename Work>
void for_each_in_parallel(size_t count, unsigned threads, const Work& work) {
  std::atomic<size_t> next = 0;
  const auto run = [&] {
    try {
      for (size_t index = next++; index < count; index = next++) work(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> runs(std::min<size_t>(threads, count));
  for (auto& future : runs) future = std::async(std::launch::async, run);
  for (auto& future : runs) future.get();
}

}  // namespace dlvr
