#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <future>
#include <set>

#include "common/base/fault.h"
#include "common/base/ids.h"
#include "common/net/credentials.h"
#include "common/protocol/admin.h"
#include "tools/cli/byte_text.h"
#include "tools/cli/command.h"
#include "tools/cli/progress_text.h"
#include "tools/client/client.h"

namespace dlvr {
namespace {

struct StatusOptions {
  AccessOptions access;
  bool all = false, json = false;
};

constexpr double kGigabyte = 1e9;
constexpr Duration kGatewayPatience = std::chrono::seconds(2), kStatusPatience = std::chrono::seconds(10);
constexpr size_t kMaxHoldersShownUnasked = 24;

bool is_retired(const HolderStatus& holder) { return holder.revoked && holder.copies == 0; }

std::string settings_in(const nlohmann::json& policy) {
  std::string text;
  for (const auto& [key, value] : policy.items()) {
    text += (text.empty() ? "" : " ") + key + "=";
    text += value.is_string() ? value.get<std::string>() : fmt::format("{}", value.get<double>());
  }
  return text;
}

void print_catalog(const ClusterStatus& status) {
  const auto is_up = [](const auto& member) { return member.second == "up"; };
  const size_t listed = status.catalog_members.size(), seats = std::max<size_t>(status.catalog_seats, listed);
  fmt::print("catalog   {}; {} of {} members vote; {} of {} used\n",
             !status.catalog_up  ? "DOWN: frames go on, but uploads and repair wait"
             : status.recovering ? "recovering"
                                 : "up",
             std::ranges::count_if(status.catalog_members, is_up), seats, in_units(status.catalog_room.used_bytes),
             in_units(status.catalog_room.limit_bytes));
  if (status.recovering) {
    fmt::print("          it may lack saved data, so older datasets take no uploads\n          {}\n",
               status.recovering_remark);
  }
  if (status.catalog_room.full) fmt::print("          FULL: uploads are refused until you delete a dataset\n");
  for (const auto& member : status.catalog_members) {
    const char* cure = member.second == "damaged" ? ": start it again, and it is replaced" : "";
    if (!is_up(member)) fmt::print("          {} is {}{}\n", member.first, member.second, cure);
  }
  if (seats == listed) return;
  fmt::print(
      "          {} of them not in this gateway's config: switch off any former member, and restart a present one\n",
      seats - listed);
}

// What a gateway says by itself. Nothing if it does not answer.
std::optional<ClusterStatus> ask_gateway(const Access& access, const std::string& url) {
  try {
    GatewayConnection gateway(access, url);
    if (gateway.call({"GET", "/healthz"}, Clock::now() + kGatewayPatience).status != 200) return std::nullopt;
    const auto answer = gateway.call({"GET", "/v1/status"}, Clock::now() + kStatusPatience);
    return answer.status == 200 ? ClusterStatus(nlohmann::json::parse(answer.body)) : ClusterStatus();
  } catch (const Fault&) {
    return std::nullopt;
  }
}

// `own` is one gateway's view, which is empty if it refused to give one.
std::string remark_on(const ClusterStatus& own, const ClusterStatus& status) {
  if (own.policy.empty()) return " refuses to give its status: has it the newest keys?";
  if (!own.catalog_up && status.catalog_up) return " does not reach the catalog";
  const auto down = [](const ClusterStatus& view) {
    return std::ranges::count_if(view.holders, [](auto& holder) { return holder.state == "down" && !holder.revoked; });
  };
  if (down(own) > down(status)) return fmt::format(" does not reach {} holders", down(own));
  return own.policy == status.policy ? "" : " has another policy: " + settings_in(own.policy);
}

// Also adds the certificates that only the other gateways know.
void print_gateways(ClusterStatus& status, const Access& access) {
  std::map<std::string, std::future<std::optional<ClusterStatus>>> answers;
  for (const auto& [name, url] : status.gateways_by_name) {
    answers[name] = std::async(std::launch::async, ask_gateway, access, url);
  }
  for (const char* label = "gateways"; const auto& [name, url] : status.gateways_by_name) {
    const std::optional<ClusterStatus> own = answers[name].get();
    const std::string remark = own ? remark_on(*own, status) : " does not answer";
    fmt::print("{:<9} {} at {}{}\n", std::exchange(label, ""), name, url, remark);
    if (own) status.certificates_expire.insert(own->certificates_expire.begin(), own->certificates_expire.end());
  }
}

void print_full_disks(const std::vector<HolderStatus>& holders) {
  const auto full = std::ranges::count_if(holders, &HolderStatus::full);
  if (full == 0) return;
  std::set<std::string> groups_with_room;
  for (const HolderStatus& holder : holders) {
    if (!holder.full && !holder.draining && holder.state != "down") groups_with_room.insert(holder.group);
  }
  fmt::print(
      "          FULL: the disks of {} have 5% of their room left, or less{}. Add holders, or delete a dataset\n", full,
      groups_with_room.size() < kCopies ? ", so uploads and repair will stop" : "");
}

void print_certificates(const std::map<std::string, int64_t>& expiries) {
  if (expiries.empty()) return;
  const auto first = std::ranges::min_element(expiries, {}, [](const auto& entry) { return entry.second; });
  const auto due = std::ranges::count_if(expiries, [](const auto& entry) { return is_due_for_renewal(entry.second); });
  fmt::print("keys      the first certificate expires on {:%F} ({})\n",
             fmt::gmtime(static_cast<std::time_t>(first->second)), first->first);
  if (due > 0)
    fmt::print("          WARNING: {} of {} expire within 90 days: run `dlvr keys renew`\n", due, expiries.size());
}

void print_datasets(const std::map<std::string, DatasetStatus>& datasets) {
  if (datasets.empty()) return;
  fmt::print("\n{:<21} {:>14} {:>10}  {}\n", "dataset", "timesteps", "on disk", "coarse copies");
  for (const auto& [name, dataset] : datasets) {
    const std::string coarse = dataset.ready_timesteps == 0 ? "wait for a whole timestep"
                               : dataset.coarse_copies >= dataset.coarse_copies_wanted
                                   ? "done"
                                   : fmt::format("{} of {}", dataset.coarse_copies, dataset.coarse_copies_wanted);
    fmt::print("{:<21} {:>14} {:>10}  {}\n", name, fmt::format("{} of {}", dataset.ready_timesteps, dataset.timesteps),
               in_units(dataset.disk_bytes), coarse);
  }
}

std::string figure(uint64_t count, bool is_exact) {
  return is_exact ? std::to_string(count) : count > 0 ? fmt::format("{} or more", count) : "?";
}

std::string work_of(const ClusterStatus& status) {
  const RepairStatus& repair = status.repair;
  if (!status.catalog_up) return "waiting for the catalog";
  if (const uint64_t left = repair.copies_to_make + repair.copies_to_move; left > 0) {
    return fmt::format("{} copies to {}, {}", left, repair.copies_to_make > 0 ? "make" : "move to new holders",
                       progress_text(repair.copies_made, left, repair.seconds_left));
  }
  if (repair.blocks_short > repair.blocks_short_for_now || repair.copies_stuck > 0)
    return "waiting for holders to come back or to join";
  if (repair.blocks_short > 0) return "nothing to do, since the part-time holders are expected back";
  if (status.recovering) return "nothing to do for the blocks on record";
  return repair.current ? "nothing to do" : "checking the holders' disks";
}

void print_repair(const ClusterStatus& status) {
  const RepairStatus& repair = status.repair;
  fmt::print("blocks    {} saved in {} datasets, {} short of copies, {} with no live copy\n",
             figure(status.blocks, status.blocks_counted && !status.recovering), status.datasets,
             figure(repair.blocks_short, repair.current), figure(repair.blocks_unreadable, repair.current));
  if (repair.blocks_without_steady_copy > 0) {
    fmt::print(
        "          {} are on part-time holders only{}\n", repair.blocks_without_steady_copy,
        repair.copies_to_make > 0 || repair.blocks_unreadable > 0 ? "" : ": add a steady holder, or make room on one");
  }
  if (repair.copies_unrecorded > 0 && repair.current) {
    fmt::print("          holders have {} copies of blocks that are on no record: `dlvr recover` takes them back\n",
               repair.copies_unrecorded);
  }
  if (status.hidden_datasets > 0) {
    fmt::print(
        "hidden    {} deleted datasets may still have voxels, until you delete or keep each: `dlvr hidden list`\n",
        status.hidden_datasets);
  }
  fmt::print("repair    {} ({})\n", work_of(status),
             repair.director.empty() ? "no director" : "directed by " + repair.director);
  if (repair.copies_stuck > 0) {
    fmt::print("          STUCK: no holder can take {} copies. Add one, or make room\n", repair.copies_stuck);
  }
  fmt::print("regions   {} copies with the bundles of parts, {} wanted, up to {:.0f}% on top of the blocks' bytes\n",
             status.regions.copies, status.regions.wanted, 100 * status.regions.share_of_block_bytes);
}

void print_holders(std::vector<HolderStatus> holders, bool all, bool counted) {
  if (!all && holders.size() > kMaxHoldersShownUnasked) {
    std::erase_if(holders, [](const HolderStatus& holder) {
      return (holder.state == "up" || (holder.state == "down" && holder.part_time)) && !holder.draining && !holder.full;
    });
  }
  if (holders.empty()) return;
  std::ranges::sort(holders,
                    [](const auto& a, const auto& b) { return strverscmp(a.name.c_str(), b.name.c_str()) < 0; });
  fmt::print("\n{:<12} {:<8} {:<15} {:>10} {:>10} {:>8} {:>9} {:>9}\n", "holder", "group", "state", "speed M/s",
             "usual M/s", "copies", "used GB", "free GB");
  for (const HolderStatus& holder : holders) {
    fmt::print("{:<12} {:<8} {:<15} {:>10.1f} {:>10.1f} {:>8} {:>9.2f} {:>9.1f}\n", holder.name, holder.group,
               holder.state + (holder.draining    ? ", draining"
                               : holder.full      ? ", full"
                               : holder.part_time ? ", part-time"
                                                  : ""),
               holder.speed / 1e6, holder.usual_speed / 1e6, counted ? std::to_string(holder.copies) : "?",
               holder.used_bytes / kGigabyte, holder.free_bytes / kGigabyte);
  }
}

void show_status(const StatusOptions& options) {
  const Access access = options.access.access();
  const Json answer = Client(access).call_json("GET", "/v1/status");
  if (options.json) return fmt::print("{}\n", dump(answer, 2));
  ClusterStatus status = nlohmann::json(answer);
  const size_t retired = status.blocks_counted ? std::erase_if(status.holders, is_retired) : 0;
  const auto count = [&](const char* state) { return std::ranges::count(status.holders, state, &HolderStatus::state); };
  print_catalog(status);
  print_gateways(status, access);
  fmt::print("holders   {} up, {} slow, {} down{}\n", count("up"), count("slow"), count("down"),
             retired > 0 ? fmt::format(", {} retired", retired) : "");
  if (const auto part_time = std::ranges::count_if(status.holders, &HolderStatus::part_time)) {
    fmt::print("          {} are part-time, and {} of those down\n", part_time,
               std::ranges::count_if(status.holders, [](auto& one) { return one.part_time && one.state == "down"; }));
  }
  print_full_disks(status.holders);
  print_repair(status);
  fmt::print("policy    {}\n", settings_in(status.policy));
  print_certificates(status.certificates_expire);
  print_datasets(status.datasets_by_name);
  print_holders(status.holders, options.all, status.blocks_counted);
}

const Command kStatus(Topic::operating, [](CLI::App& program) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      *program.add_subcommand("status", "Show slow and lost nodes, repair, datasets, the policy and certificates");
  options->access.add_to(command);
  command.add_flag("--all", options->all, "List healthy holders too, however many");
  command.add_flag("--json", options->json, "Print everything as JSON");
  command.footer("Example:\n  dlvr status --dir demo");
  command.callback([options] { show_status(*options); });
});

}  // namespace
}  // namespace dlvr
