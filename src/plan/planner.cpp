#include "plan/planner.h"

#include <algorithm>
#include <queue>

namespace dlvr {
namespace {

// A piece that would keep all its holders busy for longer is split, since smaller pieces have more holders.
constexpr std::array<double, kPriorities> kLongestPieceSeconds{0.06, 0.45, 5};
// Splitting about doubles the bytes, so pieces may take longer by this many times what a floor needs on the link.
constexpr double kWeightOfLink = 3;

// A plan is bought again if its pieces take this many times the bytes that were paid for, and the rest would cost this
// share of its error.
constexpr double kMostBytesOver = 1.15, kNotableCost = 0.2;

// So many of a frame's blocks may be tried though they are not expected in time: a small share, or in a close view,
// which has few blocks, those of a few hot pieces.
size_t most_hopeful_of(size_t blocks) { return std::max({0.025 * blocks, std::min(0.1 * blocks, 120.0), 1.0}); }

// With more of the effort late than this, the plan is too big as a whole, and not only in a few hot spots.
constexpr double kWidelyLate = 0.25;

// On a swamped fleet every piece is late. A floor would then fall into single blocks, with over a hundred holders to
// choose from for each, and planning it would stop the gateway for seconds.
constexpr int kMostLateCoarsestSplits = 32;

constexpr double kMostColdRegionBytes = 16e6;

constexpr int kMostTrials = 7;
constexpr double kBurstFrames = 2;
// A fleet's backlog lies on a few hot holders, so even a little is felt. Bytes count as pending while they are still
// being drawn, when they are in nobody's way.
constexpr double kUnfeltByHolders = 0.01, kUnfeltByLink = 0.28;

bool has_region_holder(const std::vector<Drawer>& candidates) {
  return std::ranges::any_of(candidates, [](const Drawer& candidate) { return candidate.region != 0; });
}

// The parts of a region lie on other disks too, where they can be read side by side, and only those that are wanted.
bool reads_much_of_regions(const Sharing& sharing) {
  double bytes = 0;
  for (const Share& share : sharing.shares) bytes += share.by.region ? share.cold_bytes : 0;
  return bytes > kMostColdRegionBytes;
}

bool is_better_split(const Allotment& allotment, const std::vector<Drawer>& candidates, const PassTerms& terms,
                     double longest_s) {
  if (candidates.empty()) return true;
  if (terms.deadline <= terms.now) return false;  // No piece is small enough.
  const Sharing& sharing = allotment.sharing;
  if (has_region_holder(candidates))
    return allotment.late || sharing.least_seconds > longest_s || reads_much_of_regions(sharing);
  // Its parts have no other holders, but the most important of them may fit alone.
  return allotment.late && terms.priority != Priority::urgent &&
         sharing.finish - from_seconds(0.7 * sharing.least_seconds) < terms.deadline;
}

Market market_for(const FleetModel& fleet, const RefinementTerms& terms) {
  const double seconds = to_seconds(terms.pass.deadline - terms.pass.now);
  const double link_bytes = terms.link_part * fleet.link.bytes_per_s() * seconds;
  const double effort = fleet.capacity() * seconds;
  return {
      .holders = {fleet.backlog_s(std::max(terms.pass.priority, Priority::normal), seconds, terms.pass.now) / seconds,
                  fleet.usual_backlog_s() / seconds, kBurstFrames * fleet.usual_floor().effort / effort,
                  kUnfeltByHolders, effort},
      .link = {(terms.pass.priority == Priority::background ? fleet.link.pending_bytes
                                                            : fleet.link.pressing_bytes(terms.pass.now)) /
                   link_bytes,
               fleet.usual_link_backlog_s() / (terms.link_part * seconds),
               (fleet.link.waiting_bytes + kBurstFrames * fleet.usual_floor().bytes) / link_bytes, kUnfeltByLink,
               link_bytes},
      .steepness = terms.steepness,
      .favour = terms.favour,
      .company = fleet.company()};
}

bool takes_unpaid_bytes(const PassPlan& plan, const Basket& basket, const Market& market) {
  const double share = plan.bytes / market.link.size;
  return share > kMostBytesOver * basket.link &&
         (basket.link_price * (share - basket.link) > kNotableCost * (basket.error + 1) ||
          market.link.now + share > kFullLink);
}

// The blocks that a plan would leave coarser than it says.
struct Shortfall {
  std::vector<Rank> ranks;
  double late_effort = 0;
};

Shortfall shortfall_of(const PassPlan& plan, const Assigner& assigner) {
  Shortfall shortfall;
  for (const auto& [sketch, sharing, late] : plan.allotments) {
    if (!late) continue;
    shortfall.late_effort += assigner.effort(sketch);
    for (const Lineup::Entry& entry : assigner.lineup().entries(sketch.piece)) {
      if (plan.cuts.level(entry.rank) == sketch.finest) shortfall.ranks.push_back(entry.rank);
    }
  }
  std::ranges::sort(shortfall.ranks);
  return shortfall;
}

}  // namespace

PassPlan cover(Assigner& assigner, const std::vector<Piece>& pieces, const Cuts& cuts, const PassTerms& terms) {
  const auto is_later = [](const Sketch& a, const Sketch& b) { return a.best_rank > b.best_rank; };
  std::priority_queue<Sketch, std::vector<Sketch>, decltype(is_later)> waiting;
  for (const Piece& piece : pieces) {
    if (piece.size() > 0) waiting.push(assigner.sketch(piece, cuts));
  }
  const double longest_s = kLongestPieceSeconds[static_cast<int>(terms.priority)] +
                           kWeightOfLink * assigner.floor_link_seconds() + assigner.crowding_s();
  PassPlan plan{.cuts = cuts, .priority = terms.priority, .finish = terms.now};
  int late_coarsest_splits = 0;
  while (!waiting.empty()) {
    Allotment allotment{waiting.top()};
    waiting.pop();
    const Sketch& sketch = allotment.sketch;
    const std::vector<Drawer> candidates = assigner.candidates(sketch.piece, sketch.finest);
    if (!candidates.empty()) {
      allotment.sharing = assigner.share(sketch, sketch.stripes, candidates, terms.priority, terms.now);
      allotment.late = allotment.sharing.finish > terms.deadline;
    }
    const bool is_late_coarsest = allotment.late && sketch.finest == kCoarsest;
    if (sketch.piece.size() > 1 && is_better_split(allotment, candidates, terms, longest_s) &&
        (!is_late_coarsest || late_coarsest_splits++ < kMostLateCoarsestSplits)) {
      for (const Piece& part : assigner.lineup().split(sketch.piece)) waiting.push(assigner.sketch(part, cuts));
      continue;
    }
    if (!allotment.late || terms.priority == Priority::urgent || cuts.is_floor())
      assigner.book(allotment.sharing, terms.priority, terms.now);
    plan.finish = std::max(plan.finish, allotment.sharing.finish);
    plan.effort += assigner.effort(sketch);
    plan.bytes += assigner.bytes(sketch);
    plan.allotments.push_back(std::move(allotment));
  }
  return plan;
}

PassPlan plan_floor(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet, Level level,
                    const PassTerms& terms, const PassPlan& finer) {
  std::vector<HolderModel> holders = fleet.holders();
  Assigner assigner(lineup, timestep, fleet, holders, terms.seed);
  for (const Allotment& allotment : finer.allotments) {
    if (allotment.sketch.finest < kCoarsest) assigner.book(allotment.sharing, finer.priority, terms.now);
  }
  return cover(assigner, {lineup.whole()}, Cuts::all_at(level), terms);
}

Quote get_quote(const Lineup& lineup, const FleetModel& fleet, const RefinementTerms& terms) {
  const Market market = market_for(fleet, terms);
  const Basket basket = choose_cuts(lineup, fleet, market);
  return {basket.holders * market.holders.size, basket.holders_price / market.holders.size,
          basket.link_price / market.link.size};
}

PassPlan plan_refinement(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet,
                         const RefinementTerms& terms) {
  if (terms.pass.deadline <= terms.pass.now) return {};
  const size_t most_hopeful = most_hopeful_of(lineup.ranking().size());
  Market market = market_for(fleet, terms);
  for (int trial = 1; trial <= kMostTrials; ++trial) {
    const Basket basket = choose_cuts(lineup, fleet, market);
    const Cuts& cuts = basket.cuts;
    if (cuts.is_floor()) break;
    std::vector<HolderModel> holders = fleet.holders();
    Assigner assigner(lineup, timestep, fleet, holders, terms.pass.seed);
    PassPlan plan = cover(assigner, {lineup.whole()}, cuts, terms.pass);
    if (trial < kMostTrials && takes_unpaid_bytes(plan, basket, market)) {
      market.bytes_factor *= plan.bytes / market.link.size / basket.link;
      continue;
    }
    const Shortfall shortfall = shortfall_of(plan, assigner);
    plan.basket = basket;
    plan.trials = trial;
    plan.hopeful = shortfall.ranks.size();
    if (plan.hopeful <= (trial < kMostTrials ? most_hopeful : 2 * most_hopeful)) return plan;

    // A lower cut also lightens the pieces before it, so the first trials go only part of the way to the first late
    // block.
    const Rank first_too_many = shortfall.ranks[most_hopeful];
    const Level level = std::min<Level>(cuts.level(first_too_many), kCoarsest - 1);
    const Rank end = trial < 3 ? (first_too_many + cuts.ends[level]) / 2 : first_too_many;
    for (Level finer = 0; finer <= level; ++finer) market.most.ends[finer] = std::min(market.most.ends[finer], end);
    if (shortfall.late_effort > kWidelyLate * plan.effort || level > 0) {
      market.most_holders_share = 0.8 * plan.effort / market.holders.size;
    }
  }
  return {};
}

}  // namespace dlvr
