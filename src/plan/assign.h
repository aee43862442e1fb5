// Who can draw a piece, what that costs, and how to share it among them.
#pragma once

#include "plan/cuts.h"
#include "score/timestep.h"

namespace dlvr {

// One partial image: a piece with a level for each block, and what it is expected to cost.
struct Sketch {
  Piece piece;
  Cuts cuts;
  LevelCounts counts{};
  Level finest = kCoarsest;
  Rank best_rank = 0;
  int first_stripe = 0, end_stripe = 0;
  StripeMask stripes = 0;
  double pixels = 0;
  double stake = 0;       // The mean squared error that its finest blocks would add at the next level.
  double raw_effort = 0;  // Before the model's correction.
};

struct Drawer {
  HolderId holder = 0;
  Level region = 0;  // As in Task.
};

struct Share {
  Drawer by;
  StripeMask stripes = 0;
  double part = 0;  // Of the sketch's effort and pixels.
  double seconds = 0, disk_seconds = 0, cold_bytes = 0;
  std::vector<BrickTag> cold;  // The large bricks that it has to read.
  Time finish;                 // When the answer should be back.
};

struct Sharing {
  std::vector<Share> shares;
  Time finish;
  double least_seconds = 0;  // What it would take all the candidates together, if they had nothing else to do.
};

// Reads the model's regions and corrections, but books on `holders`, which may be a copy to try a plan on.
class Assigner {
 public:
  Assigner(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet,
           std::vector<HolderModel>& holders, uint64_t seed)
      : lineup_(lineup),
        timestep_(timestep),
        fleet_(fleet),
        rates_(fleet.rates.of(lineup.style())),
        holders_(holders),
        seed_(seed) {}

  Sketch sketch(const Piece& piece, const Cuts& cuts) const;
  double effort(const Sketch& sketch) const { return sketch.raw_effort * (*rates_)[sketch.finest].effort.factor(); }
  double bytes(const Sketch& sketch) const { return sketch.pixels * (*rates_)[sketch.finest].bytes_per_pixel.factor(); }

  // The holders that have not failed and have all of the piece at this level.
  std::vector<Drawer> candidates(const Piece& piece, Level finest) const;
  const Homes& homes(const Lineup::Entry& entry) const;

  // Gets these stripes done soon, without cutting the work into crumbs. `candidates` is not empty.
  Sharing share(const Sketch& sketch, StripeMask stripes, const std::vector<Drawer>& candidates, Priority priority,
                Time now) const;
  void book(const Sharing& sharing, Priority priority, Time now);

  const Lineup& lineup() const { return lineup_; }
  // Small tasks cost more in all. They are not worth it while everyone waits this long anyway.
  double crowding_s() const { return std::max(fleet_.urgent_backlog_s() - kUsualUrgentWaitSeconds, 0.0); }
  // About how long the whole view at the coarsest level would fill the gateway's link.
  double floor_link_seconds() const {
    return expected_bytes(lineup_.marks().back(), kCoarsest, *rates_) / fleet_.link.bytes_per_s();
  }

 private:
  static constexpr double kUsualUrgentWaitSeconds = 0.1;

  struct Bricks;
  Bricks bricks_of(const Sketch& sketch, Level region) const;
  std::array<double, kStripePeriod> part_by_bit(const Sketch& sketch) const;

  const Lineup& lineup_;
  const ReadyTimestep& timestep_;
  const FleetModel& fleet_;
  const std::shared_ptr<const Rates> rates_;
  std::vector<HolderModel>& holders_;
  uint64_t seed_;
};

}  // namespace dlvr
