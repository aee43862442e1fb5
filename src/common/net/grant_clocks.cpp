#include "common/net/grant_clocks.h"

namespace dlvr {
namespace {

// A reading is as old as its ping's journey.
constexpr double kSlackS = 60;

}  // namespace

int64_t grant_clock_s() {
  static const auto kOffset = std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  return std::chrono::floor<std::chrono::seconds>(Clock::now().time_since_epoch() + kOffset).count();
}

bool GrantClocks::has_passed(const std::string& gateway, int64_t clock_s) const {
  const auto found = readings_.find(gateway);
  const Reading reading = found == readings_.end() ? Reading{grant_clock_s(), Clock::now()} : found->second;
  const double now_s = static_cast<double>(reading.clock_s) + to_seconds(Clock::now() - reading.taken);
  return now_s - kSlackS > static_cast<double>(clock_s);
}

}  // namespace dlvr
