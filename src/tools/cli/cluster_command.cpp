// dlvr up, down and fault.
#include <fmt/format.h>

#include <memory>

#include "tools/cli/command.h"
#include "tools/launch/local_cluster.h"

namespace dlvr {
namespace {

const CLI::Range kSlowdownRange(1.0, 1e6);

void add_injection_options(CLI::App& command, UpOptions& options) {
  const std::string group = "Injected slowness, for tests";
  command
      .add_option_function<std::pair<double, double>>(
          "--slowdown", [&options](const auto& range) { options.slowdown = range; },
          "Each holder works at 1/F of one core, with F log-uniform in A..B")
      ->delimiter(':')
      ->type_name("A:B")
      ->check(kSlowdownRange)
      ->group(group);
  const auto add_amount = [&](const char* name, std::optional<double>& amount, const char* help) {
    command.add_option(name, amount, help)->check(CLI::Range(0.0, 1e6))->group(group);
  };
  const auto set_links = [&options](const std::vector<double>& ends) {
    if ((ends.front() == 0) != (ends.back() == 0)) throw CLI::ValidationError("--link-mbit", "a range cannot end at 0");
    options.link_mbit = {ends.front(), ends.back()};
  };
  command
      .add_option_function<std::vector<double>>("--link-mbit", set_links,
                                                "The cap on each holder's traffic, each way: M, or log-uniform in A..B")
      ->delimiter(':')
      ->expected(1, 2)
      ->type_name("M|A:B")
      ->check(CLI::Range(0.0, 1e6))
      ->group(group);
  add_amount("--gateway-mbit", options.gateway_mbit, "The cap on each gateway's traffic, each way");
  add_amount("--rtt-ms", options.rtt_ms, "The round trip between groups");
  command.add_option("--seed", options.seed, "Draws the slowdowns and links")->group(group);
  command.add_flag("--faults", options.faults, "Lets `dlvr fault` act on this cluster")->group(group);
}

void add_up(CLI::App& program) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App& command = *program.add_subcommand("up", "Start a cluster on this machine, or bring one back");
  command.add_option("--dir", options->dir, "The cluster's folder")->required();
  command
      .add_option("--holders", options->holders, "6 by default. A higher number adds holders to an existing cluster")
      ->check(CLI::Range(1, 5000));
  command.add_option("--gateways", options->gateways, "1 by default")->check(CLI::Range(1, 100));
  command.add_option("--groups", options->groups, "Failure groups, 3 by default")->check(CLI::Range(1, 5000));
  command.add_option("--set", options->settings, "Sets a config key on every node")->type_name("KEY=VALUE");
  add_injection_options(command, *options);
  command.callback([options] {
    fmt::print("Serving at {}\nThe token is in {}\n", fmt::join(bring_up(*options), " "),
               (options->dir / "cluster.json").string());
  });
}

void add_down(CLI::App& program) {
  const auto dir = std::make_shared<std::filesystem::path>();
  CLI::App& command = *program.add_subcommand("down", "Stop a cluster that `dlvr up` started. Its data stays");
  command.add_option("--dir", *dir, "The cluster's folder")->required();
  command.callback([dir] { bring_down(*dir); });
}

void add_fault(CLI::App& program) {
  struct Options {
    std::filesystem::path dir;
    std::string node;
    double factor = 1;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *program.add_subcommand("fault", "Inject a fault into a cluster that was started with --faults");
  command.add_option("--dir", options->dir, "The cluster's folder")->required();
  command.require_subcommand(1);
  const auto add_action = [&](const std::string& name, const char* help) {
    CLI::App* action = command.add_subcommand(name, help)->fallthrough();
    action->add_option("node", options->node, "Its id in cluster.json")->required();
    return action->callback([options, name] { inject_fault(options->dir, options->node, name, options->factor); });
  };
  add_action("slow", "Slow a holder's work further")
      ->add_option("factor", options->factor, "1 ends it")
      ->required()
      ->check(kSlowdownRange);
  add_action("cut", "Silently hold all of a node's traffic");
  add_action("heal", "End a cut. The held bytes flow again");
}

const Command kUp(Topic::operating, add_up), kDown(Topic::operating, add_down), kFault(Topic::checking, add_fault);

}  // namespace
}  // namespace dlvr
