#include "tools/bench/fault_injector.h"

#include <csignal>
#include <future>
#include <thread>

#include "common/base/text_file.h"
#include "common/node/process.h"
#include "common/protocol/json.h"
#include "tools/launch/local_cluster.h"

namespace dlvr {

FaultInjector::FaultInjector(const std::filesystem::path& dir, const TroubleOptions& options, double seconds,
                             uint64_t seed)
    : folder_(dir) {
  const Json cluster = parse_json(read_text(folder_.description()), "cluster.json");
  for (const Json& node : cluster.at("nodes")) {
    if (node.at("role") != "holder" || !running_pid(folder_.pid_file(node.at("id")))) continue;
    holders_.push_back({node.at("id"), node.at("command").get<CommandLine>()});
  }
  plan_ = plan_troubles(options, holders_.size(), seconds, seed);
  apply(Trouble::Kind::recover, holders_.at(0));
}

// Each holder's troubles come in order, but one that is slow to answer must not hold up the others'.
void FaultInjector::run(Time start) const {
  std::vector<std::shared_future<void>> latest(holders_.size());
  for (const Trouble& trouble : plan_) {
    std::this_thread::sleep_until(start + from_seconds(trouble.at_ms / 1000));
    latest[trouble.holder] = std::async(std::launch::async, [this, trouble, before = latest[trouble.holder]] {
      if (before.valid()) before.get();
      apply(trouble.kind, holders_[trouble.holder]);
    });
  }
  for (const std::shared_future<void>& last : latest) {
    if (last.valid()) last.get();
  }
}

bool FaultInjector::had_down(const std::string& holder, double from_ms, double to_ms) const {
  constexpr double kRestartMs = 5000;
  bool down = false;
  for (const Trouble& trouble : plan_) {
    if (holders_[trouble.holder].name != holder || trouble.at_ms > to_ms) continue;
    if (trouble.kind == Trouble::Kind::kill) down = true;
    if (trouble.kind == Trouble::Kind::restart && trouble.at_ms + kRestartMs < from_ms) down = false;
  }
  return down;
}

void FaultInjector::apply(Trouble::Kind kind, const Holder& holder) const {
  switch (kind) {
    case Trouble::Kind::slow:
      return inject_fault(folder_.root(), holder.name, "slow", kStragglerFactor);
    case Trouble::Kind::recover:
      return inject_fault(folder_.root(), holder.name, "slow", 1);
    case Trouble::Kind::kill:
      if (const auto pid = running_pid(folder_.pid_file(holder.name))) kill(*pid, SIGKILL);
      return;
    case Trouble::Kind::restart:
      while (running_pid(folder_.pid_file(holder.name))) std::this_thread::sleep_for(std::chrono::milliseconds(10));
      start_detached(holder.command, folder_.log(holder.name));
      return;
  }
}

}  // namespace dlvr
