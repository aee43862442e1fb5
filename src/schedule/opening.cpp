#include "schedule/opening.h"

#include <algorithm>

#include "schedule/crowd.h"

namespace dlvr {
namespace {

// Other gateways admit floors at the same time, which this one cannot see yet. The fuller the queues, the more they do.
constexpr double kIdleMargin = 1.15, kBusyMargin = 5, kBusyShareOfTime = 0.25;

// A floor that takes less than this share of the finer pass, and this long on the link, is cheap insurance at any
// price.
constexpr double kCheapFloor = 0.22, kCheapLinkSeconds = 0.05;
constexpr Duration kShortestRescue = std::chrono::milliseconds(300);
constexpr double kTightFloor = 0.7;  // Of the time that is left.

// The link has no background, so frames beyond their user's share buy detail as if it were this narrow.
constexpr double kSpareLinkPart = 0.05;

// With urgent work for this long, a frame that can wait would get interactive ones refused. Its floor goes to the
// background if it is expected there within this share of its time, or if no interactive frame could be as heavy.
constexpr double kHeavyFloorSeconds = 0.25, kPatientShareOfTime = 0.7, kHeaviestUrgentSeconds = 5;

}  // namespace

Opener::Opener(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet,
               const SchedulePolicy& policy, const FrameTimes& times, const Wishes& wishes, uint64_t seed, Time now)
    : lineup_(lineup),
      timestep_(timestep),
      fleet_(fleet),
      policy_(policy),
      times_(times),
      wishes_(wishes),
      seed_(seed),
      now_(now) {}

PassPlan Opener::plan_floor(const PassPlan& finer) const {
  const auto plan = [&](Priority priority) {
    const PassTerms terms{priority, now_, times_.finish, seed_};
    return dlvr::plan_floor(lineup_, timestep_, fleet_, policy_.one_level.value_or(kCoarsest), terms, finer);
  };
  if (wishes_.beyond_share) return plan(Priority::background);
  PassPlan urgent = plan(Priority::urgent);
  const double own_s = std::max(urgent.effort / fleet_.capacity(), urgent.bytes / fleet_.link.bytes_per_s());
  if (!wishes_.in_background || own_s < kHeavyFloorSeconds) return urgent;
  PassPlan patient = plan(Priority::background);
  const bool fits = time_needed(patient) < kPatientShareOfTime * (times_.finish - now_);
  return fits || own_s > kHeaviestUrgentSeconds ? patient : urgent;
}

RefinementTerms Opener::refinement_terms() const {
  const bool in_background = wishes_.in_background || wishes_.beyond_share;
  return {.pass = {in_background ? Priority::background : Priority::normal, now_, times_.rescue, seed_},
          .steepness = wishes_.full_detail ? 0 : policy_.price_steepness,
          .favour = policy_.favour,
          .link_part = wishes_.beyond_share ? kSpareLinkPart : 1};
}

PassPlan Opener::plan_refinement() const {
  const RefinementTerms terms = refinement_terms();
  const bool is_swamped = terms.pass.priority == Priority::normal && kNoRefinement.is_in(fleet_);
  return policy_.one_level || is_swamped ? PassPlan() : dlvr::plan_refinement(lineup_, timestep_, fleet_, terms);
}

Duration Opener::time_needed(const PassPlan& floor) const {
  const double left_s = std::max(to_seconds(times_.finish - now_), 1e-3);
  const bool is_urgent = floor.priority == Priority::urgent;
  const double wait_s = is_urgent ? fleet_.urgent_backlog_s() : fleet_.backlog_s(floor.priority, left_s, now_);
  const double bytes_ahead =
      (is_urgent ? fleet_.link.pressing_bytes(now_) : fleet_.link.pending_bytes) + fleet_.link.waiting_bytes;
  const double busy = std::min(wait_s / (kBusyShareOfTime * left_s), 1.0);
  const double margin = std::lerp(kIdleMargin, kBusyMargin, busy * busy);
  return from_seconds(
      std::max(margin * to_seconds(floor.finish - now_), (bytes_ahead + floor.bytes) / fleet_.link.bytes_per_s()));
}

// Without a floor, what is late has to be drawn coarsely at the last moment. That takes short queues and quick reads.
bool Opener::needs_floor(const PassPlan& floor) const {
  const RefinementTerms terms = refinement_terms();
  if (terms.pass.priority != Priority::normal || may_be_large(timestep_.facts->geometry, 0, 0) ||
      now_ >= times_.rescue || times_.finish - times_.rescue < kShortestRescue ||
      floor.finish - now_ > kTightFloor * (times_.finish - now_) || kNoFrameWithoutFloor.is_in(fleet_)) {
    return true;
  }
  const Quote quote = get_quote(lineup_, fleet_, terms);
  const bool is_cheap =
      floor.effort < kCheapFloor * quote.effort && floor.bytes < kCheapLinkSeconds * fleet_.link.bytes_per_s();
  const double cost = quote.error_per_effort * floor.effort + quote.error_per_byte * floor.bytes;
  return is_cheap || (wishes_.preview && cost <= policy_.preview_worth);
}

Opening Opener::plan_both(PassPlan floor) const {
  Opening opening{.refinement = plan_refinement()};
  if (opening.refinement.cuts.is_floor()) {
    opening.floor = std::move(floor);
  } else if (needs_floor(floor)) {
    opening.floor = plan_floor(opening.refinement);
  }
  return opening;
}

}  // namespace dlvr
