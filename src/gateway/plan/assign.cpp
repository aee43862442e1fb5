#include "gateway/plan/assign.h"

#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/base/hash.h"
#include "common/protocol/drawn_bytes.h"
#include "common/protocol/frame.h"
#include "common/protocol/task_blocks.h"
#include "common/volume/effort.h"
#include "common/volume/tier_faces.h"
#include "gateway/plan/borrowing.h"
#include "gateway/plan/colours.h"
#include "gateway/plan/packed_rays.h"

namespace dlvr {
namespace {

// A holder's price is its usual wait, which shows how much work others have for it. Work that has a choice counts that
// so many times, and leaves the holder to work that has none. Urgent work counts it less, and by chance up to the
// second share more, so that gateways do not all choose alike. It also counts a share of the queue that it passes.
constexpr double kPriceWeight = 2, kUrgentPriceWeight = 0.2, kUrgentPriceScatter = 0.3, kCourtesy = 0.1;
// A further task in an order costs far less than another order, which a busy fleet counts as so many grains.
constexpr double kGrainsPerOrder = 3;
// What a holder cannot put down for urgent work, which therefore prefers fast holders.
constexpr double kEffortUnderWay = 300'000;
// Gateways see the same reports, so each misjudges speeds by up to this, differently.
constexpr double kJitter = 0.15;
// Small sketches would all go to the fastest holder, and wait for each other there if the fleet then slowed down.
constexpr double kScatterSeconds = 0.01;
// On a slower link than this, bytes are dearer than the holders' time to save them.
constexpr double kThriftyBytesPerSecond = 40e6;
// So many show how a piece's work is spread over its stripes.
constexpr size_t kBlocksSampled = 256;
// Depth order jumps about in the ranking, so a block's record is fetched this many blocks early.
constexpr size_t kBlocksAhead = 8;

// A plan has thousands of pieces, and a gateway's heap is slow to find room of this size.
template <class T>
using PerCandidate = boost::container::small_vector<T, RegionMap::Holders::static_capacity>;

StripeMask stripes_between(int first, int end) {
  return end - first >= kStripePeriod ? ~StripeMask{0} : std::rotl((StripeMask{1} << (end - first)) - 1, first);
}

// Holders read no leaf that lies between the rays, as the smallest and coarsest mostly do.
double share_met(const RankedView& ranked_view, const PieceEstimate& estimate, int block) {
  constexpr size_t kSamples = 16;
  constexpr double kFacesAroundOutline = 2.25;
  const auto entries = ranked_view.entries(estimate.piece);
  double met = 0, samples = 0;
  for (size_t n = 0; n < entries.size(); n += entries.size() / kSamples + 1, ++samples) {
    const double pixels_across = static_cast<double>(block) / ranked_view.ranking()[entries[n].rank].pitch;
    met += std::min(kFacesAroundOutline * pixels_across * pixels_across * ray_share(estimate.cuts.grid), 1.0);
  }
  return met / samples;
}

// In the seconds that a task would rather wait than go to this holder. `chance` is from 0 to 1.
double price_of(const HolderModel& holder, bool is_urgent, bool is_contended, double chance, Time now) {
  const double usual_s = is_contended ? holder.usual_wait_s[kHolders] : 0;
  if (!is_urgent) return kPriceWeight * usual_s;
  return kUrgentPriceWeight * usual_s + chance * (kScatterSeconds + kUrgentPriceScatter * usual_s) +
         kCourtesy * holder.processor.wait_s(Priority::normal, now) + kEffortUnderWay / holder.speed;
}

// One large brick, or all the small ones of a class.
struct BrickNeed {
  std::optional<BrickTag> tag;
  int read_class = 0;
  double count = 1, bytes = 0;

  bool is_cold_on(const HolderModel& holder) const {
    return tag && !holder.bricks.is_warm(*tag) && !holder.bricks.is_coming(*tag);
  }
};

// A candidate's terms.
struct Offer {
  Drawer by;
  StripeMask stripes = 0;
  double part = 0, disk_s = 0;
  double wait_s = 0;    // Until it can begin.
  double set_up_s = 0;  // However small its part.
  double whole_s = 0;   // To draw all of the piece.
  double link_wait_s = 0, whole_link_s = 0;
  double reluctance_s = 0;
  double bias = 1;

  double seconds_with(double more) const { return set_up_s + (part + more) * whole_s; }
  // It sends while it draws.
  double ends_with(double more) const {
    return std::max(wait_s + seconds_with(more), std::max(wait_s, link_wait_s) + (part + more) * whole_link_s);
  }

  // The disk works beside the processor, which has a part in the reading too.
  void add_reading(std::span<const BrickNeed> bricks, const HolderModel& holder, Priority priority, Time now) {
    double effort = 0, misses = 0, coming_s = 0;
    for (const auto& [tag, read_class, count, bytes] : bricks) {
      const bool is_warm = tag && holder.bricks.is_warm(*tag),
                 is_coming = tag && !is_warm && holder.bricks.is_coming(*tag);
      const ReadCost& cost = (is_warm || is_coming ? holder.reads.warm : holder.reads.cold)[read_class];
      effort += bytes * cost.effort;
      disk_s += bytes * cost.disk_s;
      misses += is_coming ? 1 : count * cost.misses;
      if (is_coming) coming_s += bytes * holder.reads.cold[read_class].disk_s;
    }
    disk_s = std::min(disk_s, 1e4);
    const auto backlog_s = [&](Priority of) { return holder.disk.wait_s(of, now); };
    // What is coming may be for less urgent work, and would then be moved up.
    const double disk_wait_s = std::max(backlog_s(priority), std::min(coming_s, backlog_s(Priority::patient)));
    wait_s = std::max(wait_s, std::min(misses, 1.0) * disk_wait_s + disk_s);
    set_up_s += effort / holder.speed;
  }

  // It has no finish yet.
  Share accept(std::span<const BrickNeed> bricks, const HolderModel& holder) const {
    Share share{by, stripes, part, seconds_with(0), disk_s, part * whole_link_s};
    for (const BrickNeed& brick : bricks) {
      if (!brick.is_cold_on(holder)) continue;
      share.cold.push_back(*brick.tag);
      share.cold_bytes += brick.bytes;
    }
    return share;
  }
};

}  // namespace

// A cover meets each block once for every size of piece, and the ranking has them in another order.
RankedView::Cost Assigner::cost_of(const RankedView::Entry& entry, const Cuts& cuts) const {
  const auto all = ranked_view_.entries(ranked_view_.whole());
  const size_t place = &entry - all.data();
  if (cuts.is_coarsest() && cuts.grid == sketch_grid_) return ranked_view_.sketch_costs()[place];
  if (cuts == costed_) return costs_[place];
  const RankedBlock& later = ranked_view_.ranking()[all[std::min(place + kBlocksAhead, all.size() - 1)].rank];
  __builtin_prefetch(&later.error);
  __builtin_prefetch(&later.is_on_edge);
  return ranked_view_.cost(entry.rank, cuts.level(entry.rank), cuts.grid);
}

void Assigner::prepare_for(const Cuts& cuts) {
  costed_.reset();
  costs_.clear();
  if (cuts.is_coarsest() && cuts.grid == sketch_grid_) return;
  costs_.reserve(ranked_view_.whole().size());
  for (const RankedView::Entry& entry : ranked_view_.entries(ranked_view_.whole()))
    costs_.push_back(cost_of(entry, cuts));
  costed_ = cuts;
}

PieceEstimate Assigner::estimate(const Piece& piece, const Cuts& cuts) const {
  PieceEstimate estimate{
      .piece = piece, .cuts = cuts, .best_rank = ~Rank{0}, .first_stripe = stripe_count(kMaxImageSide)};
  double largest = 0;
  for (const RankedView::Entry& entry : ranked_view_.entries(piece)) {
    const RankedView::Cost block = cost_of(entry, cuts);
    ++estimate.counts[cuts.level(entry.rank)];
    estimate.best_rank = std::min(estimate.best_rank, entry.rank);
    estimate.first_stripe = std::min<int>(estimate.first_stripe, block.first_stripe);
    estimate.end_stripe = std::max<int>(estimate.end_stripe, block.end_stripe);
    estimate.raw_effort += block.effort;
    estimate.pixels += block.pixels;
    estimate.error += block.error;
    estimate.missing_error += block.missing_error;
    largest = std::max<double>(largest, block.pixels);
  }
  estimate.finest = cuts.level(estimate.best_rank);
  std::tie(estimate.first_stripe, estimate.end_stripe) =
      ranked_view_.stripes_in(cuts.grid, estimate.first_stripe, estimate.end_stripe);
  estimate.stripes = stripes_between(estimate.first_stripe, estimate.end_stripe);
  estimate.pixels = ray_share(cuts.grid) * pixels_of_piece(estimate.pixels, largest, piece.size());
  estimate.raw_effort += kEffortPerPixel * estimate.pixels + 1;
  estimate.pixels = packed_rays(estimate.pixels);
  return estimate;
}

const Replicas& Assigner::replicas(const RankedView::Entry& entry) const {
  return (*timestep_.replicas)[ranked_view_.ranking()[entry.rank].id];
}

// They have no second field to take colours from.
RegionMap::Holders Assigner::part_holders(const RankedView::Entry& entry, int bits) const {
  if (!entry.is_part() || bits == kEveryBit || timestep_.colours) return {};
  RegionKey bundle =
      timestep_.facts->region(0, bundles_.bundle_of(ranked_view_.ranking()[entry.rank].id, entry.octant_number()));
  bundle.bits = static_cast<int8_t>(bits);
  return fleet_.region_holders(bundle);
}

bool Assigner::has_cached_parts(const Piece& piece, int bits) const {
  return std::ranges::any_of(ranked_view_.entries(piece), [&](const RankedView::Entry& entry) {
    return entry.is_part() &&
           std::ranges::any_of(part_holders(entry, bits), [this](HolderId holder) { return may_draw(holder); });
  });
}

std::vector<Drawer> Assigner::candidates(const Piece& piece, Level finest, int bits,
                                         std::span<const Drawer> lacking) const {
  std::vector<Drawer> found;
  std::vector<bool> is_found(holders_.size());
  const auto add = [&](HolderId holder, Level region, bool from_parts = false) {
    const Drawer drawer{holder, region, from_parts};
    if (!may_draw(holder) || is_found[holder] || std::ranges::count(lacking, drawer) > 0) return;
    is_found[holder] = true;
    found.push_back(drawer);
  };
  const auto entries = ranked_view_.entries(piece);
  if (piece.size() == 1) {
    for (const HolderId holder : part_holders(entries.front(), bits)) add(holder, 0, true);
  }
  const BlockTree& tree = timestep_.facts->tree;
  for (Level region = finest; region > 0 && tree.is_uniform(); --region) {
    const TreeBox cube = tree.region_around(TreeBox::block(piece.box.low), region);
    if (!tree.blocks_of(cube).contains(piece.box)) continue;
    const RegionMap::Holders holders = region_holders(fleet_, timestep_, region, tree.id_of(cube));
    found.reserve(found.size() + holders.size() + kCopies);
    for (const HolderId holder : holders) add(holder, region);
  }
  for (const HolderId holder : replicas(entries.front())) {
    const auto is_home = [&](const RankedView::Entry& entry) {
      return std::ranges::count(replicas(entry), holder) > 0;
    };
    if (std::ranges::all_of(entries, is_home)) add(holder, 0);
  }
  if (found.empty() && piece.size() == 1) {
    for (const HolderId holder : timestep_.spares_of(ranked_view_.ranking()[entries.front().rank].id)) add(holder, 0);
  }
  return found;
}

// Such a tree has no regions, so nobody could draw a longer run.
std::vector<Piece> Assigner::first_pieces() const {
  const Piece& whole = ranked_view_.whole();
  if (whole.size() == 0) return {};
  if (timestep_.facts->tree.is_uniform()) return {whole};
  std::vector<Piece> runs;
  Replicas last{};
  for (uint32_t end = 0; const RankedView::Entry& entry : ranked_view_.entries(whole)) {
    const Replicas& own = replicas(entry);
    if (runs.empty() || !std::ranges::is_permutation(own, last)) runs.push_back({end}), last = own;
    runs.back().end = ++end;
  }
  return runs;
}

bool Assigner::is_fragile(const Piece& piece, Level level) const {
  const std::vector<Drawer> drawers = candidates(piece, level);
  const auto is_left_out = [&](HolderId home) {
    return may_draw(home) && std::ranges::count(drawers, home, &Drawer::holder) == 0;
  };
  return drawers.size() < kCopies &&
         std::ranges::any_of(
             ranked_view_.entries(piece),
             [&](const RankedView::Entry& entry) { return std::ranges::any_of(replicas(entry), is_left_out); });
}

bool Assigner::is_lost(const Piece& piece) const {
  const auto has_any = [this](const auto& holders) {
    return std::ranges::any_of(holders, [this](HolderId holder) { return may_draw(holder); });
  };
  const BlockTree& tree = timestep_.facts->tree;
  std::array<std::optional<TreeBox>, kLevels> last_cubes;  // In depth order, a region's blocks come together.
  for (const RankedView::Entry& entry : ranked_view_.entries(piece)) {
    if (has_any(replicas(entry)) || has_any(timestep_.spares_of(ranked_view_.ranking()[entry.rank].id))) return false;
    for (Level region = 1; region < kLevels && tree.is_uniform(); ++region) {
      const TreeBox cube = tree.region_around(entry, region);
      if (std::exchange(last_cubes[region], cube) == cube) continue;
      if (has_any(region_holders(fleet_, timestep_, region, tree.id_of(cube)))) return false;
    }
  }
  return true;
}

std::array<double, kStripePeriod> Assigner::part_by_bit(const PieceEstimate& estimate) const {
  boost::container::small_vector<double, stripe_count(kMaxImageSide) + 1> changes(estimate.end_stripe + 1);
  const auto entries = ranked_view_.entries(estimate.piece);
  const size_t stride = entries.size() / kBlocksSampled | 1;
  for (size_t n = 0; n < entries.size(); n += stride) {
    const RankedView::Cost block = cost_of(entries[n], estimate.cuts);
    const auto [first, end] = ranked_view_.stripes_in(estimate.cuts.grid, block.first_stripe, block.end_stripe);
    const double each = block.effort / std::max(end - first, 1);
    changes[first] += each;
    changes[end] -= each;
  }
  std::array<double, kStripePeriod> parts{};
  double effort = 1, total = 0;
  for (int stripe = estimate.first_stripe; stripe < estimate.end_stripe; ++stripe) {
    effort += changes[stripe];
    parts[stripe % kStripePeriod] += effort;
    total += effort;
  }
  for (double& part : parts) part /= total;
  return parts;
}

// What a estimate is drawn from.
struct Assigner::Bricks {
  std::span<const BrickNeed> all() const { return {needs.data(), needs.size()}; }

  boost::container::small_vector<BrickNeed, 8> needs;
};

Assigner::Bricks Assigner::bricks_of(const PieceEstimate& estimate, const Drawer& by) const {
  const TimestepFacts& facts = *timestep_.facts;
  const Level region = by.region;
  const int bits = estimate.cuts.bits;
  Bricks bricks;
  const auto add = [&](const TreeBox& box, Level level, int count, double drawn_bytes) {
    BrickKey key = brick_around(facts.key, facts.tree, box, region, level);
    if (by.from_parts) key.part = part_of(box);
    const double bytes = brick_bytes(facts.tree, by.from_parts ? box : facts.tree.region_around(box, region), level);
    const auto tag = bytes >= kLargeBrickBytes ? std::optional(tag_of(key)) : std::nullopt;
    const double read_bytes = read_share(bits) * costed_bytes(bytes, drawn_bytes);
    bricks.needs.emplace_back(tag, read_class(region, level, bits), count, count * read_bytes);
  };
  const auto entries = ranked_view_.entries(estimate.piece);
  std::array<double, kLevels> drawn{};
  if (may_be_large(facts.geometry, region, estimate.finest)) {
    for (const RankedView::Entry& entry : entries) {
      const Level level = estimate.cuts.level(entry.rank);
      const double bytes = drawn_bytes_of(facts.geometry, entry, level);
      drawn[level] += bytes;
      if (!region) add(entry, level, 1, bytes);
    }
    if (!region) return bricks;
  }
  for (Level level = 0; level < kLevels; ++level) {
    if (!estimate.counts[level]) continue;
    const double met =
        level == kCoarsest && !facts.tree.is_uniform() ? share_met(ranked_view_, estimate, facts.geometry.block) : 1;
    add(entries.front(), level, region ? 1 : static_cast<int>(std::ceil(met * estimate.counts[level])), drawn[level]);
  }
  return bricks;
}

Sharing Assigner::share(const PieceEstimate& estimate, StripeMask stripes, const std::vector<Drawer>& candidates,
                        Priority priority, Time now) const {
  const bool is_urgent = priority == Priority::urgent;
  const bool is_contended = fleet_.prices.is_contended(), is_hasty = is_urgent || !is_contended;
  const double grain_s = is_hasty ? kUrgentGrainSeconds : kGrainSeconds;
  const double whole_effort = effort(estimate), whole_bytes = bytes(estimate);
  PerCandidate<Offer> offers;
  offers.reserve(candidates.size());
  double wholes_per_s = 0;
  std::array<std::optional<Bricks>, kLevels + 1> bricks_by_kind;
  const auto bricks_for = [&](const Drawer& by) {
    std::optional<Bricks>& bricks = bricks_by_kind[by.from_parts ? kLevels : by.region];
    if (!bricks) bricks = bricks_of(estimate, by);
    return bricks->all();
  };
  for (const Drawer& candidate : candidates) {
    const HolderModel& holder = holders_[candidate.holder];
    const double chance = static_cast<double>(scramble(seed_ + candidate.holder) % 1024) / 1024;
    const double joining_s = holder.last_booked == now ? 0 : grain_s * (is_hasty ? 1 : kGrainsPerOrder);
    const double reluctance_s = to_seconds(holder.round_trip) / 2 + joining_s +
                                price_of(holder, is_urgent, is_contended, chance, now) +
                                (is_well(candidate.holder) ? 0 : kMaxLimitMs / 1e3);
    Offer& offer = offers.emplace_back(Offer{.by = candidate,
                                             .wait_s = holder.processor.wait_s(priority, now),
                                             .set_up_s = kEffortPerTask / holder.speed,
                                             .whole_s = whole_effort / holder.speed,
                                             .link_wait_s = holder.link.wait_s(priority, now),
                                             .whole_link_s = whole_bytes * holder.link_s_per_byte,
                                             .reluctance_s = reluctance_s,
                                             .bias = (1 + kJitter * chance) * (is_hasty ? 1 : holder.stretch())});
    offer.add_reading(bricks_for(candidate), holder, priority, now);
    wholes_per_s += 1 / std::max(offer.whole_s, offer.whole_link_s);
  }
  const auto cost_with = [&](const Offer& offer, double part) {
    return offer.bias * offer.ends_with(part) + offer.reluctance_s +
           (offer.stripes ? 0 : grain_s + std::max(offer.set_up_s, offer.disk_s));
  };
  PerCandidate<Offer*> shortlist;
  shortlist.reserve(offers.size());
  for (Offer& offer : offers) shortlist.push_back(&offer);
  const auto best_for = [&](double part) -> Offer& {
    Offer* best = shortlist.front();
    double least = HUGE_VAL;
    for (Offer* offer : shortlist) {
      if (const double cost = cost_with(*offer, part); cost < least) least = cost, best = offer;
    }
    return *best;
  };

  if (Offer& only = best_for(1); stripes == estimate.stripes && std::max(only.whole_s, only.whole_link_s) <= grain_s) {
    only.stripes = stripes;
    only.part = 1;
  } else {
    // About so many would draw it within a grain or two. A sketch's region has a hundred candidates.
    const size_t count = std::min<size_t>(offers.size(), 4 + 4 * std::min(only.whole_s / grain_s, 1e3));
    std::ranges::nth_element(shortlist, shortlist.begin() + static_cast<ptrdiff_t>(count - 1), {},
                             [&](const Offer* offer) { return cost_with(*offer, 2.0 / static_cast<double>(count)); });
    shortlist.resize(count);
    const std::array<double, kStripePeriod> parts = part_by_bit(estimate);
    for (StripeMask left = stripes; left; left &= left - 1) {
      const int bit = std::countr_zero(left);
      Offer& best = best_for(parts[bit]);
      best.stripes |= stripe_bit(bit);
      best.part += parts[bit];
    }
  }

  Sharing sharing{.priority = priority, .finish = now, .soonest = now, .least_seconds = 1 / wholes_per_s};
  for (const Offer& offer : offers) {
    if (!offer.stripes) continue;
    const HolderModel& holder = holders_[offer.by.holder];
    Share share = offer.accept(bricks_for(offer.by), holder);
    const double ends_s = std::min(offer.ends_with(0), 1e4);
    share.finish = now + holder.round_trip + from_seconds(is_urgent ? ends_s : holder.stretch() * ends_s);
    sharing.finish = std::max(sharing.finish, share.finish);
    sharing.soonest = std::max(sharing.soonest, now + holder.round_trip + from_seconds(ends_s));
    sharing.demand[kHolders] += share.seconds * holder.speed / capacity_;
    sharing.demand[kDisks] += share.disk_seconds * holder.speed / capacity_;
    sharing.demand[kGatewayLink] += share.part * whole_bytes / fleet_.link.bytes_per_s();
    sharing.demand[kGatewayLoop] += fleet_.loop.task_s();
    sharing.shares.push_back(std::move(share));
  }
  return with_borrowers(estimate, std::move(sharing), now);
}

std::shared_ptr<const std::vector<Level>> Assigner::levels_of(const PieceEstimate& estimate) const {
  std::vector<Level> levels;
  ranked_view_.for_each_scene(estimate.piece, [&](const TreeRange& scene, std::span<const RankedView::Entry> entries) {
    const size_t first = levels.size();
    levels.resize(first + scene.places.count(), kMissing);
    for (const RankedView::Entry& entry : entries)
      levels[first + scene.places.offset(entry.at)] = estimate.cuts.level(entry.rank);
  });
  return std::make_shared<const std::vector<Level>>(std::move(levels));
}

Task Assigner::task_for(const PieceEstimate& estimate, std::shared_ptr<const std::vector<Level>> levels,
                        const Share& share) const {
  Task task{.levels = std::move(levels),
            .region = share.by.region,
            .stripes = share.stripes,
            .first_stripe = estimate.first_stripe,
            .end_stripe = estimate.end_stripe,
            .effort = static_cast<float>(share.part * effort(estimate)),
            .thrifty = fleet_.link.bytes_per_s() < kThriftyBytesPerSecond,
            .bytes = static_cast<float>(share.part * bytes(estimate)),
            .layers = ranked_view_.most_layers(),
            .bits = estimate.cuts.bits};
  task.from_parts = share.by.from_parts;
  ranked_view_.for_each_scene(estimate.piece,
                              [&](const TreeRange& scene, const auto& /*entries*/) { task.scenes.push_back(scene); });
  const TimestepFacts& facts = *timestep_.facts;
  if (!task.region) {
    std::vector<BlockId> ids;
    const bool has_tier_faces = !facts.tree.is_uniform() && has_surfaces(ranked_view_.style());
    for_each_drawn_block(facts.geometry, task, [&](const DrawnBlock& block) {
      const BlockId id = facts.tree.is_uniform() ? block.id : ids.emplace_back(facts.tree.id_of(block.box));
      if (has_tier_faces) task.tier_faces.push_back(TierFaces::of(facts.tree, block.box).bits);
      if (!task.is_from_blocks()) return;
      task.fingerprints.push_back(facts.fingerprints[id]);
      if (timestep_.colours) task.colour_fingerprints.push_back(timestep_.colours->facts->fingerprints[id]);
    });
    task.ids = std::move(ids);
  }
  for (const HolderId lender : share.lenders) task.lenders.push_back({lender});
  return task;
}

double Assigner::seconds_to_send_style(const Sharing& sharing) const {
  const auto lacks_it = [&](const Share& share) { return !holders_[share.by.holder].has_style(ranked_view_.style()); };
  return std::ranges::count_if(sharing.shares, lacks_it) * ranked_view_.style_bytes() / fleet_.link.bytes_per_s();
}

void Assigner::book(const Sharing& sharing, Time now) {
  for (const Share& share : sharing.shares) {
    HolderModel& holder = holders_[share.by.holder];
    holder.processor.book(sharing.priority, share.seconds, now);
    holder.disk.book(sharing.priority, share.disk_seconds, now);
    holder.link.book(sharing.priority, share.link_seconds, now);
    holder.bricks.expect(share.cold);
    holder.last_booked = now;
    holder.note_style(ranked_view_.style());
    book_lender(share, sharing.priority, holders_, now);
  }
}

}  // namespace dlvr
