#include <fmt/core.h>
#include <fmt/ranges.h>

#include <thread>

#include "common/base/fault.h"
#include "common/protocol/admin.h"
#include "common/protocol/recovery_report.h"
#include "tools/cli/command.h"
#include "tools/client/client.h"
#include "tools/launch/host_list.h"

namespace dlvr {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(200), kProgressInterval = std::chrono::seconds(5);
constexpr int kExitWithWarnings = 3, kMostRuns = 3;

struct RecoverOptions {
  AccessOptions access;
  std::filesystem::path hosts;
  std::vector<std::string> also, adopt, write_off;
  bool power_cut = false, went_back = false;
  std::string prefer, describe, name;
  std::array<double, 3> origin{}, spacing{};
};

// Empty if the operator gives no list.
std::set<std::string> site_holders(const RecoverOptions& options) {
  std::set<std::string> holders;
  if (options.hosts.empty()) {
    std::ranges::copy(options.access.local_holders(), std::inserter(holders, holders.end()));
  } else {
    for (const ListedNode& node : read_host_list(options.hosts)) {
      if (node.identity.role == Role::holder) holders.insert(node.identity.name);
    }
  }
  if (!options.also.empty() && options.hosts.empty() && holders.empty())
    throw Fault(FaultKind::bad_input, "bad_input", "--also adds to the list of --hosts or --dir, so give one of those");
  holders.insert(options.also.begin(), options.also.end());
  return holders;
}

void give_orders(Client& client, const RecoverOptions& options, const std::set<std::string>& holders) {
  const bool adopts_all = options.adopt.size() == 1 && options.adopt.front().empty();
  if (adopts_all && holders.empty())
    throw Fault(FaultKind::bad_input, "bad_input", "--adopt needs the holders' names, or their list from --hosts");
  const Json site = {{"holders", holders},
                     {"adopt", adopts_all ? Json(holders) : Json(options.adopt)},
                     {"went_back", options.went_back}};
  client.call_json("POST", "/v1/recovery/holders", site);
  const Json write_off = {{"holders", options.write_off}, {"power_cut", options.power_cut}};
  if (!options.write_off.empty() || options.power_cut) client.call_json("POST", "/v1/recovery/write-offs", write_off);
}

RecoveryReport await_end(Client& client, const RecoverOptions& options) {
  Json choices = Json::object();
  if (!options.prefer.empty()) choices["prefer"] = options.prefer;
  if (!options.describe.empty()) {
    choices["describe"] = {
        {"id", options.describe}, {"name", options.name}, {"origin", options.origin}, {"spacing", options.spacing}};
  }
  const auto start = [&]() -> RecoveryReport { return client.call_json("POST", "/v1/recovery", choices); };
  RecoveryReport report = start();
  for (Time shown = Clock::now(); report.state == "running";) {
    std::this_thread::sleep_for(kPoll);
    // Another gateway, or one that has restarted, carries on with a run of its own.
    const std::string id = std::exchange(report, client.call_json("GET", "/v1/recovery").get<RecoveryReport>()).id;
    if (id != report.id) report = start();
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

// A catalog that shows no loss puts nobody on record for being on the list.
bool warn_of_strangers(std::set<std::string> listed, const ClusterStatus& status, RecoveryReport& report) {
  for (const HolderStatus& holder : status.holders) listed.erase(holder.name);
  if (listed.empty()) return false;
  report.absent_holders.insert(report.absent_holders.end(), listed.begin(), listed.end());
  report.warnings.push_back(
      fmt::format("these holders are on your list, but have never joined this catalog, so it lacks any data that they "
                  "have: {}. Start them and run this again, or take them off the list",
                  fmt::join(listed, ", ")));
  return true;
}

void recover(const RecoverOptions& options) {
  Client client(options.access.access());
  const std::set<std::string> holders = site_holders(options);
  RecoveryReport report;
  // The run itself may be what finds that the catalog was lost.
  for (int runs = 0; runs == 0 || (report.awaits_list && !holders.empty() && runs < kMostRuns); ++runs) {
    give_orders(client, options, holders);
    report = await_end(client, options);
  }
  if (report.state != "done") throw std::runtime_error(report.failure + ". Running this again carries on from here");
  const ClusterStatus status = nlohmann::json(client.call_json("GET", "/v1/status"));
  const bool has_strangers = warn_of_strangers(holders, status, report);
  fmt::print("{} holders are listed, and the catalog has {} blocks in {} datasets\n", report.holders, status.blocks,
             status.datasets);
  print_names("put back", report.datasets);
  print_names("deleted again", report.deleted);
  if (status.hidden_datasets > 0) {
    fmt::print("{} deleted datasets are only hidden, until you delete or keep each: see `dlvr hidden list`\n",
               status.hidden_datasets);
  }
  print_names("sealed", report.sealed);
  print_names("no answer from", report.absent_holders);
  for (const std::string& warning : report.warnings) fmt::print("warning: {}\n", warning);
  const bool is_over = report.recovering_remark.empty();
  if (!is_over) fmt::print("the catalog is still recovering: {}\n", report.recovering_remark);
  if (is_over && !has_strangers) fmt::print("the catalog has all that those holders have, and has recovered\n");
  if (!report.warnings.empty() || !is_over) throw CLI::RuntimeError(kExitWithWarnings);
}

const Command kRecover(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<RecoverOptions>();
  CLI::App& command = *program.add_subcommand("recover", "Rebuild a lost or outdated catalog from the holders' disks");
  options->access.add_to(command);
  const auto add_holders = [&](const char* name, std::vector<std::string>& holders, const char* help) {
    return command.add_option(name, holders, help)->delimiter(',')->type_name("HOLDER,...");
  };
  command.add_option("--hosts", options->hosts, "The site's list of machines (default with --dir: its cluster.json)")
      ->check(CLI::ExistingFile);
  add_holders("--also", options->also, "The site's holders that are not in that list");
  add_holders("--write-off", options->write_off, "Go on without these holders. Their blocks return when they do");
  CLI::Option* power_cut = command.add_flag(
      "--power-cut,--accept-loss", options->power_cut,
      "No old image of the catalog was used, so holders of three groups may be written off, and nothing is sealed");
  command.add_flag("--went-back", options->went_back, "The catalog has gone back, though nothing shows it: seal all")
      ->excludes(power_cut);
  add_holders("--adopt", options->adopt, "These holders' folders, or all, are this cluster's, though nothing shows it")
      ->expected(0, -1);
  command.add_option("--prefer", options->prefer, "Of rival contents or times, take those of this holder")
      ->type_name("HOLDER");
  CLI::Option* describe =
      command
          .add_option("--describe", options->describe, "Bring back the blocks with this id that have no description")
          ->type_name("ID");
  for (CLI::Option* part : {command.add_option("--name", options->name, "Their dataset's name"),
                            command.add_option("--origin", options->origin, "Its low corner")->delimiter(','),
                            command.add_option("--spacing", options->spacing, "Its voxels' size")->delimiter(',')}) {
    describe->needs(part->needs(describe));
  }
  command.footer(
      "Run this after a catalog was lost or restored, once its members run and the gateways are restarted. Nothing is\n"
      "served until each of the site's holders is heard or written off. Datasets from before are then sealed: they "
      "can\n"
      "be read, copied and deleted, but take no new blocks. It is safe to repeat. It exits with 3 if the catalog is\n"
      "still recovering, or if it has warnings, such as a timestep that is not whole.\n\n"
      "Examples:\n  dlvr recover --hosts hosts.txt\n  dlvr recover --dir demo --write-off h2");
  command.callback([options] { recover(*options); });
});

}  // namespace
}  // namespace dlvr
