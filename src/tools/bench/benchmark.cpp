#include "tools/bench/benchmark.h"

#include <fmt/core.h>

#include <atomic>
#include <future>
#include <random>

#include "common/base/fault.h"
#include "common/protocol/frame_json.h"
#include "tools/bench/fault_injector.h"
#include "tools/bench/figures.h"
#include "tools/bench/replay.h"
#include "tools/client/client.h"
#include "tools/client/files.h"
#include "tools/verify/cluster_source.h"

namespace dlvr {
namespace {

// For the users to connect in.
constexpr Duration kHeadStart = std::chrono::seconds(1);

constexpr int kFeatureLimitMs = 5000;

std::vector<Transfer> transfers_for(const Access& access, const DatasetState& dataset, double shell_width) {
  if (dataset.ready.empty())
    throw Fault(FaultKind::conflict, "not_ready", "the dataset has no timestep that is wholly saved");
  // The automatic range suits a mesh's core, and would leave its overviews too dark to be wrong.
  if (const Dataset& mesh = dataset.description; mesh.refined) {
    auto transfers = transfers_for_whole(mesh.geometry, *read_back(access, mesh, dataset.ready.front(), 0));
    if (!transfers.empty()) return transfers;
  }
  const Json histogram = Client(access).call_json(
      "GET", fmt::format("/v1/datasets/{}/timesteps/{}/histogram", dataset.description.name, dataset.ready.front()));
  const Json& range = histogram.at("range");
  return usual_transfers(dataset.description.geometry, histogram.at("scale") == "log" ? Scale::log : Scale::linear,
                         range.at(0), range.at(1), shell_width);
}

// The blocks that matter most to an overview. Scores do not depend on the load, so neither do these.
std::vector<Vec3> find_features(const Access& access, const DatasetState& dataset,
                                std::span<const Transfer> transfers) {
  const Geometry& geometry = dataset.description.geometry;
  const FrameRequest request{dataset.description.name, dataset.ready.front(), kFeatureLimitMs,
                             overview_of(geometry, transfers.front())};
  const std::string png = Client(access).render(to_json(request));
  return features_among(tree_of(access, dataset.description, request.timestep), manifest_of(png).ids);
}

// Every stream asks again as soon as its last request has settled, and drags often.
TrafficOptions flood_of(const Benchmark& benchmark) {
  TrafficOptions flood = benchmark.traffic;
  flood.users = benchmark.flood_streams;
  flood.drag_share = 0.25;
  flood.close_share = 0;
  flood.rate = 0.95 * flood.users / seconds_per_request(flood);
  flood.seed = ~flood.seed;
  return flood;
}

// The flooding user's token exists only while this runs.
std::vector<StreamLog> replay_flood(const Access& access, std::span<const PlannedRequest> plan, Time start,
                                    Spool& spool) {
  if (plan.empty()) return {};
  const std::string name = fmt::format("bench-flood-{:x}", std::random_device()());
  Access own = access;
  own.token = Client(access).call_json("POST", "/v1/tokens", {{"name", name}, {"rights", "read"}}).at("token");
  std::vector<StreamLog> logs = replay(own, plan, start, spool);
  Client(access).call_json("DELETE", "/v1/tokens/" + name);
  return logs;
}

std::map<std::string, uint64_t> copies_by_holder(const Access& access) {
  const Json status = Client(access).call_json("GET", "/v1/status");
  std::map<std::string, uint64_t> copies;
  for (const Json& holder : status.at("holders")) copies[holder.at("name")] = holder.at("copies");
  return copies;
}

}  // namespace

Json run_benchmark(const Benchmark& benchmark, const Access& access, const DatasetState& dataset, Violations& found) {
  const std::vector<Transfer> transfers = transfers_for(access, dataset, benchmark.traffic.shell_width);
  TrafficOptions traffic = benchmark.traffic;
  if (traffic.close_share > 0) traffic.features = find_features(access, dataset, transfers);
  for (const uint32_t timestep : dataset.ready) {
    if (!dataset.description.refined || traffic.zoom_share == 0) break;
    traffic.zooms[timestep] =
        zooms_into(dataset.description.geometry, *read_back(access, dataset.description, timestep, 0));
  }
  std::vector<PlannedRequest> plan = plan_traffic(traffic, dataset, transfers);
  std::erase_if(plan, [&](const PlannedRequest& planned) {
    return planned.user % benchmark.share.count != benchmark.share.index;
  });
  const std::vector<PlannedRequest> flood = plan_traffic(flood_of(benchmark), dataset, transfers);
  std::optional<FaultInjector> injector;
  if (benchmark.troubles.stragglers > 0 || benchmark.troubles.churn) {
    injector.emplace(benchmark.cluster_dir, benchmark.troubles, benchmark.traffic.seconds, benchmark.traffic.seed);
  }

  const std::map<std::string, uint64_t> copies_before = copies_by_holder(access);
  Spool spool;
  std::optional<ProcessorWatch> processors;
  if (!benchmark.cluster_dir.empty()) processors.emplace(benchmark.cluster_dir);
  const Time start = Clock::now() + kHeadStart;
  auto troubling = std::async(std::launch::async, [&] {
    if (injector) injector->run(start);
  });
  auto flooding = std::async(std::launch::async, [&] { return replay_flood(access, flood, start, spool); });
  const std::vector<StreamLog> logs = replay(access, plan, start, spool), flood_logs = flooding.get();
  const std::optional<ProcessorTimes> used = processors ? std::optional(processors->stop()) : std::nullopt;
  troubling.get();

  JudgeOptions judging = benchmark.judging;
  judging.holders = known_holders(access, dataset.description.name);
  // A block's holders are looked up as it is judged. Once repair has moved any copy, they prove nothing.
  std::atomic<bool> have_moved = false;
  std::atomic<uint64_t> location_checks_skipped = 0;
  judging.holders.live_holders_of = [&, look_up = judging.holders.live_holders_of](uint32_t timestep, BlockId block) {
    std::set<std::string> holders = look_up(timestep, block);
    if (!have_moved && !holders.empty() && copies_by_holder(access) != copies_before) have_moved = true;
    if (have_moved) holders.clear();
    if (holders.empty()) ++location_checks_skipped;
    return holders;
  };
  // A gateway that is cut off finds that all holders have failed.
  if (!benchmark.cluster_dir.empty() && !benchmark.holders_may_fail && judging.stopped_gateways.empty()) {
    judging.holders.may_have_failed = [&](const std::string& holder, double from_ms, double to_ms) {
      return injector && injector->had_down(holder, from_ms, to_ms);
    };
  }
  const std::vector<Verdict> verdicts = judge(plan, logs, spool, judging, found);
  if (!benchmark.log_file.empty()) write_output(benchmark.log_file, request_log(plan, verdicts));
  Json figures = figures_of(plan, verdicts);
  if (used) figures["processor_ms_per_frame"] = per_frame_ms(*used, figures.at("settled"));
  judging.streams_may_be_refused = true;  // Its streams past the limit are turned away.
  if (!flood.empty()) figures["flood"] = figures_of(flood, judge(flood, flood_logs, spool, judging, found));
  figures["location_checks_skipped"] = location_checks_skipped.load();
  return figures;
}

}  // namespace dlvr
