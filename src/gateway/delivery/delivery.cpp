// A frame's times and reservations. departures.cpp has what leaves, and when.
#include "gateway/delivery/delivery.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Later frames' slots on the link may take this share of an admitted frame's time. Beyond it they are refused.
constexpr double kShareForLaterFrames = 0.25;

// How much larger the final picture is expected to be: than the floor, and than a later draft.
constexpr double kFloorGrowth = 1.3, kDraftGrowth = 1.1;

constexpr Duration kHolesDraftGap = 250ms;

constexpr double kLeastHugePixels = 4e6;

// A PNG that may be smaller is made so small that, at a byte a pixel, it is sent in this share of its frame's time.
constexpr double kShareForSending = 0.3;

// What a frame may keep for a send that stalls, besides twice what its delivery takes.
constexpr Duration kStallAllowance = 250ms;

}  // namespace

void Delivery::open(StreamId stream, const std::string& user, const ClientLink& link) {
  streams_.emplace(stream, Stream{user, &link});
}

// The link is taken to be as wide outwards as inwards, until sending shows that it is not. A client that has not met
// that limit puts it to the test.
void Delivery::note_rate(Time now) {
  double shared = 0;
  for (const auto& [id, frame] : frames_) shared = std::max(shared, link_of(frame).shared_bytes_per_s());
  outlet_.set_rate(std::min(inward_(), shared), now);
}

void Delivery::add(FrameId id, StreamId stream, const FrameRequest& request, bool has_seq, Time arrived, Time now) {
  if (frames_.empty()) tick(now);
  const Time due = arrived + std::chrono::milliseconds(request.limit_ms + kGraceMs);
  Frame& frame = frames_.emplace(id, Frame{stream, {due, id}, Shot(request), arrived, has_seq}).first->second;
  frame.bytes = sizes_.floor_bytes(frame.shot);
  streams_.at(stream).newest = id;
  note_rate(now);
}

RayGrid Delivery::shrink_to_link(FrameId id, Size pixels) {
  Frame& frame = frames_.at(id);
  const ClientLink& link = link_of(frame);
  const Duration most = from_seconds(kShareForSending * to_seconds(frame.time_allowed()));
  for (RayGrid grid = 0;; ++grid) {
    frame.shot.pixels = fewer_rays_of(pixels, grid).value_or(pixels).area();
    const Duration sending = std::max(link.least_time_to_send(frame.shot.pixels) - link.least_time_to_send(0),
                                      outlet_.time_for(frame.shot.pixels));
    if (sending <= most || grid == sparsest_grid(pixels)) return grid;
  }
}

Duration Delivery::admit(FrameId id, const Ranking& ranking, size_t lost_blocks, Duration floor_time, Time now) {
  Frame& frame = frames_.at(id);
  frame.shot.blocks = ranking.size();
  frame.shot.lost_blocks = lost_blocks;
  frame.shot.tinted = std::transform_reduce(ranking.begin(), ranking.end(), 0.0, std::plus(),
                                            [](const RankedBlock& block) { return block.pixels; });
  frame.shot.detail = std::transform_reduce(ranking.begin(), ranking.end(), 0.0, std::plus(),
                                            [](const RankedBlock& block) { return block.error[kCoarsest]; });
  frame.bytes = sizes_.floor_bytes(frame.shot);
  std::vector<std::pair<Outlet::Ticket, Duration>> promises;
  for (const auto& [other_id, other] : frames_) {
    if (!other.most_pushed || other.composing.contains(PngKind::final) || other.made.contains(PngKind::final)) continue;
    promises.emplace_back(other.ticket, std::max(*other.most_pushed, outlet_.pushed(other.ticket)));
  }
  outlet_.reserve(frame.ticket, slot_for(frame, expected_png_bytes(id)));
  frame.most_pushed = from_seconds(kShareForLaterFrames * to_seconds(drawing_deadline(id) - now));

  // In a drag, the picture of an earlier view goes first.
  const auto is_earlier_view = [&](const auto& entry) {
    return entry.first < id && entry.second.stream == frame.stream;
  };
  const Duration earlier = std::ranges::any_of(frames_, is_earlier_view)
                               ? link_of(frame).time_to_send(frame.bytes) - link_of(frame).time_to_send(0)
                               : 0s;
  const Time ready =
      std::max({now + floor_time + compose_time(frame), now + std::max(link_of(frame).time_to_drain(), earlier),
                outlet_.earliest_start(frame.ticket, now)});
  Duration lacking = ready + reserve_.margin() -
                     outlet_.latest_start(frame.ticket, {frame.bytes, link_of(frame).least_time_to_send(frame.bytes)});
  if (const Time owed_by = streams_.at(frame.stream).owed_by; owed_by != Time::max()) {
    lacking = std::max(lacking, ready + reserve_.margin() + link_of(frame).time_to_send(frame.bytes) - owed_by);
  }
  for (const auto& [other, most] : promises) {
    if (const Duration taken = outlet_.pushed(other) - most; taken > 0s) lacking = std::max(lacking, taken);
  }
  frame.lacks_time = lacking > 0s;
  return lacking;
}

bool Delivery::hold(FrameId id, double bytes) {
  Frame& frame = frames_.at(id);
  const std::string& user = streams_.at(frame.stream).user;
  double users = 0, all = 0;
  bool is_oldest = true;
  for (const auto& [other_id, other] : frames_) {
    if (other_id == id || other.part_bytes == 0) continue;
    all += other.part_bytes;
    if (user.empty() ? other.stream != frame.stream : streams_.at(other.stream).user != user) continue;
    users += other.part_bytes;
    is_oldest &= id < other_id;
  }
  // One frame of each user always goes on, or they could wait for each other. Small frames pass large ones.
  const bool is_small = bytes <= kUserPartBytes / 16;
  const bool has_room = users + bytes <= kUserPartBytes && all + bytes <= kAllPartBytes;
  const bool goes_on = is_oldest && (frame.part_bytes > 0 || all < kAllPartBytes);
  if (bytes > frame.part_bytes && !is_small && !has_room && !goes_on) return false;
  frame.part_bytes = bytes;
  return true;
}

size_t Delivery::expected_png_bytes(FrameId id) const {
  const Frame& frame = frames_.at(id);
  if (frame.made.contains(PngKind::final)) return frame.bytes;
  return std::min<size_t>((frame.evidence == Evidence::refinement ? kDraftGrowth : kFloorGrowth) * frame.bytes,
                          frame.shot.most_bytes());
}

Duration Delivery::floor_lacks(FrameId id, Time now) const {
  const Frame& frame = frames_.at(id);
  return frame.floor_bytes ? now - last_hope(frame, frame.floor_bytes) : 0s;
}

Duration Delivery::time_for_larger_floor(FrameId id) const {
  const Frame& frame = frames_.at(id);
  const auto time_for = [&](size_t bytes) {
    return std::max(outlet_.time_for(bytes), link_of(frame).time_to_send(bytes));
  };
  return time_for(2 * frame.bytes) - time_for(frame.bytes);
}

Outlet::Slot Delivery::slot_for(const Frame& frame, size_t bytes) const {
  return {bytes, link_of(frame).time_to_send(bytes)};
}

Time Delivery::latest_start(const Frame& frame, size_t bytes) const {
  const Outlet::Slot slot = slot_for(frame, bytes);
  const Time own = outlet_.latest_start(frame.ticket, slot), owed_by = streams_.at(frame.stream).owed_by;
  return owed_by == Time::max() ? own : std::min(own, owed_by - slot.client_time);
}

// As latest_start, if its link were as wide as it may be, and it went before all others but those whose floors may be
// late too. Those come in crowds, and cannot all have the same last moment. They take no more of its time than
// admission allowed them: beyond that it would end with no picture, for a measure of the link that may not last.
// A short draft need not heed long slots, since it can go ahead of such a PNG when that is about to leave.
Time Delivery::last_hope(const Frame& frame, size_t bytes) const {
  const bool has_draft = frame.made.contains(PngKind::draft) || frame.composing.contains(PngKind::draft);
  const bool slips_ahead = has_draft && outlet_.time_for(bytes) <= kShortPng;
  const auto is_late = [&](FrameId id) {
    const Frame& other = frames_.at(id);
    return other.may_be_late && !(slips_ahead && has_long_slot(other));
  };
  const Outlet::Slot slot{bytes, link_of(frame).least_time_to_send(bytes)};
  const Time alone = frame.ticket.due - std::max(outlet_.time_for(bytes), slot.client_time);
  return std::max(outlet_.latest_start(frame.ticket, slot, is_late),
                  alone - from_seconds(kShareForLaterFrames * to_seconds(frame.time_allowed())));
}

// Long slots of later frames would end it early, which a draft may prevent.
bool Delivery::is_crowded_out(const Frame& frame) const {
  return frame.is_floor_late &&
         std::ranges::any_of(frames_,
                             [&](const auto& entry) {
                               const Frame& other = entry.second;
                               return other.may_be_late && frame.ticket < other.ticket && has_long_slot(other);
                             }) &&
         outlet_.pushed(frame.ticket) >= kLongSlot;
}

Time Delivery::deadline_for(const Frame& frame, size_t bytes) const {
  return latest_start(frame, bytes) - reserve_.margin() - compose_time(frame);
}

// The time kept for that is worth measuring with a draft.
bool Delivery::is_slow_to_compose(const Frame& frame) const {
  return frame.shot.pixels >= kLeastHugePixels && reserve_.compose_time(frame.shot.pixels) > 2 * Reserve::kSafety;
}

// The gateway's figure is for the worst of all pictures. With a draft to fall back on, a huge frame goes by its own.
Duration Delivery::compose_time(const Frame& frame) const {
  const Duration usual = reserve_.compose_time(frame.shot.pixels);
  const bool has_own = frame.shot.pixels >= kLeastHugePixels && frame.made.contains(PngKind::draft);
  return has_own ? std::min(usual, 2 * frame.longest_draft + Outlet::kOverlap) : usual;
}

// Otherwise the frame keeps the time for the largest possible PNG. A draft has to gain more than it costs. Until the
// floor has been composed, its size is only a cautious guess.
bool Delivery::is_worth_drafting(const Frame& frame) const {
  const size_t least_bytes = frame.floor_bytes ? frame.bytes : 0;
  const Duration doubt = latest_start(frame, least_bytes) - latest_start(frame, frame.shot.most_bytes());
  if (is_slow_to_compose(frame) || is_crowded_out(frame)) return true;
  if (deadline_for(frame, frame.shot.most_bytes()) < earliest_timeout(frame.ticket.frame)) return true;
  return doubt > std::min(Reserve::kSafety, frame.time_allowed() / 20) + compose_time(frame);
}

// It holds if the final picture has 3/4 of the bytes of the frame's last one, and takes half as long to compose. Of any
// but a huge picture, that time is mostly waiting for a thread, and says nothing of the next.
Time Delivery::earliest_timeout(FrameId id) const {
  const Frame& frame = frames_.at(id);
  const Duration composing = frame.shot.pixels >= kLeastHugePixels ? frame.last_compose : 0s;
  return frame.ticket.due - kStallAllowance - composing -
         link_of(frame).known_time_to_send(frame.last_png_bytes) * 3 / 2;
}

Time Delivery::drawing_deadline(FrameId id) const {
  const Frame& frame = frames_.at(id);
  size_t bytes = expected_png_bytes(id);
  if (frame.evidence == Evidence::none) bytes = is_worth_drafting(frame) ? frame.bytes : frame.shot.most_bytes();
  Time deadline = deadline_for(frame, bytes);
  // A picture with holes is worth nothing, so a late floor gets all the time that there may be. It may yet be smaller
  // than was feared, and meanwhile there is a draft to fall back on.
  if (frame.is_floor_late) {
    const auto draft = frame.made.find(PngKind::draft);
    if (is_worth_drafting(frame) || draft != frame.made.end()) {
      bytes = draft == frame.made.end() ? 0 : kDraftGrowth * draft->second.size();
    }
    deadline = last_hope(frame, bytes) - reserve_.margin() - compose_time(frame);
  }
  // A frame with little time cannot afford the whole allowance for loss. Nor can one that keeps much for the loop's
  // lag.
  const Duration for_much_lag = std::max<Duration>(reserve_.margin() - Reserve::kSafety * 5 / 4, 0s);
  const Duration for_loss = std::max<Duration>(link_of(frame).time_to_mend() - for_much_lag, 0s);
  const Time cautious = deadline - std::min(for_loss, std::max(deadline - frame.arrived, Duration()) / 8);
  // With a draft to fall back on, it can risk what a made PNG does not need of its margins.
  const Duration spare = from_seconds((1 - kMarginKept) * to_seconds(reserve_.margin() + compose_time(frame)));
  return std::max(cautious,
                  std::min(deadline + (frame.made.contains(PngKind::draft) ? spare : 0s), earliest_timeout(id)));
}

// One that is being made counts.
bool Delivery::has_whole_draft(const Frame& frame) const {
  return frame.evidence >= Evidence::floor ||
         (frame.composing.contains(PngKind::draft) && frame.drafting >= Evidence::floor);
}

// Until then even the largest possible PNG would arrive, behind what its link is still sending.
Time Delivery::last_safe_moment(const Frame& frame) const {
  return deadline_for(frame, frame.shot.most_bytes()) - link_of(frame).time_to_drain();
}

// The first draft comes while the largest possible PNG would still arrive, or else it is the floor.
Delivery::Draft Delivery::wants_draft(FrameId id, bool is_floor_over, Time now) {
  using enum PngKind;
  Frame& frame = frames_.at(id);
  frame.may_be_late = !is_floor_over || frame.is_floor_late || frame.is_draft_unfinished;
  if (!is_floor_over) {
    frame.is_floor_late |= now + 2 * compose_time(frame) >= drawing_deadline(id);
  } else if (frame.drafting == Evidence::none || frame.evidence >= Evidence::floor) {
    frame.is_floor_late = false;
  }
  if (frame.composing.contains(draft) || frame.composing.contains(final) || frame.made.contains(final)) {
    return Draft::none;
  }
  const auto ask = [&](Draft wanted, Evidence evidence) {
    frame.drafting = evidence;
    return wanted;
  };
  if (frame.evidence == Evidence::holes) {
    if (is_floor_over) return ask(Draft::floor, Evidence::floor);
    return now < frame.next_draft ? Draft::none : ask(Draft::floor, Evidence::holes);
  }
  if (frame.evidence != Evidence::none) {
    return now < frame.next_draft || is_outdated(frame) ? Draft::none : ask(Draft::best, Evidence::refinement);
  }
  if (!is_worth_drafting(frame)) return Draft::none;
  if (!is_floor_over) return frame.is_floor_late ? ask(Draft::floor, Evidence::holes) : Draft::none;
  const Time safe = last_safe_moment(frame);
  const bool lets_preview_go =
      frame.has_seq && (!frame.floor_bytes || frame.made.contains(preview)) && !has_room_for(frame, frame.bytes, now);
  if (now > safe || lets_preview_go) return ask(Draft::floor, Evidence::floor);
  const Duration ahead = is_slow_to_compose(frame) ? compose_time(frame) : Reserve::kSafety / 2;
  return now + ahead > safe ? ask(Draft::best, Evidence::refinement) : Draft::none;
}

bool Delivery::needs_floor(FrameId id, Time at) const {
  const Frame& frame = frames_.at(id);
  return !has_whole_draft(frame) && is_worth_drafting(frame) && at > last_safe_moment(frame);
}

void Delivery::begin_compose(FrameId id, PngKind kind, double pixels, Time now) {
  frames_.at(id).composing[kind] = {now, pixels};
}

void Delivery::put(Png png, Time now) {
  Frame& frame = frames_.at(png.frame);
  const size_t bytes = png.bytes.size();
  const auto [since, pixels] = frame.composing.extract(png.kind).mapped();
  reserve_.note_composed(pixels, now - since);
  frame.last_png_bytes = bytes;
  frame.last_compose = now - since;
  if (png.kind == PngKind::draft) {
    frame.evidence = frame.drafting;
    frame.longest_draft =
        std::max(frame.longest_draft, from_seconds(to_seconds(now - since) * frame.shot.pixels / pixels));
  }
  const size_t full_bytes = frame.shot.bytes_at_full_size(bytes, pixels);
  const bool is_floor =
      png.kind == PngKind::preview || (png.kind == PngKind::draft && frame.evidence == Evidence::floor);
  if (is_floor) {
    frame.floor_bytes = bytes;
    sizes_.note_floor(frame.shot, frame.full_floor_bytes = full_bytes);
  }
  const bool is_refined = frame.evidence == Evidence::refinement;
  const bool is_news = png.kind == PngKind::final || (is_refined ? png.kind == PngKind::draft : is_floor);
  if (is_news && !frame.made.contains(PngKind::final)) frame.bytes = png.kind == PngKind::final ? bytes : full_bytes;

  // A whole floor is worth the risk of having no margin.
  std::string& kept = frame.made[png.kind];
  const bool is_in_time = is_floor ? now <= last_hope(frame, bytes) : fits(frame, bytes, now);
  if (kept.empty() || is_in_time || bytes <= kept.size()) {
    kept = std::move(png.bytes);
    if (png.kind == PngKind::draft) frame.is_draft_unfinished = frame.evidence == Evidence::holes;
  }
  if (frame.most_pushed) outlet_.reserve(frame.ticket, slot_for(frame, expected_png_bytes(png.frame)));
  // Drafts come ever closer together towards the deadline, and take at most a third of a composer's time.
  if (png.kind == PngKind::draft) {
    frame.next_draft = now + std::max({(drawing_deadline(png.frame) - now) / 3, 2 * compose_time(frame),
                                       frame.is_floor_late ? kHolesDraftGap : 0s});
  }
}

void Delivery::release(FrameId id) {
  const Frame& frame = frames_.at(id);
  // A refusal is an answer too.
  if (frame.lacks_time || !is_outdated(frame)) streams_.at(frame.stream).owed_by = Time::max();
  outlet_.release(frame.ticket);
  frames_.erase(id);
}

void Delivery::tick(Time now) {
  const Duration gap = now - std::exchange(ticked_, now);
  reserve_.fade(gap);
  if (frames_.empty()) return;
  reserve_.note_tick(gap);
  note_rate(now);
}

Time Delivery::last_refusal(FrameId id) const {
  const Frame& frame = frames_.at(id);
  return frame.arrived + kGraceMs * 1ms - link_of(frame).time_to_ask() - reserve_.notice_margin();
}

bool Delivery::can_refuse(FrameId id, Time now) const {
  const Stream& stream = streams_.at(frames_.at(id).stream);
  return std::max(now + stream.link->time_to_drain(), stream.sent_by) <= last_refusal(id);
}

// PNGs that wait for their own clients are no burden on it.
Duration Delivery::backlog(Time now) const {
  double bytes = 0;
  for (const auto& [id, frame] : frames_) {
    const bool waits = frame.made.contains(PngKind::final) || frame.made.contains(PngKind::preview);
    if (waits && link_of(frame).time_to_drain() <= Outlet::kOverlap) bytes += frame.bytes;
  }
  return std::max(outlet_.sent_by(), now) - now + outlet_.time_for(bytes);
}

}  // namespace dlvr
