#include "common/base/timing.h"

namespace dlvr {
namespace {

void (*write_line)(std::string_view) = nullptr;

Time now_if_on() { return write_line ? Clock::now() : Time(); }

}  // namespace

void write_timings_with(void (*write)(std::string_view)) { write_line = write; }

bool are_timings_on() { return write_line != nullptr; }

void write_timing(std::string_view line) {
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  write_line(fmt::format("timing {:.5f} {}", now.count(), line));
}

TimedStep::TimedStep(const char* name, uint64_t frame) : name_(name), frame_(frame), began_(now_if_on()) {}

TimedStep::~TimedStep() { note_timing("{} frame={} took={:.5f}", name_, frame_, to_seconds(now_if_on() - began_)); }

TimedShare::TimedShare(std::atomic<double>& seconds) : seconds_(seconds), began_(now_if_on()) {}

TimedShare::~TimedShare() { seconds_ += to_seconds(now_if_on() - began_); }

}  // namespace dlvr
