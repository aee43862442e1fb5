#include "gateway/schedule/frame_work.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/protocol/receipts.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// The sketches of frames that can wait may be this long together ahead of other sketches, and ahead of others' detail.
constexpr double kLightSketchSeconds = 0.05, kHeavySketchSeconds = 0.25;
// A second tab or thread is no flood. So this many of a user's further sketches are urgent too.
constexpr int kMostFurtherSketches = 2;
constexpr double kWeightOfHoles = 100;
constexpr Duration kShortestReplan = 100ms;
// A fleet with less waiting than this has nothing else to do.
constexpr double kIdleBacklogSeconds = 0.015;
// Only a backlog that lasts raises the price of holders so far.
constexpr double kLogPriceOfSpareTime = 4;
// Prices swing by so much from one moment to the next. A frame that asks again and again would buy a whole new pass in
// the first dip, late, and mostly lose it.
constexpr double kPriceOfDrawingAgain = 10;
constexpr TaskId kMostPasses = 100;
// In error, or 0.2 dB. Two plans for one view differ by as much by chance.
constexpr double kClearGain = 1.05;

}  // namespace

FrameWork::FrameWork(PassContext context, const SchedulePolicy& policy, Terms terms)
    : frame_(std::move(context)),
      policy_(policy),
      terms_(std::move(terms)),
      planner_(*frame_.ranked_view, frame_.timestep, frame_.fleet, terms_.bias, terms_.bits) {}

RayGrid FrameWork::sparsest() const {
  const RayGrid most = terms_.every_ray ? 0 : frame_.ranked_view->sparsest_grid();
  return policy_.one_grid || policy_.one_level ? std::min(policy_.one_grid.value_or(0), most) : most;
}

PassPlan FrameWork::plan_sketch(Time now) const {
  const bool is_flood = terms_.others > (terms_.is_patient ? 0 : kMostFurtherSketches);
  const PassTerms terms = terms_for(is_flood ? background(now) : Priority::urgent, now);
  Cuts cuts = Cuts::all_at(policy_.one_level.value_or(kCoarsest));
  cuts.grid = policy_.one_grid ? sparsest() : std::min(frame_.ranked_view->sketch_grid(), sparsest());
  cuts.bits = terms_.bits.for_sketch(planner_.error_of(cuts));
  PassPlan plan = planner_.plan(cuts, terms);
  if (cuts.grid < sparsest() && now + 2 * time_needed(plan, now) + FrameTimes::kHiccup > frame_.times.finish) {
    cuts.grid = sparsest();
    plan = planner_.plan(cuts, terms);
  }
  const auto seconds_with = [&](Priority priority) {
    return std::ranges::max(plan.demand) + std::ranges::max(frame_.fleet.backlog(priority, now));
  };
  if (!terms_.is_patient || is_flood || frame_.times.is_hurried() ||
      seconds_with(Priority::urgent) < kLightSketchSeconds)
    return plan;
  if (seconds_with(Priority::pressing) >= kHeavySketchSeconds) {
    PassPlan patient = planner_.plan(cuts, terms_for(background(now), now));
    if (now + time_needed(patient, now) <= frame_.times.finish) return patient;
  }
  return planner_.plan(cuts, terms_for(Priority::pressing, now));
}

// A frame may be refused once level 3 with every ray does not fit, or twice that if it asks for every ray. So its
// own work has a margin of up to two, as far as that allows.
double FrameWork::margin_for(RayGrid grid) const {
  const auto& efforts = frame_.ranked_view->marks().back().effort;
  const double dearer = (efforts[0][kCoarsest] + 1) / (efforts[grid][kCoarsest] + 1);
  return terms_.every_ray ? 2 : std::clamp(dearer, 1.0, 2.0);
}

Duration FrameWork::time_needed(const PassPlan& sketch, Time now) const {
  if (sketch.assignments.empty()) return {};
  const FleetModel& fleet = frame_.fleet;
  Duration trip{};
  double own_s = 0;
  for (const Assignment& assignment : sketch.assignments) {
    for (const Share& share : assignment.sharing.shares) {
      trip = std::max(trip, fleet.holders()[share.by.holder].round_trip);
      // What a starved holder reports has a margin already.
      if (fleet.holders()[share.by.holder].is_starved) continue;
      own_s = std::max({own_s, std::ranges::max(sketch.demand), share.seconds + share.disk_seconds});
    }
  }
  // Other gateways admit frames at the same time, which this one cannot see yet. The fuller the queues, the more.
  const Seconds backlog = fleet.backlog(sketch.priority, now);
  // A sketch passes the finer work, so that work's delays alone never get a frame refused.
  const double most_hidden_s =
      std::max(fleet.hidden_sketch_wait_s(), to_seconds(frame_.times.finish - frame_.times.arrived) / 3);
  const double holders_s = to_seconds(sketch.finish - now - trip) +
                           std::max(fleet.queued_s(sketch.priority, now), backlog[kDisks]) +
                           std::max(fleet.link.queue_s(now), std::min(fleet.hidden_wait_s(), most_hidden_s));
  const double all_s = std::max({holders_s, backlog[kGatewayLink] + sketch.demand[kGatewayLink],
                                 fleet.tuning.overshoot * (backlog[kGatewayLoop] + sketch.demand[kGatewayLoop])});
  return trip + from_seconds(all_s + (margin_for(sketch.cuts.grid) - 1) * own_s + fleet.link.filler_s(now));
}

void FrameWork::begin_sketch(PassPlan sketch, Time now) {
  const FleetModel& fleet = frame_.fleet;
  sketch_cuts_ = sketch.cuts;
  const bool is_short = sketch.finish + FrameTimes::kHiccup > frame_.times.finish;
  const bool has_spare_time =
      fleet.urgent_share() < fleet.tuning.twins && fleet.prices.log_price(kHolders) < kLogPriceOfSpareTime;
  const bool has_twins = sketch.priority == Priority::urgent && (is_short || has_spare_time) &&
                         std::ranges::max(sketch.demand) < fleet.tuning.twins / 10;
  sketch_.emplace(frame_, std::move(sketch),
                  Pass::Terms{policy_.hedges, planner_.error_of(sketch_cuts_), 1, true, has_twins}, now);
  sketch_->tick(now);
}

std::optional<Duration> FrameWork::failing_sketch() const {
  if (kept_ || !sketch_ || sketch_cuts_.grid < sparsest() || !sketch_->is_failing()) return std::nullopt;
  return sketch_->duration();
}

bool FrameWork::is_sketch_overdue(Time now) const {
  return !kept_ && !taken_ && sketch_ && !sketch_->is_over() && now > sketch_->plan().finish;
}

bool FrameWork::is_sketch_behind(Duration limit, Time now) const {
  return sketch_ && margin_for(sketch_cuts_.grid) * (now - frame_.times.arrived) > limit && sketch_->is_behind(now);
}

void FrameWork::withdraw_sketch(Time now) {
  if (sketch_) sketch_->unbook(now);
  sketch_.reset();
}

void FrameWork::stop_refining() {
  begin_no_more();
  finer_.reset();
}

double FrameWork::error_now() const {
  return error_of(kept_.value_or(Shown{sketch_cuts_})) - (kept_ ? kept_->error_of_holes : 0);
}

bool FrameWork::is_worth_drawing(const Cuts& cuts, const Shown& shown) const {
  if (!shown.is_adopted && (cuts.ends != shown.cuts.ends || cuts.grid != shown.cuts.grid)) return true;
  const bool has_full_detail = cuts.grid == 0 && cuts.bits == kEveryBit && cuts.level(ranking().size() - 1) == 0;
  if (!shown.is_adopted && cuts.bits <= shown.cuts.bits) return false;
  return has_full_detail || kClearGain * (planner_.error_of(cuts) + 1) < error_of(shown) + 1;
}

std::optional<PassPlan> FrameWork::plan_pass(RayGrid densest, Time now) {
  const FleetModel& fleet = frame_.fleet;
  const FrameTimes& times = frame_.times;
  refine_at_.reset();
  densest_ = policy_.one_grid ? sparsest() : std::min(densest, sparsest());
  const Shown now_shown = kept_.value_or(Shown{sketch_cuts_});
  const bool has_all =
      ranking().empty() || (now_shown.cuts.level(ranking().size() - 1) == 0 && now_shown.cuts.grid <= densest_ &&
                            now_shown.cuts.bits >= terms_.bits.most());
  if (has_all || policy_.one_level || now >= times.rescue() || frame_.passes >= kMostPasses) return std::nullopt;

  // After another frame's picture, it plans what it would have drawn alone.
  const double error = now_shown.is_adopted ? std::max(error_now(), planner_.error_of({})) : error_now();
  const auto plan_at = [&](Priority priority, bool is_free) -> std::optional<PassPlan> {
    const double time_s = to_seconds(times.safe(now) - now);
    Tariff tariff = fleet.tariff(priority, time_s, to_seconds(times.finish - times.arrived), terms_.others > 0, now);
    if (is_free) tariff.price = {};
    if (fleet.prices.is_contended() && !now_shown.cuts.is_coarsest()) {
      for (double& price : tariff.price) price *= kPriceOfDrawingAgain;
    }
    if (too_much_) {
      const Resource scarce = (*too_much_)[kDisks] > (*too_much_)[kHolders] ? kDisks : kHolders;
      tariff.room[scarce] = std::min(tariff.room[scarce], (*too_much_)[scarce] / 2);
    }
    std::optional<PassPlan> plan = planner_.plan_better(error, tariff, densest_, sparsest(), terms_for(priority, now));
    return plan && is_worth_drawing(plan->cuts, now_shown) ? std::move(plan) : std::nullopt;
  };
  // A frame that is alone takes all the detail that fits, behind any that may come. An interactive one first buys what
  // is worth its price, to fall back on.
  const bool is_uncontended = !fleet.prices.is_contended();
  const bool is_alone = is_uncontended && fleet.backlog(Priority::normal, now)[kHolders] < kIdleBacklogSeconds;
  const bool is_free =
      terms_.full_detail || (is_uncontended && terms_.is_patient) || (is_alone && !now_shown.cuts.is_coarsest());
  const bool yields = terms_.is_patient || terms_.others > 0 || is_free;
  std::optional<PassPlan> plan = plan_at(yields ? background(now) : Priority::normal, is_free);
  if (!plan && is_alone && !is_free) plan = plan_at(background(now), true);
  was_loaded_ |= !is_uncontended;

  // A frame that looks poor waits for the load to pass, or for its voxels to be read. A lone frame's own work may still
  // count in the holders' backlog.
  if (plan || now_shown.cuts.is_coarsest() || error_now() > fleet.tuning.poor || terms_.full_detail ||
      (is_uncontended && !is_alone))
    refine_at_ = now + std::max(kShortestReplan, (times.finish - now) / 16);
  return plan;
}

void FrameWork::begin_pass(PassPlan plan, Time now) {
  const Pass::Terms terms{.hedges = policy_.hedges,
                          .error = planner_.error_of(plan.cuts),
                          .effort_bias = plan.cuts.is_coarsest() ? 1 : bias().effort,
                          .full_detail = terms_.full_detail};
  finer_.emplace(frame_, std::move(plan), terms, now);
  refine_at_.reset();
}

Overdue FrameWork::overdue() const {
  Overdue sum;
  for (const auto* pass : {&sketch_, &finer_}) sum += *pass ? (*pass)->overdue() : Overdue();
  return sum;
}

std::optional<RayGrid> FrameWork::grid_of(TaskId task) const {
  for (const auto* pass : {&sketch_, &finer_}) {
    if (*pass && (*pass)->has_ordered(task)) return (*pass)->plan().cuts.grid;
  }
  return std::nullopt;
}

void FrameWork::take(HolderId holder, TaskResult result, Time now) {
  std::optional<Pass>& pass = sketch_ && sketch_->has_ordered(result.task) ? sketch_ : finer_;
  if (pass) pass->take(holder, std::move(result), now);
}

void FrameWork::lose(HolderId holder, Time now) {
  for (auto* pass : {&sketch_, &finer_}) {
    if (*pass) (*pass)->lose(holder, now);
  }
}

// A pass that is too much as a whole gives way to a smaller one, if there is time for any.
void FrameWork::tick(Time now) {
  const FrameTimes& times = frame_.times;
  // Repair keeps a moved copy for some seconds, which is enough only for an interactive frame.
  if (now > times.arrived + kLongestInteractiveMs * 1ms) {
    if (ReadyTimestep::Homes newest = frame_.timestep.newest_replicas()) frame_.timestep.replicas = std::move(newest);
  }
  if (now >= times.finish) return;
  const bool has_time = times.finish - now > now - times.arrived;
  if (sketch_ && sketch_cuts_.grid < sparsest() && has_time && sketch_->is_failing()) {
    const Priority priority = sketch_->plan().priority;
    withdraw_sketch(now);
    begin_sketch(planner_.plan({.grid = sparsest(), .bits = sketch_cuts_.bits}, terms_for(priority, now)), now);
  }
  // To mend such a pass would flood holders with retries, and keep them from others' sketches.
  if (finer_ && finer_->is_failing()) {
    spdlog::debug("gave up a pass: {}", finer_->summary(now));
    too_much_ = planner_.plan(finer_->plan().cuts, terms_for(Priority::normal, now)).demand;
    finer_.reset();
    // Holders that have slowed down so much would spend the sketch's time on the orders alone.
    if (kept_ || !sketch_) refine_at_ = now;
  }
  for (auto* pass : {&sketch_, &finer_}) {
    if (*pass) (*pass)->tick(now);
  }
  lacked_places_ |= finer_ && finer_->lacks_places();
}

// A hole looks like physics, so a whole picture always wins. Among others, it takes far more detail to make up for a
// hole than its error says.
bool FrameWork::is_better(const Picture& picture, const std::optional<Shown>& than) const {
  if (!picture.is_excused || !than) return picture.is_excused;
  const double gain = error_of(*than) - error_of({picture.cuts, picture.added_error});
  if (picture.has_holes != than->has_holes) return than->has_holes;
  return gain >= 0 && picture.error_of_holes <= than->error_of_holes + std::max(kUnseenError, gain / kWeightOfHoles);
}

std::optional<Picture> FrameWork::take_picture(Time now) {
  if (taken_) return std::nullopt;
  const bool has_overtime = !kept_ && sketch_ && now >= frame_.times.finish &&
                            now < frame_.times.finish + FrameTimes::kOvertime && sketch_->is_being_drawn();
  const bool is_cut = !has_overtime && cut_at_ < frame_.times.last_cut() &&
                      now >= std::clamp(cut_at_ + kShortestReplan / 2, frame_.times.finish, frame_.times.last_cut());
  if (is_cut) cut_at_ = now;
  std::optional<Picture> sketch;
  if (sketch_ && (sketch_->is_over() || is_cut)) sketch = sketch_->picture(now);
  if (sketch && sketch->has_holes) spdlog::debug("a sketch has holes: {}", sketch->summary);
  if (sketch && sketch_->is_over()) sketch_.reset();
  if (sketch && !is_better(*sketch, kept_)) sketch.reset();

  if (finer_ && (finer_->is_over() || is_cut)) {
    Picture picture = finer_->picture(now);
    const auto rival =
        sketch ? Shown{sketch->cuts, sketch->added_error, sketch->error_of_holes, sketch->has_holes} : kept_;
    const bool waits_for_sketch = picture.has_holes && sketch_ && !is_cut;
    planner_.set_effort_bias(finer_->effort_bias());
    if (finer_->is_over() && !waits_for_sketch) finer_.reset();
    if (!waits_for_sketch && is_better(picture, rival)) return hand_over(std::move(picture), false);
    if (!waits_for_sketch && (!finer_ || is_over()))
      spdlog::debug("lost a pass, {}: {}",
                    picture.has_holes    ? "to holes"
                    : picture.is_excused ? "to backups"
                                         : "for lack of events",
                    picture.summary);
  }
  return sketch ? std::optional(hand_over(std::move(*sketch), true)) : std::nullopt;
}

Picture FrameWork::hand_over(Picture picture, bool is_sketch) {
  taken_ = {picture.cuts,      picture.added_error, picture.error_of_holes,
            picture.has_holes, is_sketch,           picture.has_timeouts};
  Manifest& manifest = picture.manifest;
  if (!manifest.has_full_detail()) manifest.limited_by = limited_by(manifest, picture.cuts.grid);
  return picture;
}

void FrameWork::note_png(bool is_kept, double ray_error, Time now) {
  const Shown shown = *std::exchange(taken_, std::nullopt);
  if (!is_kept) return;
  kept_ = shown;
  if (!shown.is_sketch) too_much_.reset();
  if (shown.is_cut) {
    sketch_.reset();
    return stop_refining();
  }
  if (shown.cuts.grid > 0 && !shown.has_holes && !shown.is_adopted && planner_.note_ray_error(shown.cuts, ray_error) &&
      !shown.is_sketch)
    frame_.fleet.rates.observe_ray_error(frame_.ranked_view->style(), bias().ray_error);
  if (!shown.is_sketch && !shown.has_holes) sketch_.reset();
  if (refine_from_ != Time::max() && !(shown.is_sketch && finer_)) refine_at_ = std::max(now, refine_from_);
}

void FrameWork::adopt(const Picture& picture, Time now) {
  const bool is_last = picture.has_timeouts || !picture.manifest.limited_by;
  taken_ = {picture.cuts, picture.added_error, picture.error_of_holes, picture.has_holes, false, is_last, true};
  if (finer_ && !picture.has_holes && !is_worth_drawing(finer_->plan().cuts, *taken_)) finer_.reset();
  note_png(true, 0, now);
  kept_->is_adopted = picture.manifest.events.empty();  // Otherwise it is this frame's own try, too.
}

bool FrameWork::is_over() const {
  if (taken_) return false;
  if (!sketch_ && !finer_) return !refine_at_;
  return cut_at_ >= frame_.times.last_cut();
}

// Whether a visible block has lost all of its holders, or those blocks together a tenth of theirs. Work that was never
// planned, or was given up, leaves no event to say so. A frozen holder costs detail long before it counts as failed.
static bool lacks_holders(const PassContext& frame) {
  const auto& holders = frame.fleet.holders();
  // A short frame ends before `is_silent` is set. So a heartbeat counts that is missed while other holders are heard.
  Time heard;
  for (const HolderModel& holder : holders) heard = std::max(heard, holder.last_heard);
  const bool is_link_free = !frame.fleet.link.is_full(heard) && !frame.fleet.link.is_congested(heard);
  const auto has_failed = [&](HolderId id) {
    if (id >= holders.size()) return true;
    const HolderModel& holder = holders[id];
    const bool has_missed_heartbeat = is_link_free && holder.unconfirmed_from < heard &&
                                      holder.last_heard + kMissedHeartbeat + holder.round_trip < heard;
    return holder.standing != Standing::well || holder.is_silent || has_missed_heartbeat;
  };
  size_t copies = 0, lost = 0;
  for (const RankedBlock& block : frame.ranked_view->ranking()) {
    const auto& homes = (*frame.timestep.replicas)[block.id];
    const size_t failed = std::ranges::count_if(homes, has_failed);
    if (failed == homes.size()) return true;
    copies += homes.size();
    lost += failed;
  }
  return lost > 0 && 10 * lost >= copies;
}

// The resource that full detail would have needed longest.
LimitedBy FrameWork::limited_by(const Manifest& manifest, RayGrid grid) const {
  if (std::ranges::count(manifest.events, EventKind::failure, &Event::kind) || lacks_holders(frame_))
    return {"failed_holders"};
  if (lacked_places_) return {"gateway"};
  if (densest_ > 0 && grid == densest_) return {"link"};
  const Seconds demand = planner_.demand_of_full_detail();
  const std::array causes{was_loaded_ || frame_.fleet.prices.is_contended() ? "load" : "limit", "disk", "link",
                          "gateway"};
  return {causes[std::ranges::max_element(demand) - demand.begin()]};
}

}  // namespace dlvr
