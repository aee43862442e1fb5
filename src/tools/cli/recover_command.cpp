#include <fmt/core.h>
#include <fmt/ranges.h>

#include <thread>

#include "common/protocol/admin.h"
#include "common/protocol/recovery_report.h"
#include "tools/cli/command.h"
#include "tools/client/client.h"

namespace dlvr {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(200), kProgressInterval = std::chrono::seconds(5);
constexpr int kExitWithWarnings = 3;

struct RecoverOptions {
  AccessOptions access;
  std::vector<std::string> write_off;
  bool accept_loss = false;
};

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

void recover(const RecoverOptions& options) {
  Client client(options.access.access());
  if (!options.write_off.empty() || options.accept_loss) {
    const Json write_off = {{"holders", options.write_off}, {"accept_loss", options.accept_loss}};
    client.call_json("POST", "/v1/recovery/write-offs", write_off);
  }
  const RecoveryReport report = await_end(client);
  if (report.state != "done") throw std::runtime_error(report.failure + ". Running this again carries on from here");
  const ClusterStatus status = nlohmann::json(client.call_json("GET", "/v1/status"));
  fmt::print("{} holders are listed, and the catalog has {} blocks in {} datasets\n", report.holders, status.blocks,
             status.datasets);
  print_names("put back", report.datasets);
  print_names("deleted again", report.deleted);
  print_names("no answer from", report.absent_holders);
  for (const std::string& warning : report.warnings) fmt::print("warning: {}\n", warning);
  const bool is_over = report.recovering_remark.empty();
  fmt::print("{}\n", is_over ? "the catalog has all that those holders have, and takes uploads"
                             : "the catalog is still recovering: " + report.recovering_remark);
  if (!report.warnings.empty() || !is_over) throw CLI::RuntimeError(kExitWithWarnings);
}

const Command kRecover(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<RecoverOptions>();
  CLI::App& command = *program.add_subcommand("recover", "Rebuild a lost or outdated catalog from the holders' disks");
  options->access.add_to(command);
  command
      .add_option("--write-off", options->write_off, "Stop waiting for these holders, whose copies may then be lost")
      ->delimiter(',')
      ->type_name("HOLDER,...");
  command.add_flag("--accept-loss", options->accept_loss,
                   "Go on even if the holders that are written off may have all copies of some blocks");
  command.footer(
      "The cluster recovers by itself once the catalog's members run, empty or restored, and the gateways are\n"
      "restarted. This waits for that, and says what is left. It is safe to repeat. It exits with 3 if the catalog is\n"
      "still recovering, or if it has warnings, such as a timestep that is not whole.\n\n"
      "Examples:\n  dlvr recover --dir demo\n  dlvr recover --dir demo --write-off h2");
  command.callback([options] { recover(*options); });
});

}  // namespace
}  // namespace dlvr
