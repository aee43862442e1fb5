// The drawing of one frame, in passes. The first is its sketch: the whole view at level 3, with few rays. Each later
// one draws all of it again, for as long as a better picture is worth its price.
#pragma once

#include "gateway/schedule/pass.h"
#include "gateway/schedule/planning.h"

namespace dlvr {

class FrameWork {
 public:
  FrameWork(PassContext context, const SchedulePolicy& policy, FrameTerms terms);
  ~FrameWork();
  FrameWork(const FrameWork&) = delete;
  FrameWork& operator=(const FrameWork&) = delete;

  const FrameTerms& terms() const { return terms_; }
  const ViewBias& bias() const { return chooser_.planner().bias(); }
  const Ranking& ranking() const { return frame_.ranked_view->ranking(); }

  // It has one plan made at a time. Planning books and sends nothing, so that the frame can still be refused.
  void want_sketch();
  bool wants_plan() const { return wanted_.has_value(); }
  // The kind that waits for its turn.
  std::optional<PlanKind> plan_to_begin() const { return planning_ ? std::nullopt : wanted_; }
  std::shared_ptr<Planning> begin_planning(Time now);
  bool awaits(const Planning& planning) const { return planning_.get() == &planning; }
  // Once that has run. Nothing if no better picture is worth its price just now.
  std::optional<PassPlan> end_planning(Time now);

  Duration time_needed(const PassPlan& sketch, Time now) const { return chooser_.time_needed(sketch, now); }
  void begin_sketch(PassPlan sketch, Time now);
  // What it needs in all, if its holders have shown that it cannot be drawn in time with however few rays.
  std::optional<Duration> failing_sketch() const;
  bool is_sketch_overdue(Time now) const;
  // Whether it is likely to end in holes, and has taken so long that the frame may be refused.
  bool is_sketch_behind(Duration limit, Time now) const;
  bool sketch_lacks_receipts(Time now) const { return sketch_ && sketch_->lacks_receipts(now); }
  bool sketch_lacks_places() const { return !kept_ && !taken_ && sketch_ && sketch_->lacks_places(); }

  // Lets it refine from `from` on if it has a picture, and from `anyway` on without.
  void allow_refining(Time from, Time anyway) { refine_from_ = from, refine_at_ = std::max(from, anyway); }
  void begin_no_more();
  void stop_refining();
  bool is_pass_due(Time now) const { return !finer_ && !taken_ && !wanted_ && refine_at_ && now >= *refine_at_; }
  // Unless it has all the detail that it can have, or no time.
  void want_pass(RayGrid densest, Time now);
  void begin_pass(PassPlan plan, Time now);

  void take(HolderId holder, TaskResult result, Time now);
  void lose(HolderId holder, Time now);
  void tick(Time now);

  // A picture that is better than the last, of a pass that is over or whose time is up. It gives no other until it
  // hears whether the PNG was kept.
  std::optional<Picture> take_picture(Time now);
  void note_png(bool is_kept, double ray_error, Time now);
  // Another frame's picture has become its own. It draws on only for a clearly better one.
  void adopt(const Picture& picture, Time now);
  // Whether no better picture will come.
  bool is_over() const;
  // What keeps it from a better picture than this one.
  LimitedBy limited_by(const Manifest& manifest, RayGrid grid) const;

  Overdue overdue() const;
  // Null unless one is under way.
  const Pass* urgent_sketch() const {
    return sketch_ && sketch_->plan().priority == Priority::urgent ? &*sketch_ : nullptr;
  }
  // Nothing for a task that is not of a pass under way.
  std::optional<RayGrid> grid_of(TaskId task) const;
  // Its holders would report only later that it is gone, and it would get other frames refused meanwhile.
  void withdraw_sketch(Time now);
  void cancel_all();
  Outgoing take_outgoing() { return std::exchange(frame_.outgoing, {}); }

 private:
  void want(PlanKind kind, Planning::Choose choose);
  void drop_plan();
  bool has_sketch_to_come() const { return sketch_ || wanted_ == PlanKind::sketch; }
  Shown shown() const { return kept_.value_or(Shown{sketch_cuts_}); }
  bool is_better(const Picture& picture, const std::optional<Shown>& than) const;
  Picture hand_over(Picture picture, bool is_sketch);

  PassContext frame_;
  const SchedulePolicy& policy_;
  const FrameTerms terms_;
  PassChooser chooser_;
  std::optional<PlanKind> wanted_;
  Planning::Choose choose_;  // For that.
  std::shared_ptr<Planning> planning_;
  std::optional<Pass> sketch_, finer_;  // While they are under way.
  Cuts sketch_cuts_;
  std::optional<Shown> kept_, taken_;  // The second while its PNG is being made.
  Time refine_from_;
  std::optional<Time> refine_at_;  // When to plan another pass, if ever.
  Time cut_at_;                    // When it last took a picture because its time was up.
  RayGrid densest_ = 0;
  std::optional<Cuts> given_up_;  // These two are as in Refinement.
  std::optional<Seconds> too_much_;
  bool was_loaded_ = false;     // It has had to pay for a pass.
  bool lacked_places_ = false;  // As in Pass.
};

}  // namespace dlvr
