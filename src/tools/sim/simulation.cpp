#include "tools/sim/simulation.h"

#include <cmath>
#include <numeric>

#include "tools/bench/figures.h"
#include "tools/sim/sim_client.h"

namespace dlvr {
namespace {

constexpr double kMostDecibels = 48, kLongestStallSeconds = 4;

// The range that a gateway suggests for the supernova. With it, a seed gives the same requests as in `dlvr bench`.
constexpr double kLowValue = 0.000528, kHighValue = 22;

double percentile(std::vector<double> values, double percent) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[std::max(std::ceil(percent * values.size() / 100), 1.0) - 1];
}

double decibels(const SimClient::Exchange& exchange) {
  const SimFrame& frame = exchange.frame;
  if (!exchange.final_ms || (frame.missing && 10 * std::log10(frame.error / frame.floor_error) > 0.5)) return 0;
  return std::min(kMostDecibels, 10 * std::log10(255 * 255 / exchange.frame.error));
}

class Simulation {
 public:
  explicit Simulation(const Scenario& scenario) : world_(scenario) {
    for (int index = 0; index < scenario.gateways; ++index) gateways_.emplace_back(world_, index, holders_);
    for (int id = 0; id < scenario.holders; ++id) holders_.emplace_back(world_, id, gateways_).start();
    add_traffic();
    add_troubles();
  }

  SimReport run() {
    const TrafficOptions& traffic = world_.scenario.traffic;
    world_.timeline.run_until(at_ms(std::max(plan_.back().at_ms, 1000 * traffic.seconds) + traffic.limit_ms + 1000));
    for (const auto* clients : {&users_, &flood_}) {
      for (const SimClient& client : *clients) check_stream(client.record(), 0, world_.violations);
    }
    Json figures = user_figures();
    figures.update(fleet_figures());
    return {world_.violations, figures};
  }

 private:
  static Time at_ms(double ms) { return Timeline::kStart + from_seconds(ms / 1000); }

  void add_traffic() {
    const Scenario& scenario = world_.scenario;
    DatasetState dataset{{"nova", world_.geometry, scenario.timesteps}, 1, std::vector<uint32_t>(scenario.timesteps)};
    std::iota(dataset.ready.begin(), dataset.ready.end(), 0);
    plan_ =
        plan_traffic(scenario.traffic, dataset, usual_transfers(world_.geometry, Scale::log, kLowValue, kHighValue));
    for (int user = 0; user < scenario.traffic.users; ++user)
      users_.emplace_back(world_, gateways_[user % gateways_.size()], "");
    for (PlannedRequest& planned : plan_) {
      planned.request.every_ray = scenario.every_ray;
      world_.timestep(planned.request.timestep);
      world_.timeline.at(at_ms(planned.at_ms), [&] { users_[planned.user].ask(planned.request, planned.settled); });
    }
    for (int stream = 0; stream < scenario.flooding_streams; ++stream) {
      SimClient& client = flood_.emplace_back(world_, gateways_[0], "flood");
      client.on_ending = [&] {
        if (world_.timeline.now_ms() > 1000 * scenario.traffic.seconds - 50) return;
        world_.timeline.after(0.05, [&] { client.ask(plan_[world_.dice.below(plan_.size())].request, true); });
      };
      world_.timeline.at(at_ms(0), client.on_ending);
    }
  }

  void add_troubles() {
    const Scenario& scenario = world_.scenario;
    const double seconds = scenario.traffic.seconds;
    for (const Trouble& trouble : plan_troubles(scenario.troubles, holders_.size(), seconds, scenario.traffic.seed)) {
      world_.timeline.at(at_ms(trouble.at_ms), [&holder = holders_[trouble.holder], kind = trouble.kind] {
        if (kind == Trouble::Kind::kill) return holder.kill();
        if (kind == Trouble::Kind::restart) return holder.start();
        holder.slow(kind == Trouble::Kind::slow ? kStragglerFactor : 1);
      });
    }
    const auto at_random = [&](double per_s, void (*act)(SimHolder&, Dice&)) {
      for (int n = 0; n < per_s * seconds; ++n) {
        world_.timeline.at(at_ms(world_.dice.between(0, 1000 * seconds)),
                           [this, act] { act(holders_[world_.dice.below(holders_.size())], world_.dice); });
      }
    };
    at_random(scenario.stalls_per_s,
              [](SimHolder& holder, Dice& dice) { holder.stall(dice.between(0, kLongestStallSeconds)); });
    at_random(scenario.losses_per_s, [](SimHolder& holder, Dice&) { holder.lose_copies(); });
  }

  // With the times alone.
  std::vector<Verdict> verdicts() const {
    std::vector<Verdict> verdicts;
    std::vector<size_t> asked(users_.size());
    for (const PlannedRequest& planned : plan_) {
      const SimClient::Exchange& exchange = users_[planned.user].exchanges()[asked[planned.user]++];
      verdicts.push_back({Outcome::final_frame, exchange.sent_ms, exchange.pictures_ms});
    }
    return verdicts;
  }

  Json user_figures() const {
    std::vector<double> qualities, latencies, firsts;
    std::array<double, kLevels> levels{};
    double blocks = 1e-9, excused = 0, holed = 0;
    for (const SimClient& user : users_) {
      for (const SimClient::Exchange& exchange : user.exchanges()) {
        if (!exchange.settled) continue;
        qualities.push_back(decibels(exchange));
        if (!exchange.final_ms) continue;
        latencies.push_back(*exchange.final_ms);
        firsts.push_back(exchange.pictures_ms.front() - exchange.sent_ms);
        for (Level level = 0; level < kLevels; ++level) levels[level] += exchange.frame.blocks[level];
        blocks += std::reduce(exchange.frame.blocks.begin(), exchange.frame.blocks.end(), exchange.frame.missing);
        excused += exchange.frame.excused;
        holed += exchange.frame.missing > 0;
      }
    }
    for (double& share : levels) share /= blocks;
    std::ranges::sort(qualities);
    const size_t worst = (qualities.size() + 19) / 20;
    return {{"settled", qualities.size()},
            {"served", latencies.size()},
            {"with_missing_blocks", holed},
            {"headline_db", std::reduce(qualities.begin(), qualities.begin() + worst) / worst},
            {"poor_share", poor_share(qualities)},
            {"median_db", percentile(qualities, 50)},
            {"latency_p50_ms", percentile(latencies, 50)},
            {"latency_p99_ms", percentile(latencies, 99)},
            {"first_picture_p50_ms", percentile(firsts, 50)},
            {"first_picture_p95_ms", percentile(firsts, 95)},
            {"drag_gap_p95_ms", percentile(drag_gaps(plan_, verdicts()), 95)},
            {"level_shares", levels},
            {"excused_share", excused / blocks}};
  }

  Json fleet_figures() {
    double ordered = 1e-9, hedged = 0, bytes = 0, drawn = 1e-9, cancelled = 0, busy = 0, capacity = 0;
    double loops_s = 0, workers_s = 0, read = 0, messages = 0;
    for (SimGateway& gateway : gateways_) {
      ordered += gateway.scheduler().totals().ordered;
      hedged += gateway.scheduler().totals().hedged;
      bytes += gateway.bytes_in();
      loops_s += gateway.loop_s();
      workers_s += gateway.workers_s();
    }
    for (size_t id = 0; id < holders_.size(); ++id) {
      drawn += holders_[id].totals().answered + holders_[id].totals().cancelled;
      cancelled += holders_[id].totals().cancelled;
      busy += holders_[id].busy_s() / world_.machines[id].slowdown;
      messages += holders_[id].messages();
      read += holders_[id].bytes_read();
      capacity += world_.scenario.traffic.seconds / world_.machines[id].slowdown;
    }
    const double link_bytes = gateways_.size() * world_.scenario.gateway_mbit * 125e3 * world_.scenario.traffic.seconds;
    const double settled = std::ranges::count(plan_, true, &PlannedRequest::settled);
    return {{"processor_ms_per_frame", per_frame_ms({busy, loops_s + workers_s}, settled)},
            {"read_mb_per_frame", read / 1e6 / settled},
            {"messages_per_frame", messages / settled},
            {"loops_busy_share", loops_s / gateways_.size() / world_.scenario.traffic.seconds},
            {"hedged_share", hedged / ordered},
            {"cancelled_share", cancelled / drawn},
            {"holders_busy_share", busy / capacity},
            {"links_busy_share", bytes / link_bytes}};
  }

  SimWorld world_;
  std::deque<SimGateway> gateways_;
  std::deque<SimHolder> holders_;
  std::deque<SimClient> users_, flood_;
  std::vector<PlannedRequest> plan_;
};

}  // namespace

SimReport simulate(const Scenario& scenario) { return Simulation(scenario).run(); }

}  // namespace dlvr
