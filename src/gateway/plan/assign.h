// Who can draw a piece, what that costs, and how to share it among them.
#pragma once

#include <set>

#include "common/volume/bundles.h"
#include "gateway/plan/cuts.h"
#include "image/score/timestep.h"

namespace dlvr {

// Another holder joins a piece only if it saves so many seconds. The second is for urgent work, and an idle fleet.
constexpr double kGrainSeconds = 0.15, kUrgentGrainSeconds = 0.03;

// One partial image: a piece with a level for each block, and what it is expected to cost.
struct PieceEstimate {
  Piece piece;
  Cuts cuts;
  LevelCounts counts{};
  Level finest = kCoarsest;
  Rank best_rank = 0;
  int first_stripe = 0, end_stripe = 0;
  StripeMask stripes = 0;
  double pixels = 0;
  double error = 0, missing_error = 0;  // What it adds to the picture's mean squared error, drawn and left out.
  double raw_effort = 0;                // Before the model's correction.

  bool is_finer_than(const PieceEstimate& other) const { return counts > other.counts; }
};

struct Drawer {
  HolderId holder = 0;
  Level region = 0;  // These two are as in Task.
  bool from_parts = false;

  bool operator==(const Drawer&) const = default;
};

struct Share {
  // However small a task is, its holder has to wake up.
  static constexpr Duration kLeastTime = std::chrono::milliseconds(5);

  Drawer by;
  StripeMask stripes = 0;
  double part = 0;  // Of the estimate's effort and pixels.
  double seconds = 0, disk_seconds = 0, link_seconds = 0, cold_bytes = 0;
  std::vector<BrickTag> cold;     // The large bricks that it has to read.
  Time finish;                    // When the answer should be back.
  std::vector<HolderId> lenders;  // If it borrows.
  double lent_bytes = 0;
  std::shared_ptr<Task> task;  // If it has been written ahead. Ordering it uses it up.

  // Whether its holder could not do it in this time even with nothing else to do.
  bool is_hopeless(Duration time_left, const Tuning& tuning) const {
    return time_left < kLeastTime || seconds > tuning.overshoot * tuning.overshoot * to_seconds(time_left);
  }
};

struct Sharing {
  Priority priority = Priority::normal;
  std::vector<Share> shares;
  Time finish, soonest;      // As expected, and if no more urgent work came.
  double least_seconds = 0;  // What it would take all the candidates together, if they had nothing else to do.
  Seconds demand{};

  // Null unless its tasks have been written ahead.
  std::shared_ptr<const std::vector<Level>> levels() const {
    return shares.empty() || !shares.front().task ? nullptr : shares.front().task->levels;
  }
};

// Reads the model's regions and corrections, but books on `holders`, which may be a copy to try a plan on.
class Assigner {
 public:
  Assigner(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet,
           std::vector<HolderModel>& holders, uint64_t seed, double effort_bias = 1)
      : ranked_view_(ranked_view),
        timestep_(timestep),
        fleet_(fleet),
        rates_(fleet.rates.of(ranked_view.style())),
        holders_(holders),
        capacity_(fleet.capacity()),
        seed_(seed),
        effort_bias_(effort_bias) {}

  // Makes estimates with these cuts quicker.
  void prepare_for(const Cuts& cuts);
  PieceEstimate estimate(const Piece& piece, const Cuts& cuts) const;
  double effort(const PieceEstimate& estimate) const {
    return effort_bias_ * estimate.raw_effort * (*rates_)[estimate.cuts.grid][estimate.finest].effort.factor();
  }
  double effort_bias() const { return effort_bias_; }
  double bytes(const PieceEstimate& estimate) const {
    return estimate.pixels * (*rates_)[estimate.cuts.grid][estimate.finest].bytes_per_pixel.factor();
  }

  // What a cover begins with: the whole view, or in a tree with splits, the runs of leaves that have the same holders.
  std::vector<Piece> first_pieces() const;
  // The holders that have not failed and have all of the piece at this level and with these bits, in a copy that is
  // not `lacking`. A single block that has none gets those that are known to have a spare copy.
  std::vector<Drawer> candidates(const Piece& piece, Level finest, int bits = kEveryBit,
                                 std::span<const Drawer> lacking = {}) const;
  // Whether splitting it would bring in holders of the cache of parts.
  bool has_cached_parts(const Piece& piece, int bits) const;
  // Whether two stalled holders could leave it with no picture at this level, though its parts would have others.
  bool is_fragile(const Piece& piece, Level level = kCoarsest) const;
  // Whether no block of it has such a holder at any level, so that splitting it would gain nothing.
  bool is_lost(const Piece& piece) const;
  const Replicas& replicas(const RankedView::Entry& entry) const;

  // Gets these stripes done soon, without cutting the work into crumbs. `candidates` is not empty.
  Sharing share(const PieceEstimate& estimate, StripeMask stripes, const std::vector<Drawer>& candidates,
                Priority priority, Time now) const;
  std::shared_ptr<const std::vector<Level>> levels_of(const PieceEstimate& estimate) const;
  // It has no id, priority, time or lenders of colours yet.
  Task task_for(const PieceEstimate& estimate, std::shared_ptr<const std::vector<Level>> levels,
                const Share& share) const;
  // What the gateway's link needs for the transfer function, to the holders that lack it. Ask before booking.
  double seconds_to_send_style(const Sharing& sharing) const;
  void book(const Sharing& sharing, Time now);
  // A borrower has handed work back, and is not asked again. After several, nobody is.
  void shun(HolderId borrower) { shunned_.push_back(borrower); }

  bool is_well(HolderId holder) const { return holders_[holder].is_well(); }

  const RankedView& ranked_view() const { return ranked_view_; }
  double capacity() const { return capacity_; }  // The fleet's, when the frame began.
  // About how long the whole view at the coarsest level would fill the gateway's link. It counts for more the dearer
  // that is.
  double coarsest_link_seconds(RayGrid grid) const {
    return expected_bytes(ranked_view_.marks().back(), grid, kCoarsest, *rates_) / fleet_.link.bytes_per_s() *
           (1 + fleet_.prices.log_price(kGatewayLink));
  }

 private:
  struct Bricks;
  bool may_draw(HolderId holder) const {
    return holder < holders_.size() && holders_[holder].standing != Standing::failed;
  }
  RankedView::Cost cost_of(const RankedView::Entry& entry, const Cuts& cuts) const;
  RegionMap::Holders part_holders(const RankedView::Entry& entry, int bits) const;
  Bricks bricks_of(const PieceEstimate& estimate, const Drawer& by) const;
  std::array<double, kStripePeriod> part_by_bit(const PieceEstimate& estimate) const;
  Sharing with_borrowers(const PieceEstimate& estimate, Sharing at_home, Time now) const;

  const RankedView& ranked_view_;
  const ReadyTimestep& timestep_;
  const FleetModel& fleet_;
  const std::shared_ptr<const Rates> rates_;
  std::vector<HolderModel>& holders_;
  double capacity_;
  uint64_t seed_;
  double effort_bias_;
  const RayGrid sketch_grid_ = ranked_view_.sketch_grid();
  const Bundles bundles_{timestep_.facts->tree};
  std::optional<Cuts> costed_;
  std::vector<RankedView::Cost> costs_;  // With those cuts, for each entry.
  std::vector<HolderId> shunned_;
  mutable std::pair<Time, std::vector<HolderId>> idle_;  // As they were found then.
};

}  // namespace dlvr
