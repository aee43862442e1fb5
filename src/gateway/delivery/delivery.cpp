#include "gateway/delivery/delivery.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Later frames' slots on the link may take this share of an admitted frame's time.
constexpr double kShareForLaterFrames = 0.25;
// A pass's PNG is kept so small that this share of the time that is left remains for drawing it.
constexpr double kShareForDrawing = 0.35;
// What a frame may keep for a send that stalls, besides twice what its delivery takes.
constexpr Duration kStallAllowance = 250ms;
// A PNG that has been made needs less of a margin than one that is planned.
constexpr double kMarginKept = 0.6;
// After this long with no newer request, a view is taken to have settled.
constexpr Duration kSettleTime = 300ms;
// A refusal that could have left at once must not be late for a hiccup of the gateway's.
constexpr Duration kTrialMargin = 50ms;
constexpr Duration kLongEncoderWait = 150ms, kLongTurn = 35ms;
// Shedding work shortens the turns at once, so an overload ends only when they have been short for a while.
constexpr Duration kShortTurn = 12ms, kOverloadEnds = 400ms, kOverloadMayLast = 1500ms;
// Long turns are not the doing of so few.
constexpr size_t kFewFrames = 4;

}  // namespace

void Delivery::open(StreamId stream, const std::string& user, const ClientLink& link) {
  streams_.emplace(stream, Stream{user, &link});
}

void Delivery::add(FrameId id, StreamId stream, const FrameRequest& request, bool has_seq, Time arrived, Time now) {
  if (frames_.empty()) tick(now);
  const Time due = arrived + std::chrono::milliseconds(request.limit_ms + kGraceMs);
  frames_.emplace(id, Frame{stream, {due, id}, Shot(request), arrived, has_seq});
  streams_.at(stream).newest = id;
  tick(ticked_);
}

void Delivery::release(FrameId id) {
  const Frame& frame = frames_.at(id);
  // A refusal is an answer too.
  if (frame.lacks_time || !is_outdated(frame)) streams_.at(frame.stream).owed_by = Time::max();
  outlet_.release(frame.ticket);
  encoder_.cancel(id);
  frames_.erase(id);
}

void Delivery::move(FrameId id, StreamId stream, FrameId copy_id) {
  Frame& frame = frames_.at(id);
  Frame& copy = frames_.emplace(copy_id, frame).first->second;
  copy.ticket.frame = streams_.at(copy.stream).newest = copy_id;
  copy.part_bytes = 0;
  copy.draws = false;
  outlet_.reserve(copy.ticket, slot_for(copy, copy.bytes));
  frame.stream = stream;
  frame.has_seq = frame.shows = false;
  streams_.at(stream).newest = id;
}

void Delivery::set_due(FrameId id, Time due) {
  Frame& frame = frames_.at(id);
  outlet_.release(frame.ticket);
  frame.ticket.due = due;
  outlet_.reserve(frame.ticket, slot_for(frame, frame.bytes));
}

// The link is taken to be as wide outwards as inwards, until sending shows that it is not. A client that has not met
// that limit puts it to the test.
void Delivery::tick(Time now) {
  const Duration gap = now - std::exchange(ticked_, now);
  reserve_.fade(gap);
  encoder_.fade(gap);
  if (frames_.empty()) return;
  reserve_.note_tick(gap);
  if (is_overloaded() ? reserve_.turn() > kShortTurn : reserve_.turn() > kLongTurn && frames_.size() > kFewFrames)
    overloaded_ = now;
  double shared = 0;
  for (const auto& [id, frame] : frames_) shared = std::max(shared, link_of(frame).shared_bytes_per_s());
  outlet_.set_rate(std::min(inward_(), shared), now);
}

// Gives how much too much of other frames' time that slot would take. If any, the frame keeps the slot that it had.
Duration Delivery::reserve(Frame& frame, size_t bytes) {
  std::vector<std::pair<Outlet::Ticket, Duration>> promises;
  for (const auto& [id, other] : frames_) {
    if (bytes > frame.bytes && other.most_pushed && !other.is_finished && other.ticket < frame.ticket)
      promises.emplace_back(other.ticket, std::max(*other.most_pushed, outlet_.pushed(other.ticket)));
  }
  outlet_.reserve(frame.ticket, slot_for(frame, bytes));
  Duration taken{};
  for (const auto& [other, most] : promises) taken = std::max(taken, outlet_.pushed(other) - most);
  if (taken > 0s) outlet_.reserve(frame.ticket, slot_for(frame, frame.bytes));
  if (taken == 0s) frame.bytes = bytes;
  return taken;
}

// For the pictures that are due before it: those in hand, and the first ones of the frames that have been admitted.
Duration Delivery::encoder_wait(const Frame& frame) const {
  double work = 0;
  for (const auto& [id, other] : frames_) {
    const bool is_owed = other.draws && !other.kept && !other.lacks_time && !is_outdated(other);
    if (other.ticket < frame.ticket && (is_owed || encoder_.has(id))) work += encoder_work(other, other.grid);
  }
  return encoder_.time_for(work);
}

Duration Delivery::admit(FrameId id, const Ranking& ranking, size_t lost_blocks, RayGrid grid, Duration drawing,
                         Time now) {
  Frame& frame = frames_.at(id);
  const ClientLink& link = link_of(frame);
  frame.shot.note_ranking(ranking, lost_blocks);
  const size_t bytes = sizes_.sketch_bytes(frame.shot, grid);
  frame.sample = {bytes, frame.grid = grid};
  frame.draws = drawing > 0s;
  const Duration taken = reserve(frame, bytes);
  frame.bytes = bytes;
  frame.most_pushed = from_seconds(kShareForLaterFrames * to_seconds(drawing_deadline(id) - now));

  // In a drag, the picture of an earlier view goes first.
  const auto is_earlier_view = [&](const auto& entry) {
    return entry.first < id && entry.second.stream == frame.stream;
  };
  const Duration earlier =
      std::ranges::any_of(frames_, is_earlier_view) ? link.least_time_to_send(bytes) - link.least_time_to_send(0) : 0s;
  const Time ready =
      std::max({now + std::max(drawing, encoder_wait(frame)) + compose_time(frame),
                now + std::max(link.least_time_to_drain(), earlier), outlet_.earliest_start(frame.ticket, now)}) +
      reserve_.margin();
  Duration lacking = ready - last_hope(frame, bytes);
  if (const Time owed_by = streams_.at(frame.stream).owed_by; owed_by != Time::max())
    lacking = std::max(lacking, ready + link.least_time_to_send(bytes) - owed_by);
  if (taken > 0s) lacking = std::max(lacking, taken);
  frame.lacks_time = lacking > 0s;
  return lacking;
}

std::optional<Time> Delivery::begin_trial(FrameId id, Duration lacking, Duration drawing, Time now) {
  Frame& frame = frames_.at(id);
  const Time end = last_refusal(id) - kTrialMargin;
  if (lacking >= time_for_larger_png(id) || now + drawing + compose_time(frame) > end || !can_refuse(id, end))
    return std::nullopt;
  reserve(frame, 0);
  return end;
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

// The PNG of the sparsest grid may be smaller than expected, so it is tried whatever that leaves.
RayGrid Delivery::expect_pass(FrameId id, RayGrid grid, Time now) {
  Frame& frame = frames_.at(id);
  const Time drawn = now + from_seconds(kShareForDrawing * to_seconds(frame.ticket.due - now));
  const auto has_room = [&](size_t bytes) {
    return drawn + reserve_.margin() <= latest_start(frame, bytes) && reserve(frame, bytes) == 0s;
  };
  while (!has_room(frame.shot.pass_bytes(frame.sample, grid))) {
    if (frame.shot.may_shrink && grid < frame.sample.grid) {
      ++grid;
    } else {
      reserve(frame, frame.sample.bytes);
      break;
    }
  }
  return frame.grid = grid;
}

Time Delivery::latest_start(const Frame& frame, size_t bytes) const {
  const Outlet::Slot slot = slot_for(frame, bytes);
  const Time own = outlet_.latest_start(frame.ticket, slot), owed_by = streams_.at(frame.stream).owed_by;
  return owed_by == Time::max() ? own : std::min(own, owed_by - slot.client_time);
}

// The same, if its link is as wide as it may be.
Time Delivery::last_hope(const Frame& frame, size_t bytes) const {
  return outlet_.latest_start(frame.ticket, {bytes, link_of(frame).least_time_to_send(bytes)});
}

// A picture with holes is worth nothing, so a frame with no PNG takes all the time that there may be. Any other keeps
// some for a send that stalls.
Time Delivery::drawing_deadline(FrameId id) const {
  const Frame& frame = frames_.at(id);
  const Duration needed = reserve_.margin() + compose_time(frame);
  if (!frame.kept) {
    // Later frames take no more than admission allowed them, for a measure of the link that may not last.
    const Duration alone = std::max(outlet_.time_for(frame.bytes), link_of(frame).least_time_to_send(frame.bytes));
    const Time least = frame.ticket.due - alone - from_seconds(kShareForLaterFrames * to_seconds(frame.time_allowed()));
    return std::max(last_hope(frame, frame.bytes), least) - needed;
  }
  const Duration for_stall = std::min(kStallAllowance, frame.time_allowed() / 4);
  return latest_start(frame, frame.bytes) - std::max(needed, for_stall + compose_time(frame) / 2);
}

Time Delivery::surely_up(FrameId id) const {
  const Frame& frame = frames_.at(id);
  return frame.ticket.due - kStallAllowance - link_of(frame).known_time_to_send(0) * 3 / 2;
}

// The picture is taken to have 3/4 of the bytes of the frame's last one.
Time Delivery::earliest_timeout(FrameId id) const {
  const Frame& frame = frames_.at(id);
  const size_t bytes = frame.sample.is_guess ? 0 : frame.sample.bytes;
  // A frame with no PNG has none to lose, and leaves no room for later frames.
  const Time last = frame.kept ? latest_start(frame, frame.bytes) - reserve_.margin()
                               : frame.ticket.due - link_of(frame).least_time_to_send(bytes) - Reserve::kSafety / 2;
  if (surely_up(id) + compose_time(frame) <= last) return surely_up(id);
  return frame.ticket.due - kStallAllowance - link_of(frame).known_time_to_send(bytes) * 3 / 2;
}

void Delivery::begin_composing(FrameId id, RayGrid grid, Time now) {
  encoder_.begin(id, encoder_work(frames_.at(id), grid), due(id), now);
}

void Delivery::end_composing(FrameId id, const Source& source, Time now) {
  reserve_.note_composed(frames_.at(id).shot.pixels(source.grid), encoder_.end(id, now));
}

bool Delivery::is_overloaded() const { return overloaded_ && ticked_ < *overloaded_ + kOverloadEnds; }

bool Delivery::stays_overloaded(Time until) const { return is_overloaded() && until < *overloaded_ + kOverloadMayLast; }

bool Delivery::is_pressed(FrameId id) const { return is_overloaded() || encoder_.wait(due(id)) > kLongEncoderWait; }

bool Delivery::make_room(FrameId id, size_t bytes, Time now) {
  Frame& frame = frames_.at(id);
  const Time free_at = outlet_.earliest_start(frame.ticket, now);
  return fits(frame, bytes, std::max(free_at - reserve_.margin() / 2, now)) && reserve(frame, bytes) == 0s;
}

bool Delivery::put(FrameId id, Png png, const Source& source, Time now) {
  Frame& frame = frames_.at(id);
  if (source.is_sketch && !source.has_timeouts) sizes_.note_sketch(frame.shot, source.grid, png.bytes);
  frame.sample = {png.bytes, source.grid, source.is_sketch, false};
  // No event rests on the link's width, since a client that once read slowly has made it seem narrow.
  const Duration delivery =
      now - source.taken + link_of(frame).known_time_to_send(source.says_time_is_up ? 0 : png.bytes);
  if ((source.has_timeouts || source.says_time_is_up) &&
      source.taken < frame.ticket.due - kStallAllowance - 2 * delivery) {
    reserve(frame, png.bytes);
    return false;
  }
  // Before its own deadline, only time that has really passed counts. Its link may be far wider than it has seemed.
  if (const Time sure = now + (now - source.taken);
      source.has_timeouts && source.is_anothers && sure < frame.ticket.due - kStallAllowance) {
    reserve(frame, png.bytes);
    if (sure + Outlet::kOverlap < drawing_deadline(id)) return false;
  }
  if (frame.kept && png.bytes > frame.kept->bytes && !make_room(id, png.bytes, now)) return false;
  if (!source.is_sketch || png.bytes > frame.bytes)
    outlet_.reserve(frame.ticket, slot_for(frame, frame.bytes = png.bytes));
  frame.kept = std::move(png);
  frame.shows = false;
  frame.is_finished = source.has_timeouts;
  return true;
}

bool Delivery::fits(const Frame& frame, size_t bytes, Time now) const {
  const Duration margin = from_seconds(kMarginKept * to_seconds(reserve_.margin()));
  return now + link_of(frame).time_to_drain() + margin <= latest_start(frame, bytes);
}

// A request that came just after this PNG had left could be neither refused nor answered in time.
bool Delivery::blocks_next_request(const Frame& frame, size_t bytes) const {
  const ClientLink& link = link_of(frame);
  const size_t next_bytes = sizes_.sketch_bytes(frame.shot, sparsest_grid(frame.shot.size));
  return frame.has_seq && link.time_to_send(bytes) - link.time_to_send(0) > kGraceMs * 1ms / 2 &&
         link.time_to_send(bytes + next_bytes) + Reserve::kSafety > frame.time_allowed();
}

// It must harm no later request, and its own ending must not be late for it.
bool Delivery::is_worth_showing(const Frame& outdated, Time now) const {
  const ClientLink& link = link_of(outdated);
  const size_t bytes = outdated.kept->bytes;
  const Duration on_link = link.time_to_drain() + link.time_to_send(bytes) - link.time_to_send(0);
  if (on_link <= Reserve::kSafety && now + on_link + Outlet::kOverlap < outdated.ticket.due) return true;
  const auto newest = frames_.find(streams_.at(outdated.stream).newest);
  if (newest != frames_.end() && !fits(newest->second, std::max(newest->second.bytes, bytes), now + on_link))
    return false;
  return fits(outdated, bytes, now) && !blocks_next_request(outdated, bytes);
}

bool Delivery::has_room_for_preview(const Frame& frame, Time now) const {
  const ClientLink& link = link_of(frame);
  const size_t final_bytes = std::max(frame.bytes, frame.shot.pass_bytes(frame.sample, frame.sample.grid));
  return now + link.time_to_drain() + link.time_to_send(frame.kept->bytes + final_bytes) + reserve_.margin() <=
         frame.ticket.due;
}

// Nothing if its PNG is not to leave yet.
std::optional<bool> Delivery::leaves_as_final(const Frame& frame, Time now) const {
  if (is_outdated(frame)) return frame.is_finished;
  const size_t bytes = frame.kept->bytes;
  if (!fits(frame, bytes, now + 2 * Outlet::kOverlap)) return true;
  if (!frame.is_finished) return frame.shows && has_room_for_preview(frame, now) ? std::optional(false) : std::nullopt;
  return now < frame.arrived + kSettleTime && blocks_next_request(frame, bytes) ? std::nullopt : std::optional(true);
}

std::optional<Delivery::Departure> Delivery::take(Time now) {
  std::vector<std::pair<Frame*, bool>> ready;  // The oldest frame first.
  for (auto& [id, frame] : frames_) {
    if (!frame.kept) continue;
    if (is_outdated(frame) && !is_worth_showing(frame, now)) return supersede(frame, now);
    const std::optional<bool> final = leaves_as_final(frame, now);
    if (final && link_of(frame).time_to_drain() <= Outlet::kOverlap &&
        outlet_.may_leave(frame.ticket, slot_for(frame, frame.kept->bytes), *final || is_outdated(frame),
                          reserve_.margin(), now))
      ready.emplace_back(&frame, *final);
  }
  if (ready.empty()) return std::nullopt;

  // The most pressing stream goes, with its newest picture.
  const StreamId pressing =
      std::ranges::min(ready, {}, [](const auto& one) { return one.first->ticket; }).first->stream;
  const auto [frame, final] =
      *std::ranges::find(ready | std::views::reverse, pressing, [](const auto& one) { return one.first->stream; });
  frame->shows = false;
  Stream& stream = streams_.at(frame->stream);
  stream.sent_by = outlet_.note_sent(frame->ticket, frame->kept->bytes, now);
  stream.owed_by = Time::max();
  return Departure{frame->ticket.frame, final, frame->kept->assemble(final)};
}

Delivery::Departure Delivery::supersede(const Frame& frame, Time now) {
  Stream& stream = streams_.at(frame.stream);
  const bool can_still_come =
      now + link_of(frame).time_to_send(frame.kept->bytes) + reserve_.margin() < frame.ticket.due;
  if (stream.sent_by < frame.arrived && can_still_come && frames_.contains(stream.newest))
    stream.owed_by = std::min(stream.owed_by, frame.ticket.due);
  return {frame.ticket.frame};
}

Duration Delivery::lateness(FrameId id, Time now) const {
  const Frame& frame = frames_.at(id);
  return frame.kept ? now - last_hope(frame, frame.kept->bytes) : 0s;
}

Duration Delivery::time_for_larger_png(FrameId id) const {
  const Frame& frame = frames_.at(id);
  const auto time_for = [&](size_t bytes) {
    return std::max(outlet_.time_for(bytes), link_of(frame).time_to_send(bytes));
  };
  return time_for(2 * frame.bytes) - time_for(frame.bytes);
}

Time Delivery::last_refusal(FrameId id) const {
  const Frame& frame = frames_.at(id);
  return frame.arrived + kGraceMs * 1ms - link_of(frame).time_to_ask() - reserve_.notice_margin();
}

Time Delivery::last_notice(FrameId id) const {
  const Frame& frame = frames_.at(id);
  const Duration way = link_of(frame).least_time_to_send(0) + Outlet::kOverlap;
  // A picture that is on its way may be the only one that its stream gets in time.
  if (frame.kept || encoder_.has(id)) return frame.ticket.due - std::max(Reserve::kSafety / 2, way);
  return frame.ticket.due - std::max(Reserve::kSafety / 2, way + reserve_.margin() - Reserve::kSafety);
}

bool Delivery::can_refuse(FrameId id, Time now) const {
  const Stream& stream = streams_.at(frames_.at(id).stream);
  return std::max(now + stream.link->time_to_drain(), stream.sent_by) <= last_refusal(id);
}

}  // namespace dlvr
