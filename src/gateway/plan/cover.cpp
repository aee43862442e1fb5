#include "gateway/plan/cover.h"

#include <algorithm>
#include <queue>

namespace dlvr {
namespace {

// The longest that a piece may be: in seconds, and for work that is not urgent as a share of its time.
constexpr double kUrgentPieceSeconds = 0.06, kPieceShare = 0.2;
// Splitting doubles the bytes, so pieces may be longer by this times the link's time for the view at level 3.
constexpr double kLinkWeight = 3;
// The parts of a smaller piece would cost more to order than to draw.
constexpr double kLeastSecondsToSplit = 0.03;

// A piece is split if its holders would need too long for it, since smaller pieces have more holders. That counts their
// disks: the parts of a region lie on other disks too, where they can be read side by side. A piece that is late only
// because they are busy is not split, unless a part might then be in time. But cached parts have holders of their own,
// and all views queue at those of the same few blocks, so there the wait counts too.
bool is_better_split(const Assigner& assigner, const Assignment& assignment, const std::vector<Drawer>& candidates,
                     const PassTerms& terms, double longest_s) {
  if (candidates.empty()) return true;
  const Sharing& sharing = assignment.sharing;
  double own_s = sharing.least_seconds;
  for (const Share& share : sharing.shares) own_s = std::max(own_s, share.disk_seconds);
  const auto has_cached_parts = [&] {
    return assigner.has_cached_parts(assignment.estimate.piece, assignment.estimate.cuts.bits);
  };
  const bool waits = to_seconds(sharing.finish - terms.now) > longest_s && terms.priority != Priority::urgent;
  if (waits && own_s > kLeastSecondsToSplit && has_cached_parts()) return true;
  if (own_s <= longest_s && sharing.finish <= terms.target) return false;
  const bool gains_holders =
      std::ranges::any_of(candidates, [](const Drawer& one) { return one.region != 0; }) || has_cached_parts();
  if (gains_holders && own_s > longest_s) return true;
  if (sharing.finish <= terms.target) return false;
  return terms.priority != Priority::urgent && (gains_holders || sharing.finish - from_seconds(own_s) < terms.target);
}

// Orders share the link, so they all arrive about when the last does.
void allow_for_ordering(PassPlan& plan, const PassTerms& terms) {
  plan.finish += plan.ordering;
  for (Assignment& assignment : plan.assignments) {
    Sharing& sharing = assignment.sharing;
    if (sharing.shares.empty()) continue;
    for (Share& share : sharing.shares) share.finish += plan.ordering;
    sharing.finish += plan.ordering;
    sharing.soonest += plan.ordering;
    assignment.risky = sharing.finish > terms.target;
  }
}

}  // namespace

PassPlan cover(Assigner& assigner, const Cuts& cuts, const PassTerms& terms) {
  assigner.prepare_for(cuts);
  const auto is_later = [](const PieceEstimate& a, const PieceEstimate& b) { return a.best_rank > b.best_rank; };
  std::priority_queue waiting(is_later, std::vector<PieceEstimate>());
  for (const Piece& piece : assigner.first_pieces()) waiting.push(assigner.estimate(piece, cuts));
  const double longest_s =
      std::max(kUrgentPieceSeconds,
               terms.priority == Priority::urgent ? 0 : kPieceShare * to_seconds(terms.target - terms.now)) +
      kLinkWeight * assigner.coarsest_link_seconds(cuts.grid);
  // On a swamped fleet every piece is late. Splitting them all would stop the gateway for seconds, and gain nothing.
  int late_splits_left = 32;
  PassPlan plan{.cuts = cuts, .priority = terms.priority, .finish = terms.now};
  while (!waiting.empty() && !terms.stop.stop_requested()) {
    Assignment assignment{waiting.top()};
    waiting.pop();
    const PieceEstimate& estimate = assignment.estimate;
    Sharing& sharing = assignment.sharing;
    const std::vector<Drawer> candidates = assigner.candidates(estimate.piece, estimate.finest, cuts.bits);
    // A holder that was fast may have a copy of every block, and so be the only one for a large piece.
    const bool has_well =
        std::ranges::any_of(candidates, [&](const Drawer& one) { return assigner.is_well(one.holder); });
    const bool is_fragile = !candidates.empty() && candidates.size() < kCopies &&
                            assigner.is_fragile(estimate.piece, has_well ? kCoarsest : estimate.finest);
    if (!candidates.empty() && !is_fragile)
      sharing = assigner.share(estimate, estimate.stripes, candidates, terms.priority, terms.now);
    assignment.risky = sharing.finish > terms.target;
    if (estimate.piece.size() > 1 && !(candidates.empty() && assigner.is_lost(estimate.piece)) &&
        (is_fragile || is_better_split(assigner, assignment, candidates, terms, longest_s)) &&
        (!assignment.risky || estimate.finest == 0 || late_splits_left-- > 0)) {
      for (const Piece& part : assigner.ranked_view().split(estimate.piece))
        waiting.push(assigner.estimate(part, cuts));
      continue;
    }
    if (sharing.soonest <= terms.finish || cuts.is_coarsest()) {
      plan.ordering += from_seconds(assigner.seconds_to_send_style(sharing));
      assigner.book(sharing, terms.now);
    }
    plan.lacks_cached_parts |= cuts.bits < kEveryBit && to_seconds(sharing.finish - terms.now) > longest_s &&
                               !assigner.has_cached_parts(estimate.piece, cuts.bits) &&
                               assigner.has_cached_parts(estimate.piece, kSectionBits.front());
    plan.finish = std::max(plan.finish, sharing.finish);
    for (int resource = 0; resource < kResources; ++resource) plan.demand[resource] += sharing.demand[resource];
    plan.bytes += assigner.bytes(estimate);
    plan.assignments.push_back(std::move(assignment));
  }
  allow_for_ordering(plan, terms);
  return plan;
}

}  // namespace dlvr
