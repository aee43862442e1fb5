// The frames under way that ask for one picture. Each takes whatever another draws, if that is better than what it has
// and true for it. A frame follows a leader that draws as much as it could, and otherwise draws for itself.
#pragma once

#include <map>

#include "gateway/sharing/shared_picture.h"
#include "gateway/sharing/stand_in.h"

namespace dlvr {

class Audience {
 public:
  // `recent` may be null. It counts the frames that take another's picture in `served`.
  Audience(Scheduler& scheduler, std::shared_ptr<const RankedView> ranked_view, ReadyTimestep timestep,
           std::shared_ptr<SharedPicture> recent, size_t& served)
      : scheduler_(scheduler),
        ranked_view_(std::move(ranked_view)),
        timestep_(std::move(timestep)),
        best_(std::move(recent)),
        served_(served) {}

  void join(FrameId id, Time now);
  void note_composing(FrameId id, const Picture& picture);
  void composed(FrameId id, Png png, std::shared_ptr<const PngParts> parts, Time now);
  void tick(Time now);

  bool has(FrameId id) const { return members_.contains(id); }
  bool is_empty() const { return members_.empty(); }
  // Of those that later requests can have. It may be null.
  const std::shared_ptr<SharedPicture>& best() const { return best_; }

 private:
  struct Member {
    DrawingSpan span;
    bool is_idle = true;  // It has no work of its own, and wants a better picture.
    FrameId leader = 0;
    Time joined;              // That leader.
    FrameId awaited = 0;      // A leader that was not yet admitted. It waits for only one.
    bool goes_alone = false;  // It could not have its leader's picture.
    bool was_served = false;
    bool has_news = false;                    // It has been given a picture since it last had one to show.
    std::shared_ptr<SharedPicture> held;      // The best that it has drawn or been given.
    std::shared_ptr<SharedPicture> missed;    // Another's, that came while it was composing.
    std::optional<Picture> composing;         // Without its parts.
    std::unique_ptr<StandInClient> stand_in;  // Of a leader.
  };

  bool is_better(const SharedPicture& picture, const std::shared_ptr<SharedPicture>& than) const;
  void offer(FrameId id, const std::shared_ptr<SharedPicture>& picture, FrameId from, Time now);
  void step(FrameId id, bool& may_plan, Time now);
  bool follow(FrameId id, Time now);
  void make_leader(FrameId id, const std::string& follower, Time now);
  void time_leaders(Time now);

  Scheduler& scheduler_;
  const std::shared_ptr<const RankedView> ranked_view_;
  const ReadyTimestep timestep_;
  std::shared_ptr<SharedPicture> best_;
  size_t& served_;
  std::map<FrameId, Member> members_;
};

}  // namespace dlvr
