// Lines for the log that say where a frame's time goes. bench/time_table.py reads them, so change it with them.
// Each is a word and then `key=value` fields, with times in seconds. They cost nothing unless log_level is "timing".
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <cstdint>
#include <string_view>

#include "common/base/time.h"

namespace dlvr {

// Call it before any thread is started. Each line gets the time of day before it.
void write_timings_with(void (*write)(std::string_view line));
bool are_timings_on();

void write_timing(std::string_view line);

template <class... Args>
void note_timing(fmt::format_string<Args...> format, Args&&... args) {
  if (are_timings_on()) write_timing(fmt::format(format, std::forward<Args>(args)...));
}

// Notes, as it ends, how long it has lived.
class TimedStep {
 public:
  explicit TimedStep(const char* name, uint64_t frame = 0);
  ~TimedStep();
  TimedStep(const TimedStep&) = delete;

 private:
  const char* const name_;
  const uint64_t frame_;
  const Time began_;
};

// Adds how long it has lived to a sum that threads share, if timings are on.
class TimedShare {
 public:
  explicit TimedShare(std::atomic<double>& seconds);
  ~TimedShare();
  TimedShare(const TimedShare&) = delete;

 private:
  std::atomic<double>& seconds_;
  const Time began_;
};

}  // namespace dlvr
