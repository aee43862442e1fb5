#include <fmt/core.h>

#include <mutex>

#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "tools/cli/command.h"
#include "tools/sim/simulation.h"

namespace dlvr {
namespace {

constexpr const char* kExamples = R"(Examples:
  dlvr simulate --rate 40 --users 160
  dlvr simulate --block 256 --timesteps 120 --slowdown 1:10 --disk-mb-per-s 150 --cache-mb 3000
  dlvr simulate --random 1000)";

struct SimulateOptions {
  Scenario scenario;
  std::pair<double, double> slowdown{scenario.least_slowdown, scenario.most_slowdown};
  std::string policy = "default";
  bool calm = false;
  size_t random_count = 0, runs = 1;
};

void print_violations(const Violations& violations) {
  for (size_t n = 0; n < std::min<size_t>(violations.size(), 5); ++n) {
    fmt::print("{}: {}\n", violations[n].kind, violations[n].detail);
  }
}

bool run_random(uint64_t first_seed, size_t count) {
  std::mutex mutex;
  size_t failed = 0;
  for_each_in_parallel(count, usable_cores(), [&](size_t n) {
    const SimReport report = simulate(random_scenario(first_seed + n));
    const std::scoped_lock lock(mutex);
    if (report.violations.empty()) return;
    ++failed;
    print_violations(report.violations);
    fmt::print("replay: dlvr simulate --random 1 --seed {}\n", first_seed + n);
  });
  fmt::print("{} passed, {} failed\n", count - failed, failed);
  return failed == 0;
}

bool run_scenario(const SimulateOptions& options) {
  Scenario scenario = options.scenario;
  std::tie(scenario.least_slowdown, scenario.most_slowdown) = options.slowdown;
  scenario.troubles = {options.calm ? 0U : scenario.holders / 20U, !options.calm};
  scenario.policy = parse_policy(options.policy);
  std::vector<SimReport> reports(options.runs);
  for_each_in_parallel(reports.size(), usable_cores(), [&](size_t n) {
    Scenario seeded = scenario;
    seeded.traffic.seed += n;
    reports[n] = simulate(seeded);
  });
  for (SimReport& report : reports) {
    print_violations(report.violations);
    report.figures["violations"] = report.violations.size();
    fmt::print("{}\n", report.figures.dump(1));
  }
  return std::ranges::all_of(reports, &Violations::empty, &SimReport::violations);
}

const Command kSimulate(Topic::checking, [](CLI::App& program) {
  CLI::App& command =
      *program.add_subcommand("simulate", "Run the scheduler on a virtual clock, and check its promises");
  const auto options = std::make_shared<SimulateOptions>();
  Scenario& scenario = options->scenario;
  const auto add = [&](const char* name, auto& value, const char* help, double least, double most) {
    command.add_option(name, value, help)->check(CLI::Range(least, most))->capture_default_str();
  };
  command.add_option("--random", options->random_count, "Run this many small random scenarios instead, from --seed on");
  command.add_option("--seed", scenario.traffic.seed, "Chooses machines, traffic and faults")->capture_default_str();
  add("--runs", options->runs, "Run it with this many seeds, from --seed on", 1, 1000);
  add("--grid", scenario.grid, "Blocks along each side", 1, 64);
  command.add_option("--block", scenario.block, "Voxels along a block")->check(CLI::IsMember({16, 32, 64, 128, 256}));
  command.add_option("--sample-block", scenario.sample_block, "The block edge that summaries are made at")
      ->check(CLI::IsMember({16, 32, 64}));
  add("--timesteps", scenario.timesteps, "", 1, 1000);
  add("--cluster-edge", scenario.cluster_edge, "Blocks along a cube that shares its holders (0: automatic)", 0, 8);
  command.add_option("--region-copies", scenario.region_copies)->capture_default_str();
  add("--holders", scenario.holders, "One in twenty is a straggler", 6, 60'000);
  add("--gateways", scenario.gateways, "", 1, 1000);
  add("--gateway-cores", scenario.gateway_cores, "For ranking and composing", 1, 1000);
  command.add_option("--slowdown", options->slowdown, "As for dlvr up (default: 12:120)")->delimiter(':');
  add("--core-effort", scenario.core_effort_per_s, "What one core draws in a second", 1e6, 1e11);
  add("--message-us", scenario.message_us, "What a message costs a holder's core", 0, 1e4);
  add("--disk-mb-per-s", scenario.disk_mb_per_s, "", 1, 1e6);
  add("--seek-ms", scenario.seek_ms, "About 8 for a spinning disk", 0, 1000);
  add("--cache-mb", scenario.cache_mb, "", 0, 1e6);
  add("--link-mbit", scenario.link_mbit, "", 1, 1e6);
  add("--gateway-mbit", scenario.gateway_mbit, "", 1, 1e6);
  add("--flattery", scenario.flattery, "By which a probe overrates a gateway's link", 1, 10);
  add("--rtt-ms", scenario.round_trip_ms, "", 0, 1000);
  add("--users", scenario.traffic.users, "", 1, 100'000);
  add("--rate", scenario.traffic.rate, "Settled requests a second", 0.1, 10'000);
  add("--seconds", scenario.traffic.seconds, "", 10, 3600);
  add("--limit-ms", scenario.traffic.limit_ms, "", kMinLimitMs, kMaxLimitMs);
  add("--flood", scenario.flooding_streams, "Streams of one more user, who asks without pause", 0, 1000);
  command.add_flag("--calm", options->calm, "No stragglers and no churn");
  command.add_flag("--trace", scenario.trace, "Print how each picture was planned and drawn");
  command.add_option("--policy", options->policy, "As the config key policy.schedule");
  command.footer(kExamples);
  command.callback([options] {
    const uint64_t seed = options->scenario.traffic.seed;
    if (!(options->random_count ? run_random(seed, options->random_count) : run_scenario(*options)))
      throw CLI::RuntimeError(1);
  });
});

}  // namespace
}  // namespace dlvr
