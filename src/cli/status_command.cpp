#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <future>

#include "base/fault.h"
#include "cli/command.h"
#include "client/client.h"
#include "protocol/admin.h"

namespace dlvr {
namespace {

struct StatusOptions {
  AccessOptions access;
  bool all = false, json = false;
};

constexpr double kGigabyte = 1e9;
constexpr Duration kGatewayPatience = std::chrono::seconds(2);
constexpr size_t kMaxHoldersShownUnasked = 24;

bool is_retired(const HolderStatus& holder) { return holder.draining && holder.copies == 0 && holder.state == "down"; }

void print_catalog(const ClusterStatus& status) {
  const auto is_up = [](const auto& member) { return member.second == "up"; };
  fmt::print("catalog   {}; {} of {} members vote\n",
             status.catalog_up ? "up" : "DOWN: frames go on, but uploads and repair wait",
             std::ranges::count_if(status.catalog_members, is_up), status.catalog_members.size());
  for (const auto& member : status.catalog_members) {
    if (!is_up(member)) fmt::print("          {} is {}\n", member.first, member.second);
  }
}

bool answers(const Access& access, const std::string& url) {
  try {
    return GatewayConnection(access, url).call({"GET", "/healthz"}, Clock::now() + kGatewayPatience).status == 200;
  } catch (const Fault&) {
    return false;
  }
}

void print_gateways(const ClusterStatus& status, const Access& access) {
  std::map<std::string, std::future<bool>> health;
  for (const auto& [name, url] : status.gateways_by_name)
    health[name] = std::async(std::launch::async, answers, access, url);
  for (const char* label = "gateways"; const auto& [name, url] : status.gateways_by_name) {
    fmt::print("{:<9} {} at {}{}\n", std::exchange(label, ""), name, url, health[name].get() ? "" : " does not answer");
  }
}

void print_repair(const ClusterStatus& status) {
  const RepairStatus& repair = status.repair;
  fmt::print("blocks    {} saved in {} datasets, {} short of copies, {} with no live copy\n", status.blocks,
             status.datasets, repair.blocks_short, repair.blocks_unreadable);
  const std::string work = repair.copies_to_make > 0 ? fmt::format("{} copies to make, about {:.0f} s left",
                                                                   repair.copies_to_make, repair.seconds_left)
                           : repair.blocks_short > 0 ? "waiting for holders to come back or to join"
                                                     : "nothing to do";
  fmt::print("repair    {} ({})\n", work, repair.director.empty() ? "no director" : "directed by " + repair.director);
  fmt::print("regions   {} copies, {} wanted, {:.0f}% on top of the blocks' bytes\n", status.regions.copies,
             status.regions.wanted, 100 * status.regions.share_of_block_bytes);
}

void print_holders(std::vector<HolderStatus> holders, bool all) {
  if (!all && holders.size() > kMaxHoldersShownUnasked) {
    std::erase_if(holders, [](const HolderStatus& holder) { return holder.state == "up" && !holder.draining; });
  }
  if (holders.empty()) return;
  std::ranges::sort(holders,
                    [](const auto& a, const auto& b) { return strverscmp(a.name.c_str(), b.name.c_str()) < 0; });
  fmt::print("\n{:<12} {:<8} {:<14} {:>10} {:>10} {:>8} {:>9} {:>9}\n", "holder", "group", "state", "speed M/s",
             "usual M/s", "copies", "used GB", "free GB");
  for (const HolderStatus& holder : holders) {
    fmt::print("{:<12} {:<8} {:<14} {:>10.1f} {:>10.1f} {:>8} {:>9.2f} {:>9.1f}\n", holder.name, holder.group,
               holder.state + (holder.draining ? ", draining" : ""), holder.speed / 1e6, holder.usual_speed / 1e6,
               holder.copies, holder.used_bytes / kGigabyte, holder.free_bytes / kGigabyte);
  }
}

void show_status(const StatusOptions& options) {
  const Access access = options.access.access();
  const Json answer = Client(access).call_json("GET", "/v1/status");
  if (options.json) return fmt::print("{}\n", dump(answer, 2));
  ClusterStatus status = nlohmann::json(answer);
  const size_t retired = std::erase_if(status.holders, is_retired);
  const auto count = [&](const char* state) { return std::ranges::count(status.holders, state, &HolderStatus::state); };
  print_catalog(status);
  print_gateways(status, access);
  fmt::print("holders   {} up, {} slow, {} down{}\n", count("up"), count("slow"), count("down"),
             retired > 0 ? fmt::format(", {} retired", retired) : "");
  print_repair(status);
  print_holders(status.holders, options.all);
}

const Command kStatus(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *program.add_subcommand("status", "Show slow and lost nodes, and how repair is getting on");
  options->access.add_to(command);
  command.add_flag("--all", options->all, "List healthy holders too, however many");
  command.add_flag("--json", options->json, "Print everything as JSON");
  command.footer("Example:\n  dlvr status --dir demo");
  command.callback([options] { show_status(*options); });
});

}  // namespace
}  // namespace dlvr
