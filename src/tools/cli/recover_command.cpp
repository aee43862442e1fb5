#include <fmt/core.h>
#include <fmt/ranges.h>

#include <thread>

#include "common/protocol/recovery_report.h"
#include "tools/cli/command.h"
#include "tools/client/client.h"

namespace dlvr {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(200), kProgressInterval = std::chrono::seconds(5);
constexpr int kExitWithWarnings = 3;

RecoveryReport await_end(Client& client) {
  const auto call = [&](const char* method) -> RecoveryReport {
    return nlohmann::json(client.call_json(method, "/v1/recovery"));
  };
  RecoveryReport report = call("POST");
  for (Time shown = Clock::now(); report.state == "running";) {
    std::this_thread::sleep_for(kPoll);
    // Another gateway, or one that has restarted, carries on with a run of its own.
    if (const std::string id = std::exchange(report, call("GET")).id; id != report.id) report = call("POST");
    if (report.timesteps == 0 || Clock::now() < shown + kProgressInterval) continue;
    shown = Clock::now();
    fmt::print(stderr, "{} of {} timesteps done\n", report.timesteps_done, report.timesteps);
  }
  return report;
}

void print_names(const char* label, std::vector<std::string> names) {
  std::ranges::sort(names);
  if (!names.empty()) fmt::print("{}: {}\n", label, fmt::join(names, ", "));
}

void recover(const AccessOptions& access) {
  Client client(access.access());
  const Time began = Clock::now();
  const RecoveryReport report = await_end(client);
  fmt::print("recovered {} datasets and {} blocks from {} holders in {:.1f} s\n", report.datasets.size(), report.blocks,
             report.holders, to_seconds(Clock::now() - began));
  print_names("datasets", report.datasets);
  print_names("deleted again", report.deleted);
  print_names("no answer from", report.absent_holders);
  print_names("older datasets take no new blocks until these are started or drained", report.awaited_holders);
  for (const std::string& warning : report.warnings) fmt::print("warning: {}\n", warning);
  if (report.state != "done") throw std::runtime_error(report.failure + ". Running this again carries on from here");
  if (!report.warnings.empty()) throw CLI::RuntimeError(kExitWithWarnings);
}

const Command kRecover(Topic::operating, [](CLI::App& program) {
  const auto access = std::make_shared<AccessOptions>();
  CLI::App& command = *program.add_subcommand("recover", "Rebuild a lost or outdated catalog from the holders' disks");
  access->add_to(command);
  command.footer(
      "First start the catalog's members, empty or restored, and then restart the gateways. It is safe to repeat.\n"
      "Exits with 3 if it has warnings, such as a timestep that is not whole.\n\n"
      "Example:\n  dlvr down --dir demo && dlvr up --dir demo && dlvr recover --dir demo");
  command.callback([access] { recover(*access); });
});

}  // namespace
}  // namespace dlvr
