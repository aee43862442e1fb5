// The way from a frame's last partial image to its client: making the PNG, and the gateway's outgoing link. Every frame
// under way has a slot on that link, as late as its deadline and the later frames' slots allow.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "plan/fleet_model.h"

namespace dlvr {

class Outlet {
 public:
  struct Ticket {
    Time due;  // At the client.
    FrameId frame = 0;
    auto operator<=>(const Ticket&) const = default;
  };

  struct Png {
    FrameId frame = 0;
    bool final = false;
    std::string bytes;
  };

  explicit Outlet(const FleetModel& fleet) : fleet_(fleet) {}

  // What a view's PNG is allowed for.
  static size_t png_bytes(const View& view);

  // `client_time` is what the PNG needs on the client's own link.
  void reserve(const Ticket& ticket, const View& view, Duration client_time) {
    slots_[ticket] = {png_bytes(view), client_time};
  }
  // Also drops its PNG, if one is waiting.
  void release(const Ticket& ticket);

  // When drawing must stop.
  Time latest_finish(const Ticket& ticket, const View& view, Duration client_time) const;
  // How long the link would need for all that it is sending and all the frames up to this one.
  Duration time_to_clear(const Ticket& ticket, Time now) const;
  // How long it needs for the PNGs that have been made.
  Duration backlog(Time now) const;

  // PNGs leave one at a time, the most pressing first, since sharing the link would make them all late.
  // Each waits for a gap between the other frames' slots, or else for its own slot.
  // A frame's final picture takes the place of its preview.
  void put(const Ticket& ticket, Png png);
  std::optional<Png> take(Time now);
  // When the link will have carried the PNGs that have left, if it is as fast outwards as inwards.
  Time sent_by() const { return sent_by_; }

  // Each gap between ticks, while there are frames, shows how far the gateway's loop lags.
  void note_tick(Duration gap, Time now);
  // Whether it has lately lagged so far that more work would make frames late.
  bool is_lagging() const;
  void note_composed(const View& view, Time begun, Time now);
  // Refused frames teach nothing, so an estimate that refuses them all has to fade by itself.
  void fade(Duration elapsed);

 private:
  static constexpr double kUsualComposeSPerMegapixel = 0.04;

  struct Slot {
    size_t bytes = 0;
    Duration client_time{};
  };

  Duration on_link(double bytes) const { return from_seconds(bytes / fleet_.link.bytes_per_s()); }
  Time latest_start(const Ticket& ticket, const Slot& slot) const;
  bool must_give_way(const Ticket& ticket, const Png& png, Time now) const;

  const FleetModel& fleet_;
  std::map<Ticket, Slot> slots_;
  std::map<Ticket, Png> waiting_;
  Time sent_by_, ticked_, woke_;
  double lag_s_ = 0, usual_gap_s_ = 0;
  double compose_s_per_megapixel_ = kUsualComposeSPerMegapixel;  // Nearer the worst of late than the mean.
};

}  // namespace dlvr
