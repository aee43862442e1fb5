#include "gateway/plan/borrowing.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/base/hash.h"

namespace dlvr {
namespace {

// What loans cost. journal/borrowing.md has the measurements.
constexpr double kCodedShare = 0.4;  // Of a tile's raw bytes, at the precision that a view needs.
constexpr double kTileSide = 16;
constexpr double kEffortPerLoan = 1e6;    // At each end, mostly for the handshake.
constexpr double kEffortPerLentByte = 2;  // At each end.
constexpr double kEffortPerDecodedByte = 0.5;
constexpr double kRoundTripsPerLoan = 4;  // Two to connect, one for the index, and one for the tiles.
constexpr double kUsualLinkSecondsPerByte = 8 / 100e6;

// A borrower's bands reach this many tiles further than their share of the piece's height.
constexpr double kTilesAroundBands = 3;
// Another view of the same blocks needs other tiles, however many were borrowed before.
constexpr double kLeastLacking = 0.1;

constexpr size_t kIdleHolders = 48, kMostBorrowers = 24, kMostLenders = 3, kMostShunned = 8;
constexpr Duration kIdleHoldersLast = std::chrono::milliseconds(50);

double link_s_per_byte(const HolderModel& holder) {
  return holder.link_s_per_byte > 0 ? holder.link_s_per_byte : kUsualLinkSecondsPerByte;
}

double loan_effort(double bytes) { return bytes > 0 ? kEffortPerLoan + kEffortPerLentByte * bytes : 0; }

// One piece's chance to borrow.
struct BorrowingCase {
  const RankedView& ranked_view;
  const ReadyTimestep& timestep;
  const FleetModel& fleet;
  std::span<const HolderModel> holders;
  const PieceEstimate& estimate;
  double effort = 0, bytes = 0;                  // Of all the piece's stripes.
  std::span<const double, kStripePeriod> parts;  // Of those, by the bit of a stripe mask.
  std::span<const HolderId> idle, shunned;
  double capacity = 1;  // The fleet's.
};

// A holder that draws some of the piece.
struct Worker {
  Share share;
  double whole_s = 0;   // To draw all of the piece.
  double ready_s = 0;   // When it could begin, but for loans.
  double set_up_s = 0;  // Of its processor.
  int lender = -1;      // Into the lenders, for a borrower.
  double start_s = 0;
};

// A holder that can lend all of the piece.
struct Source {
  HolderId holder = 0;
  bool is_home = false;
  double bytes = 0, effort = 0;  // Of the loans so far.
};

class Team {
 public:
  Team(const BorrowingCase& of, const Sharing& at_home, Time now);

  bool has_lenders() const { return !lenders_.empty(); }
  // Adds the borrower that helps most, if any helps enough.
  bool grow();
  double end_s() const { return end_s_; }
  size_t borrowers() const { return workers_.size() - at_home_.shares.size(); }
  Sharing sharing() const;

 private:
  void find_lenders_and_candidates();
  double stretch(const HolderModel& holder) const {
    return at_home_.priority == Priority::urgent ? 1 : holder.stretch();
  }
  double whole_s_of(const HolderModel& holder) const {
    return std::max(of_.effort / holder.speed, of_.bytes * holder.link_s_per_byte);
  }
  double held_by(HolderId holder) const;
  double loan_s(const Worker& borrower, const Source& lender) const;
  Worker as_borrower(HolderId holder) const;
  void level_out();
  std::vector<Share> deal_bands() const;

  const BorrowingCase& of_;
  const Sharing& at_home_;
  const Time now_;
  StripeMask stripes_ = 0;
  double part_ = 0, disk_s_ = 0;
  double voxel_bytes_ = 0;                         // Raw, of the tiles that the whole piece needs.
  std::vector<std::pair<HolderId, double>> held_;  // How many of those bytes, coded, earlier borrowers have.
  std::vector<HolderId> candidates_;
  std::vector<Source> lenders_;
  std::vector<Worker> workers_;
  double end_s_ = 0;
};

Team::Team(const BorrowingCase& of, const Sharing& at_home, Time now) : of_(of), at_home_(at_home), now_(now) {
  for (const Share& share : at_home.shares) {
    const HolderModel& holder = of.holders[share.by.holder];
    const double end_s = to_seconds(share.finish - now - holder.round_trip) / stretch(holder),
                 whole_s = whole_s_of(holder);
    const double set_up_s = std::max(share.seconds - share.part * of.effort / holder.speed, 0.0);
    workers_.push_back({share, whole_s, std::max(end_s - share.part * whole_s, 0.0), set_up_s});
    stripes_ |= share.stripes;
    part_ += share.part;
    disk_s_ = std::max(disk_s_, share.disk_seconds);
  }
  find_lenders_and_candidates();
  level_out();
}

void Team::find_lenders_and_candidates() {
  const TimestepFacts& facts = *of_.timestep.facts;
  const auto entries = of_.ranked_view.entries(of_.estimate.piece);
  const auto replicas_of = [&](const RankedView::Entry& entry) -> const Replicas& {
    return (*of_.timestep.replicas)[of_.ranked_view.ranking()[entry.rank].id];
  };
  const auto is_home = [&](HolderId holder) {
    return std::ranges::all_of(entries,
                               [&](const auto& entry) { return std::ranges::count(replicas_of(entry), holder); });
  };
  const auto is_usable = [&](HolderId holder) {
    return holder < of_.holders.size() && of_.holders[holder].standing == Standing::well &&
           !of_.holders[holder].is_leaving && of_.fleet.loans.lends(holder);
  };
  for (const HolderId holder : replicas_of(entries.front())) {
    if (is_usable(holder) && is_home(holder)) lenders_.push_back({holder, true});
  }
  if (lenders_.empty()) return;

  for (const RankedView::Entry& entry : entries) {
    const BrickKey key = brick_around(facts.key, facts.tree, entry, 0, of_.estimate.cuts.level(entry.rank));
    const double needed = brick_bytes(facts.tree, entry, key.level) * of_.ranked_view.ranking()[entry.rank].seen;
    voxel_bytes_ += needed;
    for (const auto& [holder, bytes] : of_.fleet.loans.copies_of(tag_of(key))) {
      auto held = std::ranges::find(held_, holder, &std::pair<HolderId, double>::first);
      if (held == held_.end()) held = held_.insert(held, {holder, 0});
      held->second += std::min(bytes, kCodedShare * needed);
    }
  }
  candidates_.assign(of_.idle.begin(), of_.idle.end());
  for (const auto& [holder, bytes] : held_) {
    if (!std::ranges::count(candidates_, holder)) candidates_.push_back(holder);
    if (is_usable(holder) && held_by(holder) > 0.9) lenders_.push_back({holder});
  }
  std::erase_if(candidates_, [&](HolderId holder) {
    return !is_usable(holder) || std::ranges::count(replicas_of(entries.front()), holder) ||
           std::ranges::count(of_.shunned, holder) ||
           std::ranges::any_of(workers_, [&](const Worker& worker) { return worker.share.by.holder == holder; });
  });
}

// As a share of what the whole piece needs.
double Team::held_by(HolderId holder) const {
  const auto held = std::ranges::find(held_, holder, &std::pair<HolderId, double>::first);
  return held == held_.end() ? 0 : held->second / (kCodedShare * voxel_bytes_ + 1);
}

// A lender's link and processor are shared evenly, so all its loans end together.
double Team::loan_s(const Worker& borrower, const Source& lender) const {
  const HolderModel &from = of_.holders[lender.holder], &to = of_.holders[borrower.share.by.holder];
  const double sending_s = std::max({from.link.wait_s(Priority::urgent, now_) + lender.bytes * link_s_per_byte(from),
                                     lender.effort / from.speed, borrower.share.lent_bytes * link_s_per_byte(to)});
  const double lacking = 1 - held_by(borrower.share.by.holder);
  return std::lerp(1.0, kRoundTripsPerLoan, lacking) * to_seconds(std::max(from.round_trip, to.round_trip)) +
         (lender.is_home ? lacking * disk_s_ : 0) + sending_s;
}

Worker Team::as_borrower(HolderId id) const {
  const HolderModel& holder = of_.holders[id];
  Worker worker{{.by = {id}}, whole_s_of(holder), holder.processor.wait_s(at_home_.priority, now_)};
  const double likely_part = std::min(part_, of_.fleet.tuning.borrow_aim / worker.whole_s);
  const double tiles_across = std::cbrt(voxel_bytes_ / sizeof(float)) / kTileSide;
  const double under_bands = voxel_bytes_ * std::min(likely_part + kTilesAroundBands / (tiles_across + 1), 1.0);
  worker.share.lent_bytes =
      kCodedShare * read_share(of_.estimate.cuts.bits) * under_bands * std::max(1 - held_by(id), kLeastLacking);
  worker.set_up_s =
      (kEffortPerTask + loan_effort(worker.share.lent_bytes) + kEffortPerDecodedByte * voxel_bytes_) / holder.speed;
  double least_s = HUGE_VAL;
  for (int n = 0; n < std::ssize(lenders_); ++n) {
    Source with = lenders_[n];
    with.bytes += worker.share.lent_bytes;
    with.effort += loan_effort(worker.share.lent_bytes);
    if (const double seconds = loan_s(worker, with); with.holder != id && seconds < least_s) {
      least_s = seconds;
      worker.lender = n;
    }
  }
  worker.start_s = std::max(worker.ready_s, least_s) + worker.set_up_s;
  return worker;
}

// Finds when the workers would end together.
void Team::level_out() {
  std::vector<const Worker*> by_start;
  for (Worker& worker : workers_) {
    const auto lends = std::ranges::find(lenders_, worker.share.by.holder, &Source::holder);
    const double lending_s = lends == lenders_.end() ? 0 : lends->effort / of_.holders[lends->holder].speed;
    worker.start_s = worker.ready_s + lending_s;
    if (worker.lender >= 0)
      worker.start_s = std::max(worker.start_s, loan_s(worker, lenders_[worker.lender])) + worker.set_up_s;
    by_start.push_back(&worker);
  }
  std::ranges::sort(by_start, {}, &Worker::start_s);
  double wholes_per_s = 0, lost = 0;
  end_s_ = HUGE_VAL;
  for (const Worker* worker : by_start) {
    if (worker->start_s >= end_s_) break;
    wholes_per_s += 1 / worker->whole_s;
    lost += worker->start_s / worker->whole_s;
    end_s_ = (part_ + lost) / wholes_per_s;
  }
}

bool Team::grow() {
  std::optional<Worker> best;
  const double aim_s = std::min(end_s_, 2 * of_.fleet.tuning.borrow_aim + end_s_ / 4);
  const auto help_of = [&](const Worker& worker) { return (aim_s - worker.start_s) / worker.whole_s; };
  for (const HolderId candidate : candidates_) {
    if (Worker worker = as_borrower(candidate); !best || help_of(worker) > help_of(*best)) best = std::move(worker);
  }
  if (!best) return false;
  std::erase(candidates_, best->share.by.holder);
  Source& lender = lenders_[best->lender];
  const Source before = lender;
  const double end_before_s = end_s_;
  lender.bytes += best->share.lent_bytes;
  lender.effort += loan_effort(best->share.lent_bytes);
  workers_.push_back(*best);
  level_out();
  // A loan takes processor time at both ends, which on a busy fleet other frames would have used.
  const double part = (end_s_ - workers_.back().start_s) / best->whole_s;
  const double overhead =
      best->set_up_s * of_.holders[best->share.by.holder].speed + loan_effort(best->share.lent_bytes);
  const Prices& prices = of_.fleet.prices;
  const double least_gain =
      of_.fleet.tuning.borrow_gain * (prices.is_contended() ? 1 + prices.log_price(kHolders) : 0.5);
  if (end_s_ < end_before_s && part > 1.0 / kStripePeriod && part * of_.effort > least_gain * overhead) return true;
  lender = before;
  workers_.pop_back();
  level_out();
  return false;
}

// Each worker gets a run of neighbouring stripes, which lie over few tiles.
std::vector<Share> Team::deal_bands() const {
  std::vector<Share> shares;
  std::vector<int> bits(workers_.size());
  const double mean_part = part_ / std::popcount(stripes_);
  for (int n = std::popcount(stripes_); n > 0; --n) {
    const auto end_with_one_more = [&](const Worker& worker) {
      return worker.start_s + (bits[&worker - workers_.data()] + 1) * mean_part * worker.whole_s;
    };
    ++bits[std::ranges::min_element(workers_, {}, end_with_one_more) - workers_.begin()];
  }
  StripeMask left = stripes_;
  double owed = 0;
  for (size_t n = 0; n < workers_.size(); ++n) {
    Share& share = shares.emplace_back(workers_[n].share);
    share.stripes = 0;
    share.part = 0;
    owed += bits[n] * mean_part;
    for (; left && bits[n] > 0; left &= left - 1) {
      const int bit = std::countr_zero(left);
      if (of_.parts[bit] / 2 > owed) break;
      share.stripes |= stripe_bit(bit);
      share.part += of_.parts[bit];
      owed -= of_.parts[bit];
    }
  }
  // Rounding may leave a last stripe.
  Share& last = shares[std::ranges::max_element(bits) - bits.begin()];
  for (; left; left &= left - 1) {
    last.stripes |= stripe_bit(std::countr_zero(left));
    last.part += of_.parts[std::countr_zero(left)];
  }
  return shares;
}

Sharing Team::sharing() const {
  Sharing sharing = at_home_;
  sharing.shares.clear();
  sharing.finish = sharing.soonest = now_;
  std::vector<Share> shares = deal_bands();
  double effort = 0;  // More than at home.
  for (size_t n = 0; n < shares.size(); ++n) {
    Share& share = shares[n];
    const Worker& worker = workers_[n];
    if (!share.stripes) continue;
    const HolderModel& holder = of_.holders[share.by.holder];
    const double end_s = std::min(worker.start_s + share.part * worker.whole_s, 1e4);
    share.seconds = worker.set_up_s + share.part * of_.effort / holder.speed;
    share.link_seconds = share.part * of_.bytes * holder.link_s_per_byte;
    share.finish = now_ + holder.round_trip + from_seconds(stretch(holder) * end_s);
    sharing.finish = std::max(sharing.finish, share.finish);
    sharing.soonest = std::max(sharing.soonest, now_ + holder.round_trip + from_seconds(end_s));
    if (worker.lender >= 0) {
      share.lenders = {lenders_[worker.lender].holder};
      for (const Source& other : lenders_) {
        if (other.is_home && other.holder != share.lenders[0] && share.lenders.size() < kMostLenders)
          share.lenders.push_back(other.holder);
      }
      effort += worker.set_up_s * holder.speed + loan_effort(share.lent_bytes);
      sharing.demand[kGatewayLoop] += of_.fleet.loop.task_s();
    }
    sharing.shares.push_back(std::move(share));
  }
  sharing.demand[kHolders] += effort / of_.capacity;
  return sharing;
}

// Of the holders that could borrow, those that can draw the most within a second.
std::vector<HolderId> idlest_holders(const FleetModel& fleet, std::span<const HolderModel> holders, uint64_t seed,
                                     Time now) {
  std::vector<std::pair<double, HolderId>> offers;
  for (size_t id = 0; id < holders.size(); ++id) {
    const HolderModel& holder = holders[id];
    // Gateways see the same reports, and should not all pick the same holders.
    const double luck = 1 + static_cast<double>(scramble(seed + id) % 1024) / 1024;
    const double effort = luck * holder.speed * (1 - holder.processor.wait_s(Priority::normal, now));
    if (effort > 0 && holder.is_well() && fleet.loans.lends(id)) offers.emplace_back(-effort, id);
  }
  const size_t count = std::min(offers.size(), kIdleHolders);
  std::ranges::partial_sort(offers, offers.begin() + static_cast<ptrdiff_t>(count));
  std::vector<HolderId> idle(count);
  std::ranges::transform(std::span(offers).first(count), idle.begin(), [](const auto& offer) { return offer.second; });
  return idle;
}

}  // namespace

Sharing Assigner::with_borrowers(const PieceEstimate& estimate, Sharing at_home, Time now) const {
  const Tuning& tuning = fleet_.tuning;
  if (estimate.finest == kCoarsest || to_seconds(at_home.finish - now) <= tuning.borrow ||
      shunned_.size() > kMostShunned || fleet_.prices.is_overrun())
    return at_home;
  if (now >= idle_.first + kIdleHoldersLast) idle_ = {now, idlest_holders(fleet_, holders_, seed_, now)};
  const std::array<double, kStripePeriod> parts = part_by_bit(estimate);
  const BorrowingCase of{ranked_view_,    timestep_, fleet_,       holders_, estimate, effort(estimate),
                         bytes(estimate), parts,     idle_.second, shunned_, capacity_};
  Team team(of, at_home, now);
  while (team.has_lenders() && team.end_s() > tuning.borrow_aim && team.borrowers() < kMostBorrowers && team.grow()) {
  }
  if (team.borrowers() == 0) return at_home;
  Sharing sharing = team.sharing();
  return sharing.finish + from_seconds(kGrainSeconds) < at_home.finish ? sharing : at_home;
}

void book_lender(const Share& share, Priority priority, std::span<HolderModel> holders, Time now) {
  if (share.lenders.empty()) return;
  HolderModel& lender = holders[share.lenders.front()];
  lender.link.book(priority, share.lent_bytes * link_s_per_byte(lender), now);
  lender.processor.book(priority, loan_effort(share.lent_bytes) / lender.speed, now);
  lender.last_booked = now;
}

}  // namespace dlvr
