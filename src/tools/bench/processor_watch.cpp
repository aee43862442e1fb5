#include "tools/bench/processor_watch.h"

#include <ctime>
#include <utility>

#include "common/base/machine.h"
#include "common/node/process.h"

namespace dlvr {
namespace {

// A node that is killed takes up to so much of its time with it.
constexpr Duration kInterval = std::chrono::milliseconds(500);

}  // namespace

ProcessorWatch::ProcessorWatch(const std::filesystem::path& dir) : folder_(dir) {
  look();
  used_ = {};
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kInterval);
      look();
    }
  });
}

ProcessorTimes ProcessorWatch::stop() {
  thread_ = {};
  return used_;
}

void ProcessorWatch::look() {
  std::error_code has_none;
  for (const auto& file : std::filesystem::directory_iterator(folder_.run(), has_none)) {
    const std::string node = file.path().stem();
    const std::optional<pid_t> pid = running_pid(file.path());
    clockid_t clock{};
    if (node.starts_with("cat") || !pid || clock_getcpuclockid(*pid, &clock) != 0) continue;
    double& seen_s = seen_s_[*pid];
    const double before_s = std::exchange(seen_s, std::max(seen_s, to_seconds(cpu_time(clock))));
    (node.starts_with("gw") ? used_.gateways_s : used_.holders_s) += seen_s - before_s;
  }
}

}  // namespace dlvr
