#pragma once

#include <boost/asio/thread_pool.hpp>

#include <atomic>
#include <functional>
#include <optional>
#include <string>

#include "common/node/node.h"
#include "holder/store/store.h"

namespace dlvr {

// A store answers from memory, so this looks at its folder every second. While that has gone, cannot be read or hangs,
// the holder accepts no connection. Gateways then take it for down, and repair around it. Its files are left alone.
class DiskWatch {
 public:
  // `start_again` must start the holder afresh, and not return. It is called, on another thread, once the folder has
  // been emptied, or another has taken the place of one without blocks. One with blocks is still read from.
  DiskWatch(Node& node, Store& store, std::function<void()> start_again);

  bool is_sound() const { return trouble().empty(); }

 private:
  std::string trouble() const;
  void announce();
  Async<> examine_forever();
  Async<> time_calls_forever();

  // These run on thread_, and give the trouble.
  std::string examine();
  std::string examine_files();
  std::string start_again_when_quiet(bool is_replaced);

  Node& node_;
  Store& store_;
  const std::function<void()> start_again_;
  std::string found_, announced_;
  int turns_stuck_ = 0;
  std::atomic<bool> is_hidden_ = false;

  // Of thread_.
  Time files_due_;
  uint64_t failed_reads_ = 0;
  std::optional<std::filesystem::file_time_type> last_change_;
  asio::thread_pool thread_{1};
};

}  // namespace dlvr
