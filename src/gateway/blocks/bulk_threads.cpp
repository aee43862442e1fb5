#include "gateway/blocks/bulk_threads.h"

#include <algorithm>
#include <thread>

#include "common/base/machine.h"
#include "common/base/priority.h"

namespace dlvr {
namespace {

constexpr int kNicerBy = 10;

boost::asio::thread_pool* start_threads() {
  auto* pool = new boost::asio::thread_pool(0);  // It lasts as long as the process.
  for (unsigned n = 0; n < std::clamp(usable_cores(), 2u, 16u); ++n) {
    std::thread([pool] {
      be_nicer_by(kNicerBy);
      pool->attach();
    }).detach();
  }
  return pool;
}

}  // namespace

boost::asio::thread_pool& bulk_threads() {
  static boost::asio::thread_pool* const pool = start_threads();
  return *pool;
}

}  // namespace dlvr
