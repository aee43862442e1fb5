// A frame's way out, from the moment its picture is taken to the client's last byte. It says how much of a frame's
// time is left for drawing, and when each PNG leaves. It does no I/O and reads no clock.
//
// A PNG's size is known only once it is made. Where the largest possible one would cost real time, the frame makes
// drafts while it is drawn. The last draft sizes the PNG, and is sent in its place if the PNG is too large or too late.
#pragma once

#include <functional>
#include <map>

#include "common/view/ray_grid.h"
#include "gateway/delivery/client_link.h"
#include "gateway/delivery/outlet.h"
#include "gateway/delivery/png_kind.h"
#include "gateway/delivery/png_sizes.h"
#include "gateway/delivery/reserve.h"
#include "image/score/ranking.h"

namespace dlvr {

using StreamId = uint64_t;

// For each frame, call add, admit, begin_compose and put for each picture, and release, in that order.
class Delivery {
 public:
  struct Png {
    FrameId frame = 0;
    PngKind kind = PngKind::final;
    std::string bytes;
    bool is_unfinished = false;  // No whole picture can be in time. This draft of one is not to be shown.
  };

  enum class Draft { none, floor, best };

  // What the frames of one user, and of all users, may hold in partial images.
  static constexpr double kUserPartBytes = 512 << 20, kAllPartBytes = 4 * kUserPartBytes;

  // `inward` gives the measured rate of the gateway's incoming link, in bytes a second.
  explicit Delivery(std::function<double()> inward) : inward_(std::move(inward)) {}

  // An empty user has a share for each stream.
  void open(StreamId stream, const std::string& user, const ClientLink& link);
  // Release its frames first.
  void close(StreamId stream) { streams_.erase(stream); }

  // Takes nothing from other frames yet. More requests may follow it on its stream only if it `has_seq`.
  void add(FrameId frame, StreamId stream, const FrameRequest& request, bool has_seq, Time arrived, Time now);
  // For a frame whose PNGs have a pixel for each ray, before it is admitted. Gives the densest grid that leaves most of
  // its time for drawing, and takes that for its size from now on.
  RayGrid shrink_to_link(FrameId frame, Size pixels);
  // Reserves its place on the way out. Gives how much longer its limit would have to be for its floor, which needs
  // `floor_time` to be drawn, to arrive in time and hurt no admitted frame. If that is above zero, refuse the frame.
  Duration admit(FrameId frame, const Ranking& ranking, size_t lost_blocks, Duration floor_time, Time now);
  // Whether it may come to hold so many bytes of partial images in all. If so they are counted until its release, and
  // if not it has to wait. A user's frame that is alone in holding any always may.
  bool hold(FrameId frame, double bytes);

  // When its picture must be taken. Ask again at every tick: the answer may move later as well as earlier.
  Time drawing_deadline(FrameId frame) const;
  // From when its time can be said to have run out, by what has been measured of its way out. A drawing deadline before
  // this rests on a guess.
  Time earliest_timeout(FrameId frame) const;
  // Ask at every tick, even while its floor has holes, and make that draft at once, even if the frame then ends.
  Draft wants_draft(FrameId frame, bool is_floor_over, Time now);
  // Whether a picture taken `at` that time could be too large, with no draft to fall back on. Then the frame must not
  // end before its floor is over.
  bool needs_floor(FrameId frame, Time at) const;
  // Whether a preview of it would delay no final picture, its own included.
  bool has_room_for_preview(FrameId frame, Time now) const;
  // When it must be at the client.
  Time due(FrameId frame) const { return frames_.at(frame).ticket.due; }

  // A picture has been taken, and its PNG is being made. A preview is always the floor.
  void begin_compose(FrameId frame, PngKind kind, double pixels, Time now);
  void put(Png png, Time now);
  // The next preview, final picture or `superseded`. Call it after each put and tick, until it gives nothing.
  // The final picture may be a draft, and come before the frame has made another.
  std::optional<Png> take(Time now);
  void release(FrameId frame);

  // Call it every few milliseconds while there are frames, and now and then otherwise.
  void tick(Time now);

  size_t expected_png_bytes(FrameId frame) const;
  // By how much its floor would be late if it left now. Zero until a PNG of it has been made.
  Duration floor_lacks(FrameId frame, Time now) const;
  // How much longer its floor would take to reach the client if it were twice as large as expected.
  Duration time_for_larger_floor(FrameId frame) const;
  // By when its refusal must have left, and whether one written now would, behind all that its stream is sending.
  Time last_refusal(FrameId frame) const;
  bool can_refuse(FrameId frame, Time now) const;
  // How long the gateway's link needs for the PNGs that have been made.
  Duration backlog(Time now) const;
  // When the gateway's link will have carried the PNGs that have left.
  Time sent_by() const { return outlet_.sent_by(); }
  // Whether the gateway's loop has lately lagged so far that more work would make frames late.
  bool is_lagging(bool is_overrun = false) const { return reserve_.is_lagging(is_overrun); }

 private:
  // Of real views, no final picture that was measured was more than this many times its floor.
  static constexpr double kMostGrowth = 2;

  // A PNG that has been made needs less of a margin than one that is planned.
  static constexpr double kMarginKept = 0.6;

  // On the gateway's link. The first fits well into another frame's margin.
  static constexpr Duration kShortPng = std::chrono::milliseconds(35), kLongSlot = std::chrono::milliseconds(100);

  struct Stream {
    std::string user;
    const ClientLink* link = nullptr;
    FrameId newest = 0;
    Time sent_by;                // When its last PNG will have crossed the gateway's link. A notice cannot pass it.
    Time owed_by = Time::max();  // A request was superseded with no picture, so the next is needed by its deadline.
  };

  // What a draft says about the final picture's size.
  enum class Evidence { none, holes, floor, refinement };

  struct Composing {
    Time since;
    double pixels = 0;
  };

  struct Frame {
    StreamId stream = 0;
    Outlet::Ticket ticket;
    Shot shot;
    Time arrived;
    bool has_seq = false;
    size_t bytes = 0;  // Of its last picture at its full size, or else what its floor is expected to take.
    double part_bytes = 0;
    size_t floor_bytes = 0;       // Once that has been composed.
    size_t full_floor_bytes = 0;  // The same, had it as many pixels as the final picture may.
    size_t last_png_bytes = 0;
    Duration last_compose{};
    Duration longest_draft{};             // To compose.
    std::optional<Duration> most_pushed;  // Once admitted: how much of its time later frames' slots may take.
    bool lacks_time = false;
    Evidence evidence = Evidence::none, drafting = Evidence::none;  // From the last draft, and from the one to come.
    bool is_floor_late = false;  // It was not over by the usual deadline, and has not been sized since.
    bool may_be_late = false;    // Its floor is still out, or was late.
    bool is_draft_unfinished = false;
    Time next_draft;
    std::map<PngKind, Composing> composing;
    std::map<PngKind, std::string> made;

    Duration time_allowed() const { return ticket.due - arrived; }
  };

  const ClientLink& link_of(const Frame& frame) const { return *streams_.at(frame.stream).link; }
  bool is_outdated(const Frame& frame) const { return streams_.at(frame.stream).newest != frame.ticket.frame; }
  Outlet::Slot slot_for(const Frame& frame, size_t bytes) const;
  Time latest_start(const Frame& frame, size_t bytes) const;
  Time last_hope(const Frame& frame, size_t bytes) const;
  bool has_long_slot(const Frame& frame) const { return outlet_.time_for(frame.bytes) >= kLongSlot; }
  bool is_crowded_out(const Frame& frame) const;
  Time deadline_for(const Frame& frame, size_t bytes) const;
  bool is_slow_to_compose(const Frame& frame) const;
  Duration compose_time(const Frame& frame) const;
  bool has_whole_draft(const Frame& frame) const;
  Time last_safe_moment(const Frame& frame) const;
  bool is_worth_drafting(const Frame& frame) const;
  bool fits(const Frame& frame, size_t bytes, Time now) const;
  bool blocks_next_request(const Frame& frame, size_t bytes) const;
  void note_rate(Time now);

  // In departures.cpp.
  bool holds_back_draft(const Frame& frame, Time now) const;
  std::optional<PngKind> choose(const Frame& frame, Time now) const;
  std::optional<PngKind> choose_outdated(const Frame& frame, Time now) const;
  Frame* slips_ahead_of(const Frame& frame, size_t bytes, Time now);
  Png give_up(const Frame& frame, Time now);
  bool has_room_for(const Frame& frame, size_t preview_bytes, Time now) const;

  std::function<double()> inward_;
  Outlet outlet_;
  Reserve reserve_;
  PngSizes sizes_;
  std::map<StreamId, Stream> streams_;
  std::map<FrameId, Frame> frames_;
  Time ticked_;
};

}  // namespace dlvr
