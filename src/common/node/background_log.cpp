#include "common/node/background_log.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

namespace dlvr {
namespace {

constexpr std::chrono::seconds kFlushPatience(1);

// A log that cannot be written has nowhere to say so.
void write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(descriptor, text.data(), text.size());
    if (written < 0 && errno != EINTR) return;
    if (written > 0) text.remove_prefix(written);
  }
}

}  // namespace

BackgroundLog::BackgroundLog(int descriptor, size_t most_bytes)
    : descriptor_(descriptor),
      most_bytes_(most_bytes),
      writer_([this](const std::stop_token& stop) { keep_writing(stop); }) {}

void BackgroundLog::sink_it_(const spdlog::details::log_msg& message) {
  if (waiting_.size() >= most_bytes_) {
    ++dropped_;
    dropped_by_.assign(message.logger_name.data(), message.logger_name.size());
    return;
  }
  append(message);
  changed_.notify_all();
}

void BackgroundLog::flush_() {
  changed_.wait_for(mutex_, kFlushPatience, [this] { return waiting_.empty() && !writing_; });
}

void BackgroundLog::append(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  waiting_.append(line.data(), line.size());
}

void BackgroundLog::keep_writing(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
    if (dropped_ > 0) {
      const std::string warning = fmt::format("the log was too slow, and lost {} lines", std::exchange(dropped_, 0));
      append({dropped_by_, spdlog::level::warn, warning});
    }
    const std::string text = std::exchange(waiting_, {});
    writing_ = true;
    lock.unlock();
    write_all(descriptor_, text);
    lock.lock();
    writing_ = false;
    changed_.notify_all();
  }
}

}  // namespace dlvr
