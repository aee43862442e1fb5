// dlvr lend, pause and resume.
#include <fmt/core.h>

#include <map>

#include "holder/owner/limits.h"
#include "tools/cli/command.h"

namespace dlvr {
namespace {

struct Limit {
  const char *name, *value, *help;
  std::string OwnerLimits::* member;
};

constexpr Limit kLimits[] = {
    {"cores", "N", "The most cores to use", &OwnerLimits::cores},
    {"memory", "SIZE", "The most memory, such as 8GB", &OwnerLimits::memory},
    {"disk", "SIZE", "The most to store, such as 500GB. Nothing that is stored already is deleted", &OwnerLimits::disk},
    {"bandwidth", "RATE", "The most traffic each way, a second, such as 50Mbit", &OwnerLimits::bandwidth},
    {"hours", "TIMES", "When to work, by this machine's clock, such as \"Mon-Fri 19:00-07:00, Sat-Sun\"",
     &OwnerLimits::hours}};
constexpr std::string_view kNoLimit = "all";

// Adds a command that changes the limits, and shows them.
CLI::App& add_command(CLI::App& program, const char* name, const char* help,
                      const std::function<void(const CLI::App&, OwnerLimits&)>& change) {
  const auto config_file = std::make_shared<std::filesystem::path>("/etc/dlvr/holder/node.toml");
  CLI::App& command = *program.add_subcommand(name, help);
  command.add_option("--config", *config_file, "The holder's TOML file")->capture_default_str();
  command.callback([&command, config_file, change] {
    const NodeConfig config = NodeConfig::load(*config_file, Role::holder);
    const OwnerLimits before = OwnerLimits::load(*config_file);
    OwnerLimits limits = before;
    change(command, limits);
    if (limits != before) limits.save(*config_file);
    const std::time_t now = std::time(nullptr);
    fmt::print("{} is {}\n", config.name, limits.allow_work_at(now) ? "lent" : limits.reason_to_rest(now));
    for (const Limit& limit : kLimits) {
      const std::string_view value = limits.*limit.member;
      fmt::print("  {:10} {}\n", limit.name, value.empty() ? kNoLimit : value);
    }
    NodeConfig limited = config;
    limits.apply_to(limited);
    fmt::print("  {:10} {}\n", "part-time", limited.holder.part_time ? "yes" : "no");
  });
  return command;
}

void set_limits(const CLI::App& command, OwnerLimits& limits) {
  for (const Limit& limit : kLimits) {
    const CLI::Option& option = *command.get_option(fmt::format("--{}", limit.name));
    if (!option) continue;
    const auto value = option.as<std::string>();
    if (value.empty()) throw CLI::ValidationError(option.get_name(), "give a limit, or all for none");
    limits.*limit.member = value == kNoLimit ? "" : value;
  }
  if (const CLI::Option& option = *command.get_option("--part-time")) limits.part_time = option.as<bool>();
}

const Command kLend(Topic::nodes, [](CLI::App& program) {
  CLI::App& lend = add_command(program, "lend", "Show or limit what this machine's holder may use", set_limits);
  for (const Limit& limit : kLimits)
    lend.add_option(fmt::format("--{}", limit.name))->description(limit.help)->type_name(limit.value);
  lend.add_flag("--part-time,!--full-time")
      ->description("Say whether the machine is often off, as at night. Hours imply it");
  lend.footer(
      "A running holder follows within a second. The value `all` lifts a limit.\n\n"
      "Example:\n  sudo dlvr lend --cores 4 --memory 8GB --hours 19:00-07:00");

  CLI::App& pause = add_command(
      program, "pause", "Stop this machine's holder for a while", [](const CLI::App& command, OwnerLimits& limits) {
        const CLI::Option& length = *command.get_option("--for");
        limits.paused_until =
            length ? std::time(nullptr) + parse_pause_s(length.as<std::string>()) : OwnerLimits::kForever;
      });
  pause.add_option("--for")->description("Such as 30m, 2h or 3d. Without it, until `dlvr resume`")->type_name("TIME");
  pause.footer("Example:\n  sudo dlvr pause --for 2h");

  add_command(program, "resume", "End a pause of this machine's holder", [](const CLI::App&, OwnerLimits& limits) {
    limits.paused_until = 0;
  }).footer("Example:\n  sudo dlvr resume");
});

}  // namespace
}  // namespace dlvr
