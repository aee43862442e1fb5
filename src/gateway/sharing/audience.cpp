#include "gateway/sharing/audience.h"

#include <algorithm>

namespace dlvr {
namespace {

// The scheduler refuses a frame with less time that has ordered nothing by its last moment for a refusal.
constexpr Duration kShortestSpan = std::chrono::milliseconds(300);

}  // namespace

void Audience::join(FrameId id, Time now) {
  FrameHandle frame = *FrameHandle::of(scheduler_, id);
  // One that has had to wait for memory comes again.
  Member& member = members_.try_emplace(id, Member{DrawingSpan(frame)}).first->second;
  member.is_idle = true;
  if (best_ && frame.has_lost_blocks(ranked_view_->ranking())) best_ = nullptr;
  if ((best_ || members_.size() > 1) && !frame.keep_place(*ranked_view_, now)) return;
  if (best_) offer(id, best_, id, now);
  bool may_plan = true;
  step(id, may_plan, now);
  time_leaders(now);
  if (best_) FrameHandle::deliver(scheduler_, now);
}

void Audience::note_composing(FrameId id, const Picture& picture) {
  members_.at(id).composing.emplace(picture).parts = std::vector<PackedPart>();
}

void Audience::composed(FrameId id, Png png, std::shared_ptr<const PngParts> parts, Time now) {
  Member& member = members_.at(id);
  // Telling the scheduler of this picture may begin the next one.
  Picture made = std::exchange(member.composing, std::nullopt).value();
  const auto picture = std::make_shared<SharedPicture>(*FrameHandle::of(scheduler_, id), std::move(made),
                                                       std::move(png), std::move(parts), now);
  if (picture->is_lasting() && is_better(*picture, best_)) best_ = picture;
  if (is_better(*picture, member.held)) member.held = picture;
  if (member.missed) offer(id, std::exchange(member.missed, nullptr), id, now);
  if (members_.size() == 1) return;
  for (const auto& [other, unused] : members_) offer(other, picture, id, now);
  tick(now);
}

// Frames that have a picture go on from it one at a time, since each then plans a pass.
void Audience::tick(Time now) {
  bool may_plan = true, has_news = false;
  for (const auto& [id, member] : members_) {
    has_news |= member.has_news;
    if (member.is_idle || member.has_news) step(id, may_plan, now);
  }
  std::erase_if(members_, [&](const auto& entry) { return scheduler_.has_ended(entry.first); });
  time_leaders(now);
  if (has_news) FrameHandle::deliver(scheduler_, now);
}

bool Audience::is_better(const SharedPicture& picture, const std::shared_ptr<SharedPicture>& than) const {
  return !than || picture.is_better_than(*than, {*ranked_view_, timestep_, scheduler_.fleet(), picture.given().bias});
}

void Audience::offer(FrameId id, const std::shared_ptr<SharedPicture>& picture, FrameId from, Time now) {
  Member& member = members_.at(id);
  std::optional<FrameHandle> frame = FrameHandle::of(scheduler_, id);
  if (!frame || !is_better(*picture, member.held) || (member.held && member.held->given().is_last() && member.leader))
    return;
  if (member.composing) {
    if (picture->is_lasting() && is_better(*picture, member.missed)) member.missed = picture;
    return;
  }
  const bool was_applying = frame->is_applying();
  std::optional<Png> png = picture->png_for(*frame, from == member.leader ? member.joined : Time::max());
  if (!png || !frame->give(picture->given(), std::move(*png), now)) {
    // After a picture that was taken at another frame's deadline comes one at its own.
    member.goes_alone |= from == member.leader && !picture->given().source.has_timeouts;
    return;
  }
  member.is_idle = (member.is_idle || was_applying) && !picture->given().is_last();
  member.held = picture;
  member.has_news = true;
  served_ += !std::exchange(member.was_served, true);
}

void Audience::step(FrameId id, bool& may_plan, Time now) {
  Member& member = members_.at(id);
  std::optional<FrameHandle> frame = FrameHandle::of(scheduler_, id);
  if (!frame) return;
  const auto leader = members_.find(member.leader);
  const std::optional<Duration> too_short =
      leader == members_.end() ? std::nullopt : leader->second.stand_in->too_short();
  if (too_short && !member.held && frame->refuse_unless_it_has_over(*too_short, now)) return;
  if (!member.is_idle || follow(id, now)) {
    if (std::exchange(member.has_news, false) && !member.held->given().is_last()) frame->expect_better(now);
    return;
  }
  member.leader = 0;
  if (member.held && (frame->is_outdated() || !std::exchange(may_plan, false))) return;
  member.is_idle = false;
  member.span.from = now;
  if (!member.held) return scheduler_.ranked(id, ranked_view_, now);
  frame->draw_on(ranked_view_, member.held->given(), now);
}

// Tells whether it has a leader, or has found one.
bool Audience::follow(FrameId id, Time now) {
  Member& member = members_.at(id);
  const auto is_drawing = [&](FrameId other) {
    const std::optional<FrameHandle> frame = FrameHandle::of(scheduler_, other);
    return frame && frame->is_drawing();
  };
  if (member.goes_alone) return false;
  if (is_drawing(member.leader)) return true;
  if (member.span.length() < kShortestSpan) return false;
  for (const auto& [other_id, other] : members_) {
    if (other.is_idle || !other.span.stands_in_for(member.span) || !is_drawing(other_id)) continue;
    if (!other.stand_in) make_leader(other_id, FrameHandle::of(scheduler_, id)->user(), now);
    member.leader = other_id;
    member.joined = now;
    return true;
  }
  const auto is_applying = [&](FrameId other) {
    const std::optional<FrameHandle> frame = FrameHandle::of(scheduler_, other);
    return frame && frame->is_applying();
  };
  for (const auto& [other_id, other] : members_) {
    if (!member.awaited && other.span.stands_in_for(member.span) && is_applying(other_id)) member.awaited = other_id;
  }
  return is_applying(member.awaited);
}

// Its client becomes its first follower. Work for several users is on no one's share.
void Audience::make_leader(FrameId id, const std::string& follower, Time now) {
  Member& leader = members_.at(id);
  FrameHandle frame = *FrameHandle::of(scheduler_, id);
  leader.stand_in =
      std::make_unique<StandInClient>(scheduler_, frame.user() == follower ? follower : "", frame.link(), now);
  leader.was_served = true;
  members_.emplace(
      frame.move_to(leader.stand_in->stream()),
      Member{
          .span = leader.span, .leader = id, .joined = frame.times().arrived, .was_served = true, .held = leader.held});
}

// A leader ends with its last follower.
void Audience::time_leaders(Time now) {
  std::erase_if(members_, [&](const auto& leader) {
    std::optional<FrameHandle> frame =
        leader.second.stand_in ? FrameHandle::of(scheduler_, leader.first) : std::nullopt;
    if (!frame) return false;
    std::vector<FrameId> followers;
    Time last_joined;
    for (const auto& [id, member] : members_) {
      if (member.leader != leader.first || !member.is_idle || scheduler_.has_ended(id)) continue;
      followers.push_back(id);
      last_joined = std::max(last_joined, member.joined);
    }
    if (!followers.empty()) frame->draw_for(followers, last_joined, now);
    return followers.empty();
  });
}

}  // namespace dlvr
