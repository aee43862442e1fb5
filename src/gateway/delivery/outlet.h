// The gateway's outgoing link. Every frame under way has a slot on it, as late as its deadline and the later frames'
// slots allow. PNGs leave one at a time, since sharing the link would make them all late. Only a long one with
// time to spare leaves beside the others, which meanwhile have half of the link.
#pragma once

#include <map>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/work.h"

namespace dlvr {

class Outlet {
 public:
  struct Ticket {
    Time due;  // At the client.
    FrameId frame = 0;
    auto operator<=>(const Ticket&) const = default;
  };

  struct Slot {
    size_t bytes = 0;
    Duration client_time{};  // What the PNG needs on the client's own link.
  };

  // The next PNG leaves this long before a link is clear, so that it never stands idle.
  static constexpr Duration kOverlap = std::chrono::milliseconds(15);

  // If it is wider than it seemed, what is under way is through sooner.
  void set_rate(double bytes_per_s, Time now);
  Duration time_for(double bytes) const { return from_seconds((is_halved_ ? 2 : 1) * bytes / bytes_per_s_); }

  // Replaces the ticket's last slot.
  void reserve(const Ticket& ticket, const Slot& slot) { slots_[ticket] = slot, places_.clear(); }
  void release(const Ticket& ticket) { slots_.erase(ticket), places_.clear(); }

  // When a PNG of this size would have to leave.
  Time latest_start(const Ticket& ticket, const Slot& slot) const;
  // How much earlier the later frames' slots make this one.
  Duration pushed(const Ticket& ticket) const;
  // When the link would be through with all that it is sending, and with the frames that are due before this one.
  Time earliest_start(const Ticket& ticket, Time now) const;

  // A PNG waits for a gap between the other frames' slots, or else for its own. Slots begin `margin` early.
  bool may_leave(const Ticket& ticket, const Slot& png, bool is_last, Duration margin, Time now) const;
  // Gives when the link will have carried it.
  Time note_sent(const Ticket& ticket, size_t bytes, Time now);
  // When the link will have carried the PNGs that have left, but for one that leaves beside them.
  Time sent_by() const { return sent_by_; }

 private:
  // A slot among the others.
  struct Place {
    Ticket ticket;
    Time taken_from;          // By it and the later ones.
    Time first_start;         // The earliest of the latest starts, of it and those before.
    double bytes_so_far = 0;  // Likewise.
  };

  // In order of ticket. They are worked out once after each change, and not for each question.
  const std::vector<Place>& places() const;
  // The last of those that come before this ticket, or null.
  const Place* place_before(const Ticket& ticket) const;
  Time latest_start(const Ticket& ticket, const Slot& slot, Time taken_from) const;
  bool leaves_beside(const Ticket& ticket, size_t bytes, Time now) const;

  double bytes_per_s_ = 1;
  std::map<Ticket, Slot> slots_;
  mutable std::vector<Place> places_;
  Time sent_by_, beside_until_;
  bool is_halved_ = false;
  bool is_tight_ = false;  // The last PNG to leave has no time to share the link with a preview.
};

}  // namespace dlvr
