// Which level each block gets. Under the order rule that is three cut points in the ranking.
#pragma once

#include "plan/fleet_model.h"
#include "plan/lineup.h"
#include "plan/toll.h"

namespace dlvr {

struct Cuts {
  // The blocks before ends[L] are at level L or finer. It never falls. All zero is the floor.
  std::array<Rank, kCoarsest> ends{};

  Level level(Rank rank) const { return (rank >= ends[0]) + (rank >= ends[1]) + (rank >= ends[2]); }
  bool is_floor() const { return ends.back() == 0; }
  // The same, but with no block finer than `least`.
  Cuts no_finer_than(Level least) const;
  static Cuts all_at(Level level) { return Cuts{{~Rank{0}, ~Rank{0}, ~Rank{0}}}.no_finer_than(level); }
  bool operator==(const Cuts&) const = default;
};

// No plan fills more than these shares.
constexpr double kFullHolders = 0.8, kFullLink = 0.85;

struct Market {
  Pressure holders, link;
  double steepness = 0;  // How fast the price rises with pressure. At 0, detail is free until something is full.
  double favour = 0;     // The power of its error by which a frame pays less.

  // 1 if this frame found other work under way, and less the more frames have not. A lone user pays nothing.
  double company = 1;
  double bytes_factor = 1;  // For a view whose pieces have turned out smaller than is usual.
  double most_holders_share = 1;
  Cuts most = Cuts::all_at(0);
};

// A plan's cuts, and its own shares of the holders and the link.
struct Basket {
  Cuts cuts;
  double holders = 0, link = 0;
  double holders_price = 0, link_price = 0;  // In mean squared error, for all of either.
  double error = 0;                          // The mean squared error that it leaves.
};

// About what the blocks up to a mark add to the link by reaching this level.
double expected_bytes(const Lineup::Mark& mark, Level level, const Rates& rates);

// Buys detail wherever it removes more error than it costs. Every gateway sees the same pressure and so pays the same
// price, which moves the fleet's time to the frames that look worst.
Basket choose_cuts(const Lineup& lineup, const FleetModel& fleet, const Market& market);

}  // namespace dlvr
