#include "gateway/schedule/pass_chooser.h"

#include <algorithm>

namespace dlvr {
namespace {

// The sketches of frames that can wait may be this long together ahead of other sketches, and ahead of others' detail.
constexpr double kLightSketchSeconds = 0.05, kHeavySketchSeconds = 0.25;
// A second tab or thread is no flood. So this many of a user's further sketches are urgent too.
constexpr int kMostFurtherSketches = 2;
// A fleet with less waiting than this has nothing else to do.
constexpr double kIdleBacklogSeconds = 0.015;
// Prices swing by so much from one moment to the next. A frame that asks again and again would buy a whole new pass in
// the first dip, late, and mostly lose it.
constexpr double kPriceOfDrawingAgain = 10;
// In error, or 0.2 dB. Two plans for one view differ by as much by chance.
constexpr double kClearGain = 1.05;

}  // namespace

PassChooser::PassChooser(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet,
                         const FrameTimes& times, const SchedulePolicy& policy, const FrameTerms& terms, uint64_t seed,
                         std::stop_token stop)
    : ranked_view_(ranked_view),
      fleet_(fleet),
      times_(times),
      policy_(policy),
      terms_(terms),
      seed_(seed),
      stop_(std::move(stop)),
      planner_(ranked_view, timestep, fleet, terms.bias, terms.bits) {}

RayGrid PassChooser::sparsest() const {
  const RayGrid most = terms_.every_ray ? 0 : ranked_view_.sparsest_grid();
  return policy_.one_grid || policy_.one_level ? std::min(policy_.one_grid.value_or(0), most) : most;
}

PassPlan PassChooser::sketch(Time now) const {
  const bool is_flood = terms_.others > (terms_.is_patient ? 0 : kMostFurtherSketches);
  const PassTerms terms = terms_for(is_flood ? background(now) : Priority::urgent, now);
  Cuts cuts = Cuts::all_at(policy_.one_level.value_or(kCoarsest));
  cuts.grid = policy_.one_grid ? sparsest() : std::min(ranked_view_.sketch_grid(), sparsest());
  cuts.bits = terms_.bits.for_sketch(planner_.error_of(cuts));
  PassPlan plan = planner_.plan(cuts, terms);
  if (cuts.grid < sparsest() && now + 2 * time_needed(plan, now) + FrameTimes::kHiccup > times_.finish) {
    cuts.grid = sparsest();
    plan = planner_.plan(cuts, terms);
  }
  const auto seconds_with = [&](Priority priority) {
    return std::ranges::max(plan.demand) + std::ranges::max(fleet_.backlog(priority, now));
  };
  if (!terms_.is_patient || is_flood || times_.is_hurried() || seconds_with(Priority::urgent) < kLightSketchSeconds)
    return plan;
  if (seconds_with(Priority::pressing) >= kHeavySketchSeconds) {
    PassPlan patient = planner_.plan(cuts, terms_for(background(now), now));
    if (now + time_needed(patient, now) <= times_.finish) return patient;
  }
  return planner_.plan(cuts, terms_for(Priority::pressing, now));
}

// A frame may be refused once level 3 with every ray does not fit, or twice that if it asks for every ray. So its
// own work has a margin of up to two, as far as that allows.
double PassChooser::margin_for(RayGrid grid) const {
  const auto& efforts = ranked_view_.marks().back().effort;
  const double dearer = (efforts[0][kCoarsest] + 1) / (efforts[grid][kCoarsest] + 1);
  return terms_.every_ray ? 2 : std::clamp(dearer, 1.0, 2.0);
}

Duration PassChooser::time_needed(const PassPlan& sketch, Time now) const {
  if (sketch.assignments.empty()) return {};
  Duration trip{};
  double own_s = 0;
  for (const Assignment& assignment : sketch.assignments) {
    for (const Share& share : assignment.sharing.shares) {
      trip = std::max(trip, fleet_.holders()[share.by.holder].round_trip);
      // What a starved holder reports has a margin already.
      if (fleet_.holders()[share.by.holder].is_starved) continue;
      own_s = std::max({own_s, std::ranges::max(sketch.demand), share.seconds + share.disk_seconds});
    }
  }
  // Other gateways admit frames at the same time, which this one cannot see yet. The fuller the queues, the more.
  const Seconds backlog = fleet_.backlog(sketch.priority, now);
  // A sketch passes the finer work, so that work's delays alone never get a frame refused.
  const double most_hidden_s = std::max(fleet_.hidden_sketch_wait_s(), to_seconds(times_.finish - times_.arrived) / 3);
  const double holders_s = to_seconds(sketch.finish - now - trip) +
                           std::max(fleet_.queued_s(sketch.priority, now), backlog[kDisks]) +
                           std::max(fleet_.link.queue_s(now), std::min(fleet_.hidden_wait_s(), most_hidden_s));
  const double all_s = std::max({holders_s, backlog[kGatewayLink] + sketch.demand[kGatewayLink],
                                 fleet_.tuning.overshoot * (backlog[kGatewayLoop] + sketch.demand[kGatewayLoop])});
  return trip + from_seconds(all_s + (margin_for(sketch.cuts.grid) - 1) * own_s + fleet_.link.filler_s(now));
}

bool PassChooser::is_worth_drawing(const Cuts& cuts, const Shown& shown) const {
  if (!shown.is_adopted && (cuts.ends != shown.cuts.ends || cuts.grid != shown.cuts.grid)) return true;
  const bool has_full_detail =
      cuts.grid == 0 && cuts.bits == kEveryBit && cuts.level(ranked_view_.ranking().size() - 1) == 0;
  if (!shown.is_adopted && cuts.bits <= shown.cuts.bits) return false;
  return has_full_detail || kClearGain * (planner_.error_of(cuts) + 1) < error_of(shown) + 1;
}

PassPlan PassChooser::sparsest_sketch(int bits, Priority priority, Time now) const {
  return planner_.plan({.grid = sparsest(), .bits = bits}, terms_for(priority, now));
}

PassChoice PassChooser::finer(const Refinement& from, Time now) const {
  const Shown& shown = from.shown;
  PassChoice choice;
  if (from.given_up) choice.too_much = planner_.plan(*from.given_up, terms_for(Priority::normal, now)).demand;
  const std::optional<Seconds>& too_much = from.given_up ? choice.too_much : from.too_much;
  const double error_now = error_of(shown) - shown.error_of_holes;
  // After another frame's picture, it plans what it would have drawn alone.
  const double error = shown.is_adopted ? std::max(error_now, planner_.error_of({})) : error_now;
  const auto plan_at = [&](Priority priority, bool is_free) -> std::optional<PassPlan> {
    const double time_s = to_seconds(times_.safe(now) - now);
    Tariff tariff = fleet_.tariff(priority, time_s, to_seconds(times_.finish - times_.arrived), terms_.others > 0, now);
    if (is_free) tariff.price = {};
    if (fleet_.prices.is_contended() && !shown.cuts.is_coarsest()) {
      for (double& price : tariff.price) price *= kPriceOfDrawingAgain;
    }
    if (too_much) {
      const Resource scarce = (*too_much)[kDisks] > (*too_much)[kHolders] ? kDisks : kHolders;
      tariff.room[scarce] = std::min(tariff.room[scarce], (*too_much)[scarce] / 2);
    }
    std::optional<PassPlan> plan =
        planner_.plan_better(error, tariff, from.densest, sparsest(), terms_for(priority, now));
    return plan && is_worth_drawing(plan->cuts, shown) ? std::move(plan) : std::nullopt;
  };
  // A frame that is alone takes all the detail that fits, behind any that may come. An interactive one first buys what
  // is worth its price, to fall back on.
  const bool is_uncontended = !fleet_.prices.is_contended();
  const bool is_alone = is_uncontended && fleet_.backlog(Priority::normal, now)[kHolders] < kIdleBacklogSeconds;
  const bool is_free =
      terms_.full_detail || (is_uncontended && terms_.is_patient) || (is_alone && !shown.cuts.is_coarsest());
  const bool yields = terms_.is_patient || terms_.others > 0 || is_free;
  choice.plan = plan_at(yields ? background(now) : Priority::normal, is_free);
  if (!choice.plan && is_alone && !is_free) choice.plan = plan_at(background(now), true);

  // A frame that looks poor waits for the load to pass, or for its voxels to be read. A lone frame's own work may still
  // count in the holders' backlog.
  choice.asks_again = choice.plan || shown.cuts.is_coarsest() || error_now > fleet_.tuning.poor || terms_.full_detail ||
                      (is_uncontended && !is_alone);
  return choice;
}

}  // namespace dlvr
