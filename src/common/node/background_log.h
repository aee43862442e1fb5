// A log that never keeps its caller waiting for a disk, or for a reader that has stalled.
#pragma once

#include <spdlog/sinks/base_sink.h>

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

namespace dlvr {

// Its own thread does the writing. Lines beyond `most_bytes` of waiting text are dropped, and a warning counts them.
// Flushing waits a second at most.
class BackgroundLog final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit BackgroundLog(int descriptor, size_t most_bytes = 1 << 20);

 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override;
  void append(const spdlog::details::log_msg& message);
  void keep_writing(const std::stop_token& stop);

  const int descriptor_;
  const size_t most_bytes_;
  std::condition_variable_any changed_;
  std::string waiting_;
  bool writing_ = false;
  size_t dropped_ = 0;
  std::string dropped_by_;
  std::jthread writer_;
};

}  // namespace dlvr
