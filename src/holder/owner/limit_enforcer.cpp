#include "holder/owner/limit_enforcer.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>

#include "common/base/fault.h"
#include "common/base/priority.h"
#include "common/net/address.h"
#include "common/node/child.h"
#include "common/node/process.h"

namespace dlvr {
namespace {

constexpr std::chrono::seconds kWatchInterval(1);

// Its frames are then the owner's own work, and `dlvr up` has weighed its nodes against each other.
bool serves_this_machine(const NodeConfig& config) {
  return std::ranges::all_of(config.holder.gateways,
                             [](const std::string& gateway) { return HostPort::parse(gateway).is_loopback(); });
}

}  // namespace

LimitEnforcer::LimitEnforcer(std::filesystem::path config_file, const std::function<void(const NodeConfig&)>& on_rest)
    : config_file_(std::move(config_file)),
      config_(NodeConfig::load(config_file_, Role::holder)),
      limits_(OwnerLimits::load(config_file_)) {
  sched_getaffinity(0, sizeof all_cores_, &all_cores_);
  limits_.apply_to(config_);
  limits_.place(config_, config_file_);
  if (const std::time_t now = std::time(nullptr); !limits_.allow_work_at(now)) {
    become_node(config_);
    spdlog::info("{}", limits_.reason_to_rest(now));
    watcher_ = std::jthread([this](const std::stop_token& stop) { watch(false, stop); });
    on_rest(config_);
    watcher_.join();
  }
  keep_to_cores(limits_.most_cores());
  // A session that it does not lead is somebody's terminal.
  if (config_.holder.yields && getsid(0) == getpid() && !serves_this_machine(config_)) set_session_niceness(kNicest);
}

void LimitEnforcer::follow_changes() {
  watcher_ = std::jthread([this](const std::stop_token& stop) { watch(true, stop); });
}

void LimitEnforcer::watch(bool may_work, const std::stop_token& stop) const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  for (std::string told; !pause.wait_for(lock, stop, kWatchInterval, [&] { return stop.stop_requested(); });) {
    try {
      if (limits_.allow_work_at(std::time(nullptr)) == may_work && OwnerLimits::load(config_file_) == limits_) continue;
    } catch (const std::exception& error) {
      if (std::exchange(told, error.what()) != error.what()) spdlog::error("keeping its old limits: {}", told);
      continue;
    }
    spdlog::info("starting again, for its owner's limits");
    start_again();
  }
}

// Holders that share a machine begin at different cores.
void LimitEnforcer::keep_to_cores(int64_t count) const {
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &all_cores_)) cores.push_back(core);
  }
  if (count == 0 || count >= std::ssize(cores)) return;
  const size_t first = std::hash<std::string>()(config_.name) % cores.size();
  cpu_set_t some{};
  for (int64_t n = 0; n < count; ++n) CPU_SET(cores[(first + n) % cores.size()], &some);
  if (sched_setaffinity(0, sizeof some, &some) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot keep to its cores");
}

void LimitEnforcer::start_again() const {
  sched_setaffinity(0, sizeof all_cores_, &all_cores_);
  close_files_at_exec();
  put_off_sigterm();
  execlp(program_invocation_name, program_invocation_name, "holder", "--config", config_file_.c_str(), nullptr);
  spdlog::critical("could not start again: {}", std::generic_category().message(errno));
  std::_Exit(1);
}

}  // namespace dlvr
