// How many rays a pass casts, from how many bits, and which level each block gets. Under the order rule that is three
// cut points in the ranking.
#pragma once

#include "gateway/plan/read_demand.h"

namespace dlvr {

struct Cuts {
  // The blocks before ends[L] are at level L or finer. It never falls. All zero is level 3 throughout.
  std::array<Rank, kCoarsest> ends{};
  RayGrid grid = 0;
  int bits = kEveryBit;  // Like the grid, they hold for all of a picture, its backups included.

  Level level(Rank rank) const { return (rank >= ends[0]) + (rank >= ends[1]) + (rank >= ends[2]); }
  bool is_coarsest() const { return ends.back() == 0; }
  // The same, but with no block finer than `least`.
  Cuts no_finer_than(Level least) const;
  static Cuts all_at(Level level) { return Cuts{{~Rank{0}, ~Rank{0}, ~Rank{0}}}.no_finer_than(level); }
  bool operator==(const Cuts&) const = default;
};

// What one more unit of each thing takes of its resource.
struct UnitCosts {
  double effort = 0, disk = 1, byte_sent = 0, piece = 0;
};

struct CutTerms {
  Tariff tariff;
  UnitCosts costs;
  RayGrid densest = 0, sparsest = 0;
  double ray_weight = 1;                 // Fewer rays lose so many times what the score expects.
  std::array<double, kRayGrids> risk{};  // The error that late pieces are expected to add.
  std::vector<Cuts> most = std::vector(kRayGrids, Cuts::all_at(0));  // By grid.
  ReadDemand reads;                                                  // May be empty.
  // For BitOptions::choose. The reads run parallel to its options, but for every bit.
  int most_bits = kEveryBit;
  std::vector<ReadDemand> rounded_reads;
};

struct CutChoice {
  Cuts cuts;
  Seconds demand{};
  double error = 0;  // The mean squared error that it leaves.
  double loss = 0;   // Its harm and its cost together.
};

// About what the blocks up to a mark add to the link by reaching this level.
double expected_bytes(const RankedView::Mark& mark, RayGrid grid, Level level, const Rates& rates);

// The cuts with the least harm and cost together, of those that there is room for. Without any, the loss is infinite.
CutChoice choose_cuts(const RankedView& ranked_view, const Rates& rates, const CutTerms& terms);

}  // namespace dlvr
