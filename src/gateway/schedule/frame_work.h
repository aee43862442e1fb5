// The drawing of one frame, in passes. The first is its sketch: the whole view at level 3, with few rays. Each later
// one draws all of it again, for as long as a better picture is worth its price.
#pragma once

#include "gateway/plan/planner.h"
#include "gateway/schedule/pass.h"
#include "gateway/schedule/policy.h"

namespace dlvr {

class FrameWork {
 public:
  struct Terms {
    bool full_detail = false, every_ray = false;
    bool is_patient = false;  // It can wait for interactive frames.
    int others = 0;           // The frames of the same user that it comes behind.
    ViewBias bias;            // As a view much like it has shown.
    BitOptions bits = BitOptions();
  };

  FrameWork(PassContext context, const SchedulePolicy& policy, Terms terms);

  const Terms& terms() const { return terms_; }
  const ViewBias& bias() const { return planner_.bias(); }
  const Ranking& ranking() const { return frame_.ranked_view->ranking(); }

  // Books and sends nothing, so that the frame can still be refused.
  PassPlan plan_sketch(Time now) const;
  // What to allow for that sketch at this load.
  Duration time_needed(const PassPlan& sketch, Time now) const;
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
  void begin_no_more() { refine_from_ = Time::max(), refine_at_.reset(); }
  void stop_refining();
  bool wants_pass(Time now) const { return !finer_ && !taken_ && refine_at_ && now >= *refine_at_; }
  // Nothing if no better picture is worth its price just now.
  std::optional<PassPlan> plan_pass(RayGrid densest, Time now);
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
  void cancel_all() { sketch_.reset(), finer_.reset(); }
  Outgoing take_outgoing() { return std::exchange(frame_.outgoing, {}); }

 private:
  // What is remembered of a picture.
  struct Shown {
    Cuts cuts;
    double added_error = 0, error_of_holes = 0;
    bool has_holes = false, is_sketch = false, is_cut = false, is_adopted = false;
  };

  PassTerms terms_for(Priority priority, Time now) const {
    return {priority, now, frame_.times.safe(now), frame_.times.finish, frame_.seed};
  }
  Priority background(Time now) const { return priority_when_due_in(frame_.times.finish - now, Priority::background); }
  RayGrid sparsest() const;
  double margin_for(RayGrid grid) const;
  double error_of(const Shown& shown) const { return planner_.error_of(shown.cuts) + shown.added_error; }
  double error_now() const;
  bool is_better(const Picture& picture, const std::optional<Shown>& than) const;
  bool is_worth_drawing(const Cuts& cuts, const Shown& shown) const;
  Picture hand_over(Picture picture, bool is_sketch);

  PassContext frame_;
  const SchedulePolicy& policy_;
  const Terms terms_;
  Planner planner_;
  std::optional<Pass> sketch_, finer_;  // While they are under way.
  Cuts sketch_cuts_;
  std::optional<Shown> kept_, taken_;  // The second while its PNG is being made.
  Time refine_from_;
  std::optional<Time> refine_at_;  // When to plan another pass, if ever.
  Time cut_at_;                    // When it last took a picture because its time was up.
  RayGrid densest_ = 0;
  std::optional<Seconds> too_much_;  // The demand of a pass that it has just given up.
  bool was_loaded_ = false;          // It has had to pay for a pass.
  bool lacked_places_ = false;       // As in Pass.
};

}  // namespace dlvr
