#include <fmt/core.h>

#include "common/base/fault.h"
#include "tools/bench/benchmark.h"
#include "tools/bench/figures.h"
#include "tools/cli/command.h"
#include "tools/cli/truth_options.h"
#include "tools/verify/cluster_source.h"

namespace dlvr {
namespace {

constexpr const char* kExamples = R"(Exits with 0 if every promise was kept, and with 1 if not.

Examples:
  dlvr bench --dir cluster --dataset nova --users 8 --rate 2 --seconds 20
  dlvr bench --dir cluster --dataset nova --synth nova --stragglers 30 --churn --json
  dlvr bench --url https://gateway:7443 --token-file token --dataset nova --synth nova --close-views 0.4 --sweeps 0.2)";

struct BenchOptions {
  AccessOptions access;
  TruthOptions truth;
  std::string dataset;
  Benchmark benchmark;
  std::vector<std::string> stopped_gateways;
  bool json = false;
};

// Rays through a larger volume cost more, so fewer are taken.
void choose_pixel_counts(const Geometry& geometry, JudgeOptions& judging) {
  const double thinning = std::max(1.0, std::ranges::max(geometry.shape) / 1024.0);
  if (judging.quality_pixels == 0) judging.quality_pixels = static_cast<size_t>(std::max(256.0, 2048 / thinning));
  if (judging.checked_pixels == 0)
    judging.checked_pixels = static_cast<size_t>(std::max(8.0, 512 / thinning / thinning));
}

// An option without a value comes as one empty string.
std::set<std::string> gateways_named(const std::vector<std::string>& urls, const Access& access) {
  if (urls == std::vector<std::string>{""}) return {access.gateways.begin(), access.gateways.end()};
  for (const std::string& url : urls) {
    if (std::ranges::count(access.gateways, url) == 0)
      throw Fault(FaultKind::bad_input, "no_such_gateway", url + " is not one of the gateways' URLs");
  }
  return {urls.begin(), urls.end()};
}

void bench(BenchOptions& options) {
  const Access access = options.access.access();
  const DatasetState dataset = describe_dataset(access, options.dataset);
  JudgeOptions& judging = options.benchmark.judging;
  choose_pixel_counts(dataset.description.geometry, judging);
  if (!options.stopped_gateways.empty()) judging.stopped_gateways = gateways_named(options.stopped_gateways, access);
  judging.threads = options.truth.threads();
  judging.open_voxels = [&](uint32_t timestep, double rays) {
    fmt::print(stderr, "Checking the frames of timestep {}\n", timestep);
    return options.truth.open(access, dataset.description, timestep, rays);
  };
  for (const uint32_t timestep : dataset.ready)
    options.truth.open(access, dataset.description, timestep, 0);  // Fails early.

  fmt::print(stderr, "Sending requests for {} s\n", options.benchmark.traffic.seconds);
  Violations found;
  const Json figures = run_benchmark(options.benchmark, access, dataset, found);
  give_verdict(figures, figures_text(figures), found, options.json);
}

void add_traffic_options(CLI::App& group, TrafficOptions& traffic) {
  group.option_defaults()->always_capture_default();
  group.add_option("--users", traffic.users, "Each has one stream")->check(CLI::Range(1, 10'000));
  group.add_option("--rate", traffic.rate, "Settled requests a second, over all users")->check(CLI::Range(1e-3, 1e4));
  group.add_option("--seconds", traffic.seconds, "For how long")->check(CLI::Range(0.1, 86'400.0));
  group.add_option("--drags", traffic.drag_share, "The share of settled requests that end a drag")
      ->check(CLI::Range(0.0, 1.0));
  group.add_option("--shell-width", traffic.shell_width, "Of each thin shell, as a share of the range of values")
      ->check(CLI::Range(1e-4, 0.1));
  group
      .add_option("--close-views", traffic.close_share,
                  "The share of views that look closely at a few favourite features")
      ->check(CLI::Range(0.0, 1.0));
  group
      .add_option("--deep-zooms", traffic.zoom_share,
                  "The share of a refined dataset's views that zoom in on its finer tiers")
      ->check(CLI::Range(0.0, 1.0));
  group.add_option("--sweeps", traffic.sweep_share, "The share of users who keep their view and step through time")
      ->check(CLI::Range(0.0, 1.0));
  group.add_option("--size", traffic.image_side, "The pictures' width and height")->check(CLI::Range(1, kMaxImageSide));
  group.add_option("--limit-ms", traffic.limit_ms, "Each request's limit")->check(CLI::Range(kMinLimitMs, kMaxLimitMs));
  group.add_option("--seed", traffic.seed, "Chooses the traffic and the trouble");
}

void add_judging_options(CLI::App& group, JudgeOptions& judging) {
  group
      .add_option("--pixels", judging.quality_pixels,
                  "For a settled request's quality (default: 2048, fewer above 1024^3)")
      ->check(CLI::PositiveNumber);
  group
      .add_option("--check-pixels", judging.checked_pixels,
                  "Held to each frame's manifest (default: 512, fewer above 1024^3)")
      ->check(CLI::PositiveNumber);
  group.add_option("--rtt-ms", judging.round_trip_ms, "The round trip to the gateways, which a refusal may add")
      ->check(CLI::NonNegativeNumber);
  group.add_option("--evidence", judging.evidence_dir, "Save frames that break a promise in this folder");
}

const Command kBench(Topic::checking, [](CLI::App& program) {
  const auto options = std::make_shared<BenchOptions>();
  Benchmark& benchmark = options->benchmark;
  CLI::App& command =
      *program.add_subcommand("bench", "Put a cluster under load, check every answer, and measure the pictures");
  options->access.add_to(command);
  command.add_option("--dataset", options->dataset, "Which one to look at")->required();
  command.add_flag("--json", options->json, "Print the result as JSON");
  command.add_option("--log", benchmark.log_file, "Write what became of each request to this file, as lines of JSON");
  command
      .add_option_function<std::string>(
          "--part", [&benchmark](const std::string& text) { benchmark.share = parse_share(text); },
          "Play only share I (from 0) of N of the users, so that N machines can share the checking")
      ->type_name("I/N");
  add_traffic_options(*command.add_option_group("Traffic"), benchmark.traffic);
  CLI::Option* dir = command.get_option("--dir");
  auto& trouble =
      *command.add_option_group("Trouble", "The first two need a local cluster that was started with --faults");
  trouble
      .add_option("--stragglers", benchmark.troubles.stragglers, "So many holders are ten times slower at any moment")
      ->needs(dir);
  trouble.add_flag("--churn", benchmark.troubles.churn, "Kill and restart holders, two at most at once")->needs(dir);
  trouble.add_option("--flood", benchmark.flood_streams, "One more user, on a new token, keeps so many streams busy")
      ->check(CLI::Range(0, 10'000));
  trouble
      .add_option_function<std::vector<std::string>>(
          "--gateways-may-fail", [options](const auto& urls) { options->stopped_gateways = urls; },
          "You will stop these gateways (or any), so requests that go down with them count as lost")
      ->expected(0, -1)
      ->type_name("[URL...]");
  trouble.add_flag("--holders-may-fail", benchmark.holders_may_fail,
                   "You will stop holders of a local cluster yourself, so any may be blamed");
  add_judging_options(*command.add_option_group("Checking"), benchmark.judging);
  options->truth.add_to(command);
  command.footer(kExamples);
  command.callback([options, dir] {
    if (*dir) options->benchmark.cluster_dir = dir->as<std::string>();
    bench(*options);
  });
});

}  // namespace
}  // namespace dlvr
