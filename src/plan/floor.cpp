#include "plan/floor.h"

namespace dlvr {
namespace {

// Smaller pieces cost more to pack and send than it saves to draw them once.
constexpr int kSmallestSharedEdge = 4;
// A piece is split if this much of its effort then serves both passes.
constexpr double kLeastShared = 0.25;

bool is_part_of(const Piece& part, const Piece& whole) {
  return part.begin >= whole.begin && part.end <= whole.end && part.size() < whole.size();
}

void add_pieces(const Assigner& assigner, const Piece& piece, const std::vector<const Sketch*>& coarse,
                std::vector<Piece>& pieces) {
  double shared = 0;
  for (const Sketch* part : coarse) shared += is_part_of(part->piece, piece) ? part->raw_effort : 0;
  if (shared == 0 || shared < kLeastShared * assigner.sketch(piece, {}).raw_effort) return pieces.push_back(piece);
  for (const Piece& part : assigner.lineup().split(piece)) add_pieces(assigner, part, coarse, pieces);
}

}  // namespace

PassPlan plan_floor(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet, Level level,
                    const PassTerms& terms, const PassPlan& finer) {
  std::vector<HolderModel> holders = fleet.holders();
  Assigner assigner(lineup, timestep, fleet, holders, terms.seed);
  std::vector<const Sketch*> coarse;
  for (const auto& [sketch, sharing, late] : finer.allotments) {
    if (sketch.finest < kCoarsest) {
      assigner.book(sharing, finer.priority, terms.now);
    } else if (sketch.piece.edge >= kSmallestSharedEdge) {
      coarse.push_back(&sketch);
    }
  }
  std::vector<Piece> pieces;
  add_pieces(assigner, lineup.whole(), coarse, pieces);
  return cover(assigner, pieces, Cuts::all_at(level), terms);
}

}  // namespace dlvr
