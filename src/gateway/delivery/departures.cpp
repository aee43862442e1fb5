// Which picture of a frame leaves, and when.
#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "gateway/delivery/delivery.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A preview is not worth making other frames wait on the link for longer.
constexpr Duration kLongestPreviewWait = 150ms;
// After this long with no newer request, a view is taken to have settled.
constexpr Duration kSettleTime = 300ms;

}  // namespace

bool Delivery::fits(const Frame& frame, size_t bytes, Time now) const {
  const Duration margin = from_seconds(kMarginKept * to_seconds(reserve_.margin()));
  return now + link_of(frame).time_to_drain() + margin <= latest_start(frame, bytes);
}

// A request that came just after this PNG had left could be neither refused nor answered in time.
bool Delivery::blocks_next_request(const Frame& frame, size_t bytes) const {
  const ClientLink& link = link_of(frame);
  const Duration both = link.time_to_send(bytes + sizes_.floor_bytes(frame.shot));
  return frame.has_seq && link.time_to_send(bytes) - link.time_to_send(0) > kGraceMs * 1ms / 2 &&
         both + Reserve::kSafety > frame.time_allowed();
}

// With no draft to fall back on, the final picture must be able to follow whatever its size.
bool Delivery::has_room_for(const Frame& frame, size_t preview_bytes, Time now) const {
  const size_t final_bytes =
      has_whole_draft(frame) ? kMostGrowth * std::max(preview_bytes, frame.full_floor_bytes) : frame.shot.most_bytes();
  const Duration both = link_of(frame).time_to_send(preview_bytes + final_bytes);
  return now + link_of(frame).time_to_drain() + both + reserve_.margin() <= frame.ticket.due;
}

bool Delivery::has_room_for_preview(FrameId id, Time now) const {
  const Frame& frame = frames_.at(id);
  return backlog(now) < kLongestPreviewWait && has_room_for(frame, frame.bytes, now);
}

// Only the end of its time excuses a picture's holes. Until then the link may yet turn out wide enough for a whole one.
bool Delivery::holds_back_draft(const Frame& frame, Time now) const {
  return frame.is_draft_unfinished && fits(frame, frame.made.at(PngKind::draft).size(), now + Outlet::kOverlap);
}

std::optional<PngKind> Delivery::choose(const Frame& frame, Time now) const {
  using enum PngKind;
  const auto size = [&](PngKind kind) { return frame.made.at(kind).size(); };
  const bool has_draft = frame.made.contains(draft);
  std::optional<PngKind> kind;
  if (frame.made.contains(final)) {
    const bool is_too_large = !fits(frame, size(final), now);
    if (is_too_large && frame.composing.contains(draft) && (!has_draft || frame.is_draft_unfinished))
      return std::nullopt;
    const Duration least = std::max(outlet_.time_for(size(final)), link_of(frame).known_time_to_send(size(final)));
    const bool beats_holes = frame.is_draft_unfinished && now + least <= frame.ticket.due;
    kind = is_too_large && has_draft && size(draft) < size(final) && !beats_holes ? draft : final;
    if (kind == draft && holds_back_draft(frame, now)) return std::nullopt;
  } else if (has_draft && !fits(frame, size(draft), now + Outlet::kOverlap)) {
    if (frame.evidence != Evidence::holes || now + reserve_.margin() / 2 > last_hope(frame, size(draft))) kind = draft;
  }
  if (!kind) {
    const bool shows = frame.made.contains(preview) && has_room_for(frame, size(preview), now);
    return shows ? std::optional(preview) : std::nullopt;
  }
  const bool may_be_a_drag = now < frame.arrived + kSettleTime && fits(frame, size(*kind), now + 2 * Outlet::kOverlap);
  return may_be_a_drag && blocks_next_request(frame, size(*kind)) ? std::nullopt : kind;
}

// An outdated view's picture is sent only if it harms no later request, and if its own ending is not late for it.
std::optional<PngKind> Delivery::choose_outdated(const Frame& frame, Time now) const {
  using enum PngKind;
  const ClientLink& link = link_of(frame);
  const auto newest = frames_.find(streams_.at(frame.stream).newest);
  std::optional<PngKind> otherwise;
  for (const PngKind kind : {final, preview, draft}) {
    const auto png = frame.made.find(kind);
    if (png == frame.made.end() || (kind == draft && holds_back_draft(frame, now))) continue;
    otherwise = superseded;
    const size_t bytes = png->second.size();
    const Duration on_link = link.time_to_drain() + link.time_to_send(bytes) - link.time_to_send(0);
    if (on_link <= Reserve::kSafety && now + on_link + Outlet::kOverlap < frame.ticket.due) return kind;
    const bool harms_newest = newest != frames_.end() && !fits(newest->second, newest->second.bytes, now + on_link);
    if (!harms_newest && fits(frame, bytes, now) && !blocks_next_request(frame, bytes)) return kind;
  }
  return otherwise;
}

// A frame that is waiting for its floor with a short draft, which would be late behind this PNG.
Delivery::Frame* Delivery::slips_ahead_of(const Frame& frame, size_t bytes, Time now) {
  if (!has_long_slot(frame)) return nullptr;
  const Time free_again = std::max(outlet_.sent_by(), now) + outlet_.time_for(bytes);
  for (auto& [id, other] : frames_) {
    const auto draft = other.made.find(PngKind::draft);
    if (other.stream == frame.stream || frame.ticket < other.ticket || draft == other.made.end() || !other.may_be_late)
      continue;
    const size_t short_bytes = draft->second.size();
    if (outlet_.time_for(short_bytes) <= kShortPng && link_of(other).time_to_drain() <= Outlet::kOverlap &&
        free_again + reserve_.margin() / 2 > last_hope(other, short_bytes))
      return &other;
  }
  return nullptr;
}

std::optional<Delivery::Png> Delivery::take(Time now) {
  std::vector<std::pair<Frame*, PngKind>> ready;  // The oldest frame first.
  for (auto& [id, frame] : frames_) {
    if (frame.made.empty()) continue;
    const std::optional<PngKind> kind = is_outdated(frame) ? choose_outdated(frame, now) : choose(frame, now);
    if (kind == PngKind::superseded) return give_up(frame, now);
    if (kind && link_of(frame).time_to_drain() <= Outlet::kOverlap &&
        outlet_.may_leave(frame.ticket, slot_for(frame, frame.made.at(*kind).size()), kind != PngKind::preview,
                          reserve_.margin(), now)) {
      ready.emplace_back(&frame, *kind);
    }
  }
  if (ready.empty()) return std::nullopt;
  // The most pressing stream goes, with its newest picture.
  const auto ticket_of = [](const auto& choice) { return choice.first->ticket; };
  const StreamId pressing = std::ranges::min(ready, {}, ticket_of).first->stream;
  auto [frame, kind] = *std::ranges::find(ready | std::views::reverse, pressing,
                                          [](const auto& choice) { return choice.first->stream; });
  if (Frame* ahead = slips_ahead_of(*frame, frame->made.at(kind).size(), now)) {
    frame = ahead;
    kind = PngKind::draft;
  }

  Png png{frame->ticket.frame, kind == PngKind::preview ? kind : PngKind::final, std::move(frame->made.at(kind)),
          kind == PngKind::draft && std::exchange(frame->is_draft_unfinished, false)};
  frame->made.erase(kind);
  const Time sent_by = outlet_.note_sent(frame->ticket, png.bytes.size(), now);
  // After PNGs in a row the link may be behind its forecast, and the next would share it with this one's end.
  if (png.kind == PngKind::final && sent_by + reserve_.margin() / 2 > frame->ticket.due)
    outlet_.keep_clear_until(frame->ticket.due);
  Stream& stream = streams_.at(frame->stream);
  stream.sent_by = sent_by;
  stream.owed_by = Time::max();
  return png;
}

Delivery::Png Delivery::give_up(const Frame& frame, Time now) {
  Stream& stream = streams_.at(frame.stream);
  const bool can_still_come = now + link_of(frame).time_to_send(frame.bytes) + reserve_.margin() < frame.ticket.due;
  if (stream.sent_by < frame.arrived && can_still_come && frames_.contains(stream.newest)) {
    stream.owed_by = std::min(stream.owed_by, frame.ticket.due);
  }
  return {frame.ticket.frame, PngKind::superseded};
}

}  // namespace dlvr
