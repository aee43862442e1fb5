#include "gateway/schedule/frame_work.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/protocol/receipts.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kWeightOfHoles = 100;
constexpr Duration kShortestReplan = 100ms;
// Only a backlog that lasts raises the price of holders so far.
constexpr double kLogPriceOfSpareTime = 4;
constexpr TaskId kMostPasses = 100;

}  // namespace

FrameWork::FrameWork(PassContext context, const SchedulePolicy& policy, FrameTerms terms)
    : frame_(std::move(context)),
      policy_(policy),
      terms_(std::move(terms)),
      chooser_(*frame_.ranked_view, frame_.timestep, frame_.fleet, frame_.times, policy_, terms_, frame_.seed) {}

FrameWork::~FrameWork() { drop_plan(); }

void FrameWork::want(PlanKind kind, Planning::Choose choose) {
  drop_plan();
  wanted_ = kind;
  choose_ = std::move(choose);
}

void FrameWork::drop_plan() {
  if (planning_) planning_->cancel();
  planning_.reset();
  wanted_.reset();
}

void FrameWork::want_sketch() {
  want(PlanKind::sketch, [](const PassChooser& chooser, Time now) { return PassChoice{chooser.sketch(now)}; });
}

std::shared_ptr<Planning> FrameWork::begin_planning(Time now) {
  FrameTerms terms = terms_;
  terms.bias = bias();
  if (wanted_ == PlanKind::finer) {
    choose_ = [from = Refinement{shown(), densest_, given_up_, too_much_}](const PassChooser& chooser, Time at) {
      return chooser.finer(from, at);
    };
    was_loaded_ |= frame_.fleet.prices.is_contended();
  }
  return planning_ = std::make_shared<Planning>(wanted_.value(), choose_, frame_, policy_, std::move(terms), now);
}

std::optional<PassPlan> FrameWork::end_planning(Time now) {
  PassChoice choice = std::exchange(planning_, nullptr)->take_choice(frame_.fleet, now);
  if (std::exchange(wanted_, std::nullopt) == PlanKind::sketch) return std::move(choice.plan);
  if (choice.too_much && std::exchange(given_up_, std::nullopt)) too_much_ = choice.too_much;
  // A picture that has come meanwhile has asked already.
  if (choice.asks_again && !refine_at_) refine_at_ = now + std::max(kShortestReplan, (frame_.times.finish - now) / 16);
  const bool is_of_use =
      choice.plan && now < frame_.times.rescue() && chooser_.is_worth_drawing(choice.plan->cuts, shown());
  return is_of_use ? std::move(choice.plan) : std::nullopt;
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
                  Pass::Terms{policy_.hedges, chooser_.planner().error_of(sketch_cuts_), 1, true, has_twins}, now);
  sketch_->tick(now);
}

std::optional<Duration> FrameWork::failing_sketch() const {
  if (kept_ || !sketch_ || sketch_cuts_.grid < chooser_.sparsest() || !sketch_->is_failing()) return std::nullopt;
  return sketch_->duration();
}

bool FrameWork::is_sketch_overdue(Time now) const {
  return !kept_ && !taken_ && sketch_ && !sketch_->is_over() && now > sketch_->plan().finish;
}

bool FrameWork::is_sketch_behind(Duration limit, Time now) const {
  return sketch_ && chooser_.margin_for(sketch_cuts_.grid) * (now - frame_.times.arrived) > limit &&
         sketch_->is_behind(now);
}

void FrameWork::withdraw_sketch(Time now) {
  if (sketch_) sketch_->unbook(now);
  sketch_.reset();
}

void FrameWork::begin_no_more() {
  refine_from_ = Time::max();
  refine_at_.reset();
  if (wanted_ == PlanKind::finer) drop_plan();
}

void FrameWork::cancel_all() {
  sketch_.reset();
  finer_.reset();
  drop_plan();
}

void FrameWork::stop_refining() {
  begin_no_more();
  finer_.reset();
}

void FrameWork::want_pass(RayGrid densest, Time now) {
  refine_at_.reset();
  densest_ = policy_.one_grid ? chooser_.sparsest() : std::min(densest, chooser_.sparsest());
  const Cuts cuts = shown().cuts;
  const bool has_all = ranking().empty() || (cuts.level(ranking().size() - 1) == 0 && cuts.grid <= densest_ &&
                                             cuts.bits >= terms_.bits.most());
  if (!has_all && !policy_.one_level && now < frame_.times.rescue() && frame_.passes < kMostPasses)
    want(PlanKind::finer, {});
}

void FrameWork::begin_pass(PassPlan plan, Time now) {
  const Pass::Terms terms{.hedges = policy_.hedges,
                          .error = chooser_.planner().error_of(plan.cuts),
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
  if (sketch_ && sketch_cuts_.grid < chooser_.sparsest() && has_time && sketch_->is_failing()) {
    const Priority priority = sketch_->plan().priority;
    withdraw_sketch(now);
    if (wanted_ == PlanKind::finer) refine_at_ = now;
    want(PlanKind::sketch, [bits = sketch_cuts_.bits, priority](const PassChooser& chooser, Time at) {
      return PassChoice{chooser.sparsest_sketch(bits, priority, at)};
    });
  }
  // To mend such a pass would flood holders with retries, and keep them from others' sketches.
  if (finer_ && finer_->is_failing()) {
    spdlog::debug("gave up a pass: {}", finer_->summary(now));
    given_up_ = finer_->plan().cuts;
    finer_.reset();
    // Holders that have slowed down so much would spend the sketch's time on the orders alone.
    if (kept_ || !has_sketch_to_come()) refine_at_ = now;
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
  const double gain = chooser_.error_of(*than) - chooser_.error_of({picture.cuts, picture.added_error});
  if (picture.has_holes != than->has_holes) return than->has_holes;
  return gain >= 0 && picture.error_of_holes <= than->error_of_holes + std::max(kUnseenError, gain / kWeightOfHoles);
}

std::optional<Picture> FrameWork::take_picture(Time now) {
  if (taken_) return std::nullopt;
  const Time heard = frame_.fleet.heard_until(now);
  const bool has_overtime = !kept_ && sketch_ && heard >= frame_.times.finish &&
                            heard < frame_.times.finish + FrameTimes::kOvertime && sketch_->is_being_drawn();
  const bool is_cut = !has_overtime && cut_at_ < frame_.times.last_cut() &&
                      heard >= std::clamp(cut_at_ + kShortestReplan / 2, frame_.times.finish, frame_.times.last_cut());
  if (is_cut) cut_at_ = heard;
  std::optional<Picture> sketch;
  if (sketch_ && (sketch_->is_over() || is_cut)) sketch = sketch_->picture(now);
  if (sketch && sketch->has_holes) spdlog::debug("a sketch has holes: {}", sketch->summary);
  if (sketch && sketch_->is_over()) sketch_.reset();
  if (sketch && !is_better(*sketch, kept_)) sketch.reset();

  if (finer_ && (finer_->is_over() || is_cut)) {
    Picture picture = finer_->picture(now);
    const auto rival =
        sketch ? Shown{sketch->cuts, sketch->added_error, sketch->error_of_holes, sketch->has_holes} : kept_;
    const bool waits_for_sketch = picture.has_holes && has_sketch_to_come() && !is_cut;
    chooser_.planner().set_effort_bias(finer_->effort_bias());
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
  DLVR_CHECK(picture.is_excused);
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
  if (!shown.is_sketch) too_much_.reset(), given_up_.reset();
  if (shown.is_cut) {
    cancel_all();
    return stop_refining();
  }
  if (shown.cuts.grid > 0 && !shown.has_holes && !shown.is_adopted &&
      chooser_.planner().note_ray_error(shown.cuts, ray_error) && !shown.is_sketch)
    frame_.fleet.rates.observe_ray_error(frame_.ranked_view->style(), bias().ray_error);
  if (!shown.is_sketch && !shown.has_holes) {
    sketch_.reset();
    if (wanted_ == PlanKind::sketch) drop_plan();
  }
  if (refine_from_ != Time::max() && !(shown.is_sketch && finer_)) refine_at_ = std::max(now, refine_from_);
}

void FrameWork::adopt(const Picture& picture, Time now) {
  const bool is_last = picture.has_timeouts || !picture.manifest.limited_by;
  taken_ = {picture.cuts, picture.added_error, picture.error_of_holes, picture.has_holes, false, is_last, true};
  if (finer_ && !picture.has_holes && !chooser_.is_worth_drawing(finer_->plan().cuts, *taken_)) finer_.reset();
  note_png(true, 0, now);
  kept_->is_adopted = picture.manifest.events.empty();  // Otherwise it is this frame's own try, too.
}

bool FrameWork::is_over() const {
  if (taken_) return false;
  if (!sketch_ && !finer_ && !wanted_) return !refine_at_;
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
  const auto has_failed = [&](const HolderModel& holder) {
    const bool has_missed_heartbeat = is_link_free && holder.unconfirmed_from < heard &&
                                      holder.last_heard + kMissedHeartbeat + holder.round_trip < heard;
    return holder.standing != Standing::well || holder.is_silent || has_missed_heartbeat;
  };
  std::vector<uint8_t> have_failed(holders.size());
  std::ranges::transform(holders, have_failed.begin(), has_failed);
  const auto is_gone = [&](HolderId id) { return id >= have_failed.size() || have_failed[id]; };
  size_t copies = 0, lost = 0;
  for (const BlockId block : frame.ranked_view->rows().ids) {
    const auto& homes = (*frame.timestep.replicas)[block];
    const size_t failed = std::ranges::count_if(homes, is_gone);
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
  const Seconds demand = chooser_.planner().demand_of_full_detail();
  const std::array causes{was_loaded_ || frame_.fleet.prices.is_contended() ? "load" : "limit", "disk", "link",
                          "gateway"};
  return {causes[std::ranges::max_element(demand) - demand.begin()]};
}

}  // namespace dlvr
