// How many true-size frames one gateway carries, against holders that cost nothing. The gateway's own code ranks,
// plans, talks TLS to every holder, and composes. Its users are function calls, and it has no catalog.
#include <CLI/CLI.hpp>
#include <fmt/core.h>
#include <malloc.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <numeric>

#include "common/base/machine.h"
#include "common/node/loop_meter.h"
#include "common/node/process.h"
#include "common/protocol/frame_json.h"
#include "free_holders.h"
#include "gateway/frames/frame_service.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettling = 3s, kIdling = 2s;
constexpr size_t kAddressBytes = 32;

double cpu_s(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return used.tv_sec + 1e-9 * used.tv_nsec;
}

struct Usage {
  Time at = Clock::now();
  double loop_s = cpu_s(CLOCK_THREAD_CPUTIME_ID), all_s = cpu_s(CLOCK_PROCESS_CPUTIME_ID);
};

// Keeps `count` of this process's cores, or all but those.
void pin(int count, bool the_rest) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && (count-- > 0) == the_rest) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

struct Outcome {
  Time sent;
  double first_ms = 0, final_ms = 0;
  std::string png;  // The final one.
};

struct User : FrameSink {
  explicit User(std::vector<Outcome>& outcomes) : outcomes(outcomes) {}

  void frame(std::optional<int64_t> seq, bool final, std::string png) override {
    Outcome& outcome = outcomes[seq.value()];
    const double ms = 1000 * to_seconds(Clock::now() - outcome.sent);
    if (outcome.first_ms == 0) outcome.first_ms = ms;
    if (!final) return;
    outcome.final_ms = ms;
    outcome.png = std::move(png);
  }
  void refused(std::optional<int64_t> /*seq*/, int /*retry_limit_ms*/) override {}
  void superseded(int64_t /*seq*/) override {}
  Duration time_to_send(size_t /*bytes*/) const override { return {}; }
  Duration time_to_drain() const override { return {}; }

  std::vector<Outcome>& outcomes;
  std::unique_ptr<FrameStream> stream;
};

double metric(Node& node, const std::string& name) {
  const std::string text = node.metrics().text();
  return std::stod(text.substr(text.find('\n' + name + ' ') + name.size() + 2));
}

void print_outcomes(std::span<const PlannedRequest> plan, std::span<const Outcome> outcomes) {
  std::vector<double> firsts, finals;
  std::array<double, kLevels + 1> blocks{};
  int settled = 0, late = 0, holed = 0;
  for (size_t n = 0; n < plan.size(); ++n) {
    settled += plan[n].settled;
    if (!plan[n].settled || outcomes[n].png.empty()) continue;
    firsts.push_back(outcomes[n].first_ms);
    finals.push_back(outcomes[n].final_ms);
    late += finals.back() > plan[n].request.limit_ms + kGraceMs;
    const Manifest manifest = manifest_of(outcomes[n].png);
    for (const Level level : manifest.levels) ++blocks[level == kMissing ? kLevels : level];
    holed += std::ranges::count(manifest.levels, kMissing) > 0 && !manifest.events.empty();
  }
  fmt::print("{} settled: {} served, {} late, {} with holes\n", settled, finals.size(), late, holed);
  if (finals.empty()) return;
  std::ranges::sort(firsts);
  std::ranges::sort(finals);
  const size_t half = finals.size() / 2, most = finals.size() * 95 / 100;
  const double percent = std::reduce(blocks.begin(), blocks.end()) / 100;
  fmt::print("first picture {:.0f} and {:.0f} ms, final {:.0f} and {:.0f} ms (p50 and p95)\n", firsts[half],
             firsts[most], finals[half], finals[most]);
  fmt::print("blocks at levels 0 to 3: {:.1f}, {:.1f}, {:.1f} and {:.1f}%\n", blocks[0] / percent, blocks[1] / percent,
             blocks[2] / percent, blocks[3] / percent);
}

Async<> play(Node& node, FrameService& frames, SimWorld& world, const std::vector<std::string>& addresses) {
  const Usage started;
  for (size_t id = 0; id < addresses.size(); ++id)
    node.fleet().set_member(id, world.machines[id].name, "g" + std::to_string(world.machines[id].group), addresses[id]);
  while (!node.fleet().has_met_all()) co_await sleep_for(10ms);
  const Usage met;
  fmt::print("met {:.0f} holders in {:.2f} s, with {:.2f} s of processor\n", metric(node, "dlvr_holders_ready"),
             to_seconds(met.at - started.at), met.all_s - started.all_s);
  co_await sleep_for(kSettling + kIdling);
  const Usage settled;
  co_await sleep_for(kIdling);
  const Usage before;
  fmt::print("idle: {:.2f} cores, {:.0f}% of the loop\n", (before.all_s - settled.all_s) / to_seconds(kIdling),
             100 * (before.loop_s - settled.loop_s) / to_seconds(kIdling));

  const TrafficOptions& traffic = world.scenario.traffic;
  const DatasetState dataset{{"nova", world.geometry, 2}, 1, {0, 1}};
  const auto plan = plan_traffic(traffic, dataset, usual_transfers(world.geometry, Scale::log, 0.02, 100));
  std::vector<Outcome> outcomes(plan.size());
  std::deque<User> users;
  for (int n = 0; n < traffic.users; ++n) users.emplace_back(outcomes);
  for (User& user : users) user.stream = frames.open("", user);
  for (size_t seq = 0; seq < plan.size(); ++seq) {
    const PlannedRequest& planned = plan[seq];
    const Time due = outcomes[seq].sent = before.at + from_seconds(planned.at_ms / 1000);
    if (due > Clock::now()) co_await sleep_for(due - Clock::now());
    users[planned.user].stream->request(planned.request, world.timestep(planned.request.timestep), seq, due);
  }
  while (metric(node, "dlvr_frames_under_way") > 0) co_await sleep_for(100ms);

  const Usage after;
  const double count = traffic.rate * traffic.seconds, seconds = to_seconds(after.at - before.at);
  const double results = metric(node, "dlvr_results_total");
  fmt::print("{:.0f} steps of the loop took over 10 ms, and the longest of late {:.0f} ms\n",
             metric(node, "dlvr_loop_step_seconds_count") - metric(node, "dlvr_loop_step_seconds_bucket{le=\"0.01\"}"),
             1000 * metric(node, "dlvr_loop_longest_step_seconds"));
  print_outcomes(plan, outcomes);
  fmt::print("a settled frame, with its drags: {:.0f} results, {:.1f} MB, {:.1f} ms of the loop, {:.0f} ms in all\n",
             results / count, metric(node, "dlvr_result_bytes_total") / 1e6 / count,
             1000 * (after.loop_s - before.loop_s) / count, 1000 * (after.all_s - before.all_s) / count);
  fmt::print("busy: {:.2f} cores, {:.0f}% of the loop, {:.1f} us of it a result; {:.0f} MB of memory\n",
             (after.all_s - before.all_s) / seconds, 100 * (after.loop_s - before.loop_s) / seconds,
             1e6 * (after.loop_s - before.loop_s) / results, metric(node, "process_resident_memory_bytes") / 1e6);
  node.loop().stop();
}

// In a process of their own, on the cores that the gateway does not have.
std::vector<std::string> fork_holders(const SimWorld& world, const Authority& authority, const NodeConfig& config,
                                      int cores) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) throw std::system_error(errno, std::generic_category());
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    become_node(config);
    pin(cores, true);
    for (const std::string& address : start_free_holders(world, authority, std::min(usable_cores(), 8U)))
      dprintf(ends[1], "%s\n", address.c_str());
    while (true) pause();
  }
  close(ends[1]);
  const std::unique_ptr<FILE, int (*)(FILE*)> lines(fdopen(ends[0], "r"), fclose);
  std::vector<std::string> addresses;
  for (std::array<char, kAddressBytes> line{}; addresses.size() < world.machines.size();) {
    if (fscanf(lines.get(), "%31s", line.data()) != 1) throw std::runtime_error("the holders did not start");
    addresses.emplace_back(line.data());
  }
  return addresses;
}

int run(int argc, char** argv) {
  Scenario scenario{.block = 256, .holders = 3000, .traffic = {.rate = 40, .seconds = 15}};
  NodeConfig config{"gw", Role::gateway, "g0"};
  config.log_level = "warn";
  int cores = 8;
  CLI::App app("One gateway against holders that cost nothing");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", config.data_dir, "For the gateway's keys")->required();
  app.add_option("--holders", scenario.holders);
  app.add_option("--cores", cores, "The gateway's. The holders take the others");
  app.add_option("--rate", scenario.traffic.rate, "Settled frames a second");
  app.add_option("--seconds", scenario.traffic.seconds);
  app.add_option("--seed", scenario.traffic.seed);
  app.add_option("--speed", scenario.core_effort_per_s, "Effort a second, of which each holder has 1/12 to 1/120");
  app.add_option("--rtt-ms", config.injected.rtt_ms = 40);
  app.add_option("--schedule", config.policy.schedule);
  app.add_option("--log-level", config.log_level);
  CLI11_PARSE(app, argc, argv);
  scenario.traffic.users = 2 + 2 * scenario.traffic.rate * seconds_per_request(scenario.traffic);

  SimWorld world(scenario);
  for (const uint32_t timestep : {0, 1}) world.timestep(timestep);
  const Authority authority = Authority::create("bench");
  std::filesystem::create_directories(config.keys_dir = config.data_dir);
  CredentialFiles::of_cluster(config.keys_dir).save(authority.issue({config.name, config.role, config.group}));
  const std::vector<std::string> addresses = fork_holders(world, authority, config, cores);
  pin(cores, false);
  mallopt(M_MXFAST, 0);  // As `dlvr gateway` does.
  Node node(config);
  FrameService frames(node);
  spawn(node.loop(), play(node, frames, world, addresses));
  LoopMeter(node.loop(), node.metrics()).run();
  std::fflush(stdout);
  std::_Exit(0);
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) { return dlvr::run(argc, argv); }
