#include "gateway/schedule/frame_work.h"

#include <algorithm>
#include <numeric>

namespace dlvr {
namespace {

// A floor that is urgent for this long would get interactive frames refused.
constexpr double kHeavyFloorSeconds = 0.25;

constexpr double kWeightOfHoles = 100;

constexpr Duration kReviewStep = std::chrono::milliseconds(15), kShortestReplan = std::chrono::milliseconds(100);

}  // namespace

FrameWork::FrameWork(std::shared_ptr<const RankedView> ranked_view, ReadyTimestep timestep, const FrameTimes& times,
                     FleetModel& fleet, const SchedulePolicy& policy, WorkTotals& totals, const Wishes& wishes,
                     uint64_t seed)
    : ranked_view_(std::move(ranked_view)),
      timestep_(std::move(timestep)),
      times_(times),
      fleet_(fleet),
      one_level_(policy.one_level),
      wishes_(wishes),
      seed_(seed),
      planner_(*ranked_view_, timestep_, fleet, wishes.densest, wishes.sparsest),
      dispatcher_(*ranked_view_, timestep_, times, fleet, totals, seed),
      passes_(*ranked_view_, dispatcher_),
      recovery_(dispatcher_, passes_, fleet, times, {policy.hedging, wishes.floor, wishes.full_detail}) {
  if (!one_level_) refine_at_ = wishes.refine_from;
}

PassPlan FrameWork::plan_floor(Time now) const {
  const auto plan = [&](Priority priority) {
    return planner_.plan_level(one_level_.value_or(kCoarsest), terms_for(priority, now));
  };
  if (wishes_.beyond_share) return plan(wishes_.floor == Priority::background ? behind_others(now) : wishes_.floor);
  PassPlan urgent = plan(Priority::urgent);
  if (!wishes_.patient || std::ranges::max(urgent.demand) < kHeavyFloorSeconds) return urgent;
  PassPlan patient = plan(behind_others(now));
  return patient.finish <= times_.safe(now) ? patient : urgent;
}

bool FrameWork::has_heavy_floor() const {
  return std::max(dispatcher_.effort_surprise(), 1.0) * passes_.plan(0).demand[kHolders] >= kHeavyFloorSeconds;
}

Priority FrameWork::refinement_priority(Time now) const {
  return wishes_.patient || wishes_.beyond_share ? behind_others(now) : Priority::normal;
}

Tariff FrameWork::tariff(Time now) const {
  const double time_s = to_seconds(times_.safe(now) - now);
  const Seconds backlog = fleet_.backlog(refinement_priority(now), now);
  Tariff tariff = fleet_.prices.tariff(backlog, time_s, fleet_.tuning);
  if (wishes_.full_detail || takes_what_is_left(now)) tariff.price = {};
  // On a narrow link a few floors are much of a frame's time, and one that finds no room is a hole or a refusal.
  if (!wishes_.patient) tariff.room[kGatewayLink] -= fleet_.tuning.floors_to_come * floor_link_s_;
  // Holders put such work last, but a gateway's link and loop know no priorities.
  for (const Resource own : {kGatewayLink, kGatewayLoop}) {
    if (wishes_.beyond_share) tariff.room[own] = fleet_.tuning.spare_share * time_s - backlog[own];
  }
  return tariff;
}

void FrameWork::begin(PassPlan floor, Time now) {
  floor_link_s_ = floor.demand[kGatewayLink];
  // A finer pass's orders would share the link with the floor's.
  if (refine_at_ && floor.ordering > kReviewStep) refine_at_ = std::max(*refine_at_, now + floor.ordering);
  add_pass(std::move(floor), now);
  tick(now);
}

void FrameWork::add_pass(PassPlan plan, Time now) {
  const size_t blocks = ranked_view_->ranking().size();
  if (blocks == 0 || (plan.cuts.level(blocks - 1) == 0 && plan.cuts.grid == wishes_.densest)) refine_at_.reset();
  bytes_ += plan.bytes;
  passes_.add_pass(std::move(plan), now);
  review_all(now);
}

// A lone frame does so behind all other work, once it has the picture that was worth its price to fall back on.
bool FrameWork::takes_what_is_left(Time now) const {
  const bool has_bought = passes_.has_detail_before(passes_.pass_count()) || (found_none_alone_ && passes_.is_over(0));
  return has_bought && !fleet_.prices.is_contended() &&
         fleet_.backlog(Priority::normal, now)[kHolders] < fleet_.tuning.free / 10;
}

std::optional<PassPlan> FrameWork::plan_finer(Time now) {
  const Tariff prices = tariff(now);
  last_prices_ = fleet_.prices.is_contended() ? prices.price : Seconds{};
  const Priority priority = takes_what_is_left(now) ? behind_others(now) : refinement_priority(now);
  return planner_.plan_finer(passes_.last_pieces(), prices, terms_for(priority, now));
}

void FrameWork::refine(Time now) {
  const bool is_interactive = refinement_priority(now) == Priority::normal;
  const bool is_in_vain = now >= times_.rescue() || (is_interactive && fleet_.is_swamped());
  std::optional<PassPlan> plan = is_in_vain ? std::nullopt : plan_finer(now);
  if (plan && wishes_.may_hold(bytes_ + plan->bytes)) return add_pass(std::move(*plan), now);
  found_none_alone_ = !fleet_.prices.is_contended();
  // A frame that looks poor waits for the load to pass, or for its voxels to be read. Any other is better shown at
  // once, and so is every frame on a swamped fleet, where planning them all again and again would stop the loop.
  const PassPlan& last = passes_.plan(passes_.pass_count() - 1);
  const bool has_detail = passes_.pass_count() > 1 && last.error < fleet_.tuning.poor;
  refine_at_ = now + std::max(kShortestReplan, (times_.finish - now) / 16);
  // A lone frame's own work may still count in the holders' backlog.
  const bool awaits_the_rest = !fleet_.prices.is_contended() && !takes_what_is_left(now);
  if (*refine_at_ >= times_.rescue() || (has_detail && !wishes_.full_detail && !awaits_the_rest) || is_in_vain)
    refine_at_.reset();
}

void FrameWork::stop_refining() {
  refine_at_.reset();
  passes_.drop_from(1);
}

std::optional<RayGrid> FrameWork::grid_of(TaskId task) const {
  if (task >= dispatcher_.attempts().size()) return std::nullopt;
  return dispatcher_.drawing(dispatcher_.attempts()[task].drawing).estimate.cuts.grid;
}

void FrameWork::take(HolderId holder, TaskResult result, Time now) {
  if (const std::optional<DrawingId> id = dispatcher_.take(holder, std::move(result), now))
    recovery_.review(passes_.slot_of(*id), now);
}

void FrameWork::lose(HolderId holder, Time now) {
  for (const DrawingId id : dispatcher_.lose(holder, now)) recovery_.review(passes_.slot_of(id), now);
}

// Repair keeps a moved copy for some seconds, which is enough only for an interactive frame.
void FrameWork::follow_moves(Time now) {
  if (now < times_.arrived + std::chrono::milliseconds(kLongestInteractiveMs)) return;
  if (ReadyTimestep::Homes newest = timestep_.newest_replicas()) timestep_.replicas = std::move(newest);
}

void FrameWork::review_all(Time now) {
  follow_moves(now);
  const Duration listened = std::min(now - std::exchange(reviewed_, now), kReviewStep);
  dispatcher_.assigner().set_silent_groups(silent_groups_.review(dispatcher_.attempts(), fleet_, listened, now));
  recovery_.set_floor_coming(std::ranges::any_of(dispatcher_.attempts(), [&](const Attempt& attempt) {
    return is_owed_to_floor(attempt) && dispatcher_.assigner().is_well(attempt.holder);
  }));
  for (SlotId id = 0; id < passes_.slot_count(); ++id) recovery_.review(id, now);
}

// The second pass runs beside the floor. Each later one waits for the pass before.
void FrameWork::tick(Time now) {
  const bool has_arrears = !recovery_.has_allowance();
  recovery_.renew_allowance();
  if (has_arrears || now - reviewed_ >= std::min(kReviewStep, (times_.finish - times_.arrived) / 64)) review_all(now);
  const size_t last = passes_.pass_count() - 1;
  // A heavy floor that is not urgent needs the fleet to itself, or its second tries would queue behind the finer pass.
  const PassPlan& plan = passes_.plan(last);
  const bool has_room_beside =
      last == 0 && (plan.priority == Priority::urgent || std::ranges::max(plan.demand) < kHeavyFloorSeconds);
  if (refine_at_ && now >= *refine_at_ && (has_room_beside || passes_.is_over(last))) refine(now);
}

size_t FrameWork::passes_over() const {
  size_t count = 0;
  for (size_t pass = 0; pass < passes_.pass_count(); ++pass) count += passes_.is_over(pass);
  return count;
}

bool FrameWork::is_over() const {
  const size_t last = passes_.pass_count() - 1;
  return !refine_at_ && passes_.is_over(last) && (passes_.is_over(0) || !passes_.has_holes(last));
}

// A hole looks like physics, so a whole picture always wins. Among others, it takes far more detail to make up for a
// hole than its error says.
Picture FrameWork::best_picture(Time now) const {
  std::vector<size_t> ever_better{0};
  PassTable::Error least{HUGE_VAL, HUGE_VAL};
  for (size_t pass = 0; pass < passes_.pass_count(); ++pass) {
    if (now < times_.finish && !passes_.is_over(pass)) continue;
    const PassTable::Error error = passes_.error(pass);
    const double slight = std::max(kUnseenError, (least.all - error.all) / kWeightOfHoles);
    if (pass > 0 && passes_.has_holes(pass) && !passes_.has_holes(ever_better.back())) continue;
    if (error.all > least.all || error.of_holes > least.of_holes + slight) continue;
    least = error;
    if (pass > 0) ever_better.push_back(pass);
  }
  for (;; ever_better.pop_back()) {
    Picture picture = final_picture(ever_better.back(), now);
    if (picture.is_excused || ever_better.size() == 1) return picture;
  }
}

Picture FrameWork::final_picture(size_t pass, Time now) const {
  Picture picture = passes_.picture(pass, times_.arrived, now);
  for (int resource = 0; resource < kResources; ++resource)
    picture.log_prices[resource] = fleet_.prices.log_price(static_cast<Resource>(resource));
  if (picture.manifest.fewer_rays ||
      std::ranges::any_of(picture.manifest.levels, [](Level level) { return level != 0; }))
    picture.manifest.limited_by = limited_by(picture.manifest);
  return picture;
}

// The resource that full detail would have cost most of, or if all were free, the one that it would have needed
// longest.
LimitedBy FrameWork::limited_by(const Manifest& manifest) const {
  const Seconds demand = planner_.demand_of_full_detail();
  if (std::ranges::count(manifest.events, EventKind::failure, &Event::kind)) return {"failed_holders"};
  if (wishes_.densest > 0 && manifest.fewer_rays == ranked_view_->fewer_rays(wishes_.densest)) return {"link"};
  Seconds cost{};
  for (int resource = 0; resource < kResources; ++resource)
    cost[resource] = demand[resource] * (1 + last_prices_[resource]);
  const std::array causes{last_prices_[kHolders] > 0 ? "load" : "limit", "disk", "link", "gateway"};
  return {causes[std::ranges::max_element(cost) - cost.begin()]};
}

}  // namespace dlvr
