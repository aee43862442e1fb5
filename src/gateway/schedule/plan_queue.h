// Says whose plan is made next. A plan cannot see the bookings of those that are made beside it, so only a few begin
// together, and each takes its snapshot when its turn comes. One that takes long holds up only its own user's.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "gateway/schedule/planning.h"

namespace dlvr {

class PlanQueue {
 public:
  // In the order of their turns.
  struct Wish {
    PlanKind kind = PlanKind::sketch;
    bool can_wait = false;
    Time arrived;
    FrameId frame = 0;
    std::string user;

    auto operator<=>(const Wish&) const = default;
  };

  // Repeating it is harmless.
  void add(Wish wish) { waiting_.insert(std::move(wish)); }
  // Call `end` for each wish that it gives.
  std::optional<Wish> begin_next(Time now);
  void end(FrameId frame, PlanKind kind);

 private:
  struct Turn {
    Wish wish;
    Time begun;
  };

  std::set<Wish> waiting_;
  std::vector<Turn> turns_;
};

}  // namespace dlvr
