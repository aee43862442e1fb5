// A frame's way out, from the moment a picture is taken to the client's last byte. It gives each frame its one deadline
// for drawing, and says when each PNG leaves. It does no I/O and reads no clock.
//
// A frame keeps its best PNG. That leaves as the final picture once no better one will come, or at the last moment.
#pragma once

#include <functional>
#include <map>

#include "common/view/ray_grid.h"
#include "gateway/delivery/client_link.h"
#include "gateway/delivery/encoder_model.h"
#include "gateway/delivery/outlet.h"
#include "gateway/delivery/png_sizes.h"
#include "gateway/delivery/reserve.h"
#include "image/score/ranking.h"

namespace dlvr {

using StreamId = uint64_t;

struct Png {
  size_t bytes = 0;
  std::function<std::string(bool final)> assemble;
  double ray_error = 0;  // The mean squared error that its own rays show to be lost between them.
};

class Delivery {
 public:
  struct Departure {
    FrameId frame = 0;
    bool final = true;
    std::string png;  // Empty if the frame is superseded: its picture is not worth its time on the client's link.
  };
  // What a PNG was made of.
  struct Source {
    RayGrid grid = 0;
    bool is_sketch = false;
    Time taken;
    bool has_timeouts = false;     // Work was still out.
    bool says_time_is_up = false;  // As in Picture.
    bool is_anothers = false;      // It was taken at another frame's deadline.
  };

  // What the frames of one user, and of all users, may hold in partial images.
  static constexpr double kUserPartBytes = 512 << 20, kAllPartBytes = 4 * kUserPartBytes;

  // `inward` gives the rate of the gateway's incoming link, in bytes a second.
  explicit Delivery(std::function<double()> inward) : inward_(std::move(inward)) {}

  // An empty user has a share for each stream.
  void open(StreamId stream, const std::string& user, const ClientLink& link);
  // Release its frames first.
  void close(StreamId stream) { streams_.erase(stream); }
  // Takes nothing from other frames yet. More requests may follow it on its stream only if it `has_seq`.
  void add(FrameId frame, StreamId stream, const FrameRequest& request, bool has_seq, Time arrived, Time now);
  void release(FrameId frame);
  // Moves its stream's newest frame to a stream that has none, and leaves a copy in its place.
  void move(FrameId frame, StreamId stream, FrameId copy);
  void set_due(FrameId frame, Time due);
  // Call it every few milliseconds while there are frames, and now and then otherwise.
  void tick(Time now);

  // Reserves its place on the way out. Gives how much longer its limit would have to be for its sketch, which needs
  // `drawing` to be drawn, to arrive in time and hurt no admitted frame. If that is above zero, refuse the frame.
  // One that needs no drawing is taken to share another's PNG.
  Duration admit(FrameId frame, const Ranking& ranking, size_t lost_blocks, RayGrid grid, Duration drawing, Time now);
  // A sketch's size is a guess. If only that keeps it out, and it can be made while a refusal is still allowed, this
  // gives by when. It then keeps no time for its PNG, which must find room as it comes.
  std::optional<Time> begin_trial(FrameId frame, Duration lacking, Duration drawing, Time now);
  // Whether it may come to hold so many bytes of partial images. If so they are counted until its release, and if not
  // it has to wait. A user's frame that is alone in holding any always may.
  bool hold(FrameId frame, double bytes);
  // Keeps time for the PNG of a pass with this grid, or a sparser one if that would leave too little for drawing.
  RayGrid expect_pass(FrameId frame, RayGrid grid, Time now);
  // When its picture must be taken. Ask again at every tick: the answer may move later as well as earlier.
  Time drawing_deadline(FrameId frame) const;
  // From when its time has run out, however wide its client's link is.
  Time surely_up(FrameId frame) const;
  // The same, or sooner if the link as measured could carry no PNG that is taken then.
  Time earliest_timeout(FrameId frame) const;

  // Its picture goes to the encoder, and comes back.
  void begin_composing(FrameId frame, RayGrid grid, Time now);
  void end_composing(FrameId frame, const Source& source, Time now);
  // Whether its frames have lately been more than the gateway's loop can serve, with the processor time that it gets.
  bool is_overloaded() const;
  // Whether that may well last until then.
  bool stays_overloaded(Time until) const;
  // Whether it is overloaded, or this frame's picture would queue for the encoder. Only what the frame must have should
  // then be made.
  bool is_pressed(FrameId frame) const;
  // Whether a PNG that is there already can leave in time, and hurt no other frame. If so, time is kept for it.
  bool make_room(FrameId frame, size_t bytes, Time now);
  // Gives false if the PNG cannot be sent: it is too large, or was taken too soon for its timeouts to be true.
  bool put(FrameId frame, Png png, const Source& source, Time now);
  // The PNG that it keeps is to be a preview, if that delays no final picture.
  void show(FrameId frame) { frames_.at(frame).shows = true; }
  // No better PNG will come.
  void finish(FrameId frame) { frames_.at(frame).is_finished = true; }
  // Call it after each of those and each tick, until it gives nothing.
  std::optional<Departure> take(Time now);

  Time due(FrameId frame) const { return frames_.at(frame).ticket.due; }  // At the client.
  bool has_png(FrameId frame) const { return frames_.at(frame).kept.has_value(); }
  // By how much the PNG that it keeps would be late if it left now.
  Duration lateness(FrameId frame, Time now) const;
  // What the PNG that it expects takes of the gateway's link, and how much longer twice that would take to arrive.
  Duration time_on_outlet(FrameId frame) const { return outlet_.time_for(frames_.at(frame).bytes); }
  Duration time_for_larger_png(FrameId frame) const;
  // By when its refusal must have left, and whether one written now would, behind all that its stream is sending.
  Time last_refusal(FrameId frame) const;
  bool can_refuse(FrameId frame, Time now) const;

  // By when it must be superseded, if it is outdated.
  Time last_notice(FrameId frame) const;

  // When the gateway's link will have carried the PNGs that have left.
  Time sent_by() const { return outlet_.sent_by(); }
  // How long the gateway's loop has lately taken to come round.
  Duration lag() const { return reserve_.lag(); }

 private:
  struct Stream {
    std::string user;
    const ClientLink* link = nullptr;
    FrameId newest = 0;
    Time sent_by;                // When its last PNG will have crossed the gateway's link. A notice cannot pass it.
    Time owed_by = Time::max();  // A request was superseded with no picture, so the next is needed by its deadline.
  };
  struct Frame {
    StreamId stream = 0;
    Outlet::Ticket ticket;
    Shot shot;
    Time arrived;
    bool has_seq = false;
    size_t bytes = 0;  // Of the PNG that it keeps time for.
    RayGrid grid = 0;  // Of that.
    PngSample sample;  // Its last PNG, or a guess at its sketch's.
    double part_bytes = 0;
    std::optional<Duration> most_pushed;  // Once admitted: how much of its time later frames' slots may take.
    std::optional<Png> kept;
    bool draws = false;  // Its own sketch. Otherwise it shares another frame's PNG.
    bool lacks_time = false, shows = false, is_finished = false;

    Duration time_allowed() const { return ticket.due - arrived; }
  };

  const ClientLink& link_of(const Frame& frame) const { return *streams_.at(frame.stream).link; }
  bool is_outdated(const Frame& frame) const { return streams_.at(frame.stream).newest != frame.ticket.frame; }
  Outlet::Slot slot_for(const Frame& frame, size_t bytes) const { return {bytes, link_of(frame).time_to_send(bytes)}; }
  Duration compose_time(const Frame& frame) const { return reserve_.compose_time(frame.shot.pixels(frame.grid)); }
  static double encoder_work(const Frame& frame, RayGrid grid) {
    return EncoderModel::work_of(frame.shot.pixels(grid), frame.shot.blocks);
  }
  Duration encoder_wait(const Frame& frame) const;
  Time latest_start(const Frame& frame, size_t bytes) const;
  Time last_hope(const Frame& frame, size_t bytes) const;
  Duration reserve(Frame& frame, size_t bytes);
  bool fits(const Frame& frame, size_t bytes, Time now) const;
  bool blocks_next_request(const Frame& frame, size_t bytes) const;
  bool is_worth_showing(const Frame& outdated, Time now) const;
  bool has_room_for_preview(const Frame& frame, Time now) const;
  std::optional<bool> leaves_as_final(const Frame& frame, Time now) const;
  Departure supersede(const Frame& frame, Time now);

  std::function<double()> inward_;
  Outlet outlet_;
  Reserve reserve_;
  EncoderModel encoder_;
  PngSizes sizes_;
  std::map<StreamId, Stream> streams_;
  std::map<FrameId, Frame> frames_;
  Time ticked_;
  std::optional<Time> overloaded_;  // When it last showed.
};

}  // namespace dlvr
