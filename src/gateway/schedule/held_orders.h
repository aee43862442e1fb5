// Hundreds of holders can answer faster than a gateway's link can carry, and whatever else needs that link then waits
// behind them. So the pieces of a pass whose answers would have to queue are ordered later.
#pragma once

#include <deque>
#include <optional>

#include "gateway/plan/cover.h"
#include "gateway/schedule/dispatcher.h"

namespace dlvr {

class HeldOrders {
 public:
  struct Held {
    DrawingId drawing = 0;
    Sharing sharing;  // Its times count from when it is taken.
    double bytes = 0;
    Duration lead{};  // From its order to its answer.
    Time until;
  };

  // The link counts on the bytes of all that is held.
  HeldOrders(LinkModel& link, Priority priority) : link_(link), priority_(priority) {}
  ~HeldOrders();
  HeldOrders(const HeldOrders&) = delete;

  // Holds those that would queue, and gives the others in their order. None is held so long that it could not be drawn
  // twice before `end`.
  std::vector<Held> sort_out(std::vector<Held> all, Time end, Time now);
  // The next, if its time has come, or if the link would run dry with only so many bytes on their way.
  std::optional<Held> take(double bytes_out, Time end, Time now);

 private:
  LinkModel& link_;
  const Priority priority_;
  std::deque<Held> held_;  // By `until`.
};

}  // namespace dlvr
