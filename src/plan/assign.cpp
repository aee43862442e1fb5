#include "plan/assign.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/hash.h"
#include "volume/effort.h"

namespace dlvr {
namespace {

// Another holder is brought in only if that ends the work this much sooner.
constexpr std::array<double, kPriorities> kGrainSeconds{0.03, 0.15, 0.2};

// Work that comes later but is more urgent will stretch a wait by about this much.
constexpr std::array<double, kPriorities> kStretch{1, 1.35, 1.6};

constexpr double kDoubtSeconds = 10;

// Urgent work may meet a cold cache or a long turn. Either costs about this much effort, which is long on a slow
// holder.
constexpr double kSurpriseEffort = 300'000;

// Gateways see the same reports. So that they do not all pick the same holder, each misjudges speeds a little.
constexpr double kJitter = 0.15;

StripeMask stripes_between(int first, int end) {
  return end - first >= kStripePeriod ? ~StripeMask{0} : std::rotl((StripeMask{1} << (end - first)) - 1, first);
}

// Urgent work passes the queue, but should not push out work that only this holder can do.
constexpr double kWeightOfPassed = 0.3;

double urgent_reluctance_s(const HolderModel& holder, Time now) {
  return kSurpriseEffort / holder.speed + kWeightOfPassed * to_seconds(holder.free_for(Priority::normal, now) - now);
}

using LargeBrick = std::pair<BrickTag, double>;  // With its bytes.

// A candidate's terms.
struct Offer {
  Share share;
  double wait_s = 0;    // Until it can begin.
  double set_up_s = 0;  // However small its part.
  double whole_s = 0;   // To draw all of the sketch.
  double reluctance_s = 0;
  double bias = 1;

  double seconds_with(double more) const { return set_up_s + (share.part + more) * whole_s; }

  // The disk works beside the processor, which has a part in the reading too.
  void add_reading(std::span<const LargeBrick> bricks, const HolderModel& holder, Priority priority, Time now) {
    double cold_bytes = 0, coming_bytes = 0;
    for (const auto& [tag, bytes] : bricks) {
      if (holder.is_warm(tag)) continue;
      const bool is_coming = holder.is_coming(tag);
      (is_coming ? coming_bytes : cold_bytes) += bytes;
      if (!is_coming) share.cold.push_back(tag);
    }
    if (cold_bytes + coming_bytes == 0) return;
    const double processor_s = cold_bytes * holder.read_effort_per_byte / holder.speed;
    share.cold_bytes = cold_bytes;
    share.disk_seconds = std::min(cold_bytes * holder.cold_s_per_byte, 1e4);
    const auto backlog_s = [&](Priority of) { return to_seconds(holder.disk_free_for(of, now) - now); };
    // What is coming may be for less urgent work, and would then be moved up.
    const double disk_wait_s =
        std::max(backlog_s(priority), std::min(coming_bytes * holder.cold_s_per_byte, backlog_s(Priority::background)));
    wait_s = std::max(wait_s, disk_wait_s + share.disk_seconds - processor_s);
    set_up_s += processor_s;
  }
};

}  // namespace

Sketch Assigner::sketch(const Piece& piece, const Cuts& cuts) const {
  Sketch sketch{.piece = piece, .cuts = cuts, .best_rank = ~Rank{0}, .first_stripe = stripe_count(kMaxImageSide)};
  double largest = 0;
  std::array<double, kLevels> stakes{};
  for (const Lineup::Entry& entry : lineup_.entries(piece)) {
    const RankedBlock& block = lineup_.ranking()[entry.rank];
    const Level level = cuts.level(entry.rank);
    ++sketch.counts[level];
    sketch.best_rank = std::min(sketch.best_rank, entry.rank);
    sketch.first_stripe = std::min<int>(sketch.first_stripe, block.first_stripe);
    sketch.end_stripe = std::max<int>(sketch.end_stripe, block.end_stripe);
    sketch.raw_effort += block.effort[level];
    sketch.pixels += block.pixels;
    if (level < kCoarsest) stakes[level] += block.error[level + 1] - block.error[level];
    largest = std::max<double>(largest, block.pixels);
  }
  sketch.finest = cuts.level(sketch.best_rank);
  sketch.stake = stakes[sketch.finest];
  sketch.stripes = stripes_between(sketch.first_stripe, sketch.end_stripe);
  sketch.pixels = pixels_of_piece(sketch.pixels, largest, piece.size());
  sketch.raw_effort += kEffortPerPixel * sketch.pixels + 1;
  return sketch;
}

const Homes& Assigner::homes(const Lineup::Entry& entry) const {
  return (*timestep_.homes)[lineup_.ranking()[entry.rank].id];
}

std::vector<Drawer> Assigner::candidates(const Piece& piece, Level finest) const {
  std::vector<Drawer> found;
  const auto add = [&](HolderId holder, Level region) {
    if (holder >= holders_.size() || holders_[holder].standing == Standing::failed) return;
    if (std::ranges::find(found, holder, &Drawer::holder) == found.end()) found.push_back({holder, region});
  };
  const Geometry& geometry = timestep_.facts->geometry;
  for (Level region = finest; region > 0; --region) {
    const IndexBox cell = geometry.cell_around(piece.box.low, region_edge(geometry.block, region));
    if (!cell.contains(piece.box)) continue;
    const RegionKey key = timestep_.facts->region(region, geometry.block_id(cell.low));
    for (const HolderId holder : fleet_.region_holders(key)) add(holder, region);
  }
  const auto entries = lineup_.entries(piece);
  for (const HolderId holder : homes(entries.front())) {
    const auto is_home = [&](const Lineup::Entry& entry) { return std::ranges::count(homes(entry), holder) > 0; };
    if (std::ranges::all_of(entries, is_home)) add(holder, 0);
  }
  return found;
}

std::array<double, kStripePeriod> Assigner::part_by_bit(const Sketch& sketch) const {
  std::vector<double> changes(sketch.end_stripe + 1);
  for (const Lineup::Entry& entry : lineup_.entries(sketch.piece)) {
    const RankedBlock& block = lineup_.ranking()[entry.rank];
    const double each =
        block.effort[sketch.cuts.level(entry.rank)] / std::max(block.end_stripe - block.first_stripe, 1);
    changes[block.first_stripe] += each;
    changes[block.end_stripe] -= each;
  }
  std::array<double, kStripePeriod> parts{};
  double effort = 1, total = 0;
  for (int stripe = sketch.first_stripe; stripe < sketch.end_stripe; ++stripe) {
    effort += changes[stripe];
    parts[stripe % kStripePeriod] += effort;
    total += effort;
  }
  for (double& part : parts) part /= total;
  return parts;
}

// What a sketch is drawn from.
struct Assigner::Bricks {
  double small_bytes = 0;
  std::vector<LargeBrick> large;
};

Assigner::Bricks Assigner::bricks_of(const Sketch& sketch, Level region) const {
  const TimestepFacts& facts = *timestep_.facts;
  Bricks bricks;
  const auto add = [&](const Index3& block, Level level, int count) {
    const BrickKey key = brick_around(facts.key, facts.geometry, block, region, level);
    const double bytes = brick_bytes(facts.geometry, key);
    if (bytes < kLargeBrickBytes) bricks.small_bytes += count * bytes;
    if (bytes >= kLargeBrickBytes) bricks.large.emplace_back(tag_of(key), bytes);
  };
  if (!region && may_be_large(facts.geometry, region, sketch.finest)) {
    for (const Lineup::Entry& entry : lineup_.entries(sketch.piece)) add(entry.at, sketch.cuts.level(entry.rank), 1);
    return bricks;
  }
  for (Level level = 0; level < kLevels; ++level) {
    if (sketch.counts[level]) add(sketch.piece.box.low, level, region ? 1 : sketch.counts[level]);
  }
  return bricks;
}

Sharing Assigner::share(const Sketch& sketch, StripeMask stripes, const std::vector<Drawer>& candidates,
                        Priority priority, Time now) const {
  const double grain_s = kGrainSeconds[static_cast<int>(priority)] + crowding_s() / 2,
               stretch = kStretch[static_cast<int>(priority)];
  std::vector<Offer> offers;
  offers.reserve(candidates.size());
  double wholes_per_s = 0;
  std::array<std::optional<Bricks>, kLevels> bricks_by_region;
  for (const Drawer& candidate : candidates) {
    const HolderModel& holder = holders_[candidate.holder];
    std::optional<Bricks>& bricks = bricks_by_region[candidate.region];
    if (!bricks) bricks = bricks_of(sketch, candidate.region);
    Offer& offer = offers.emplace_back(
        Offer{.share = {candidate},
              .wait_s = to_seconds(holder.free_for(priority, now) - now),
              .set_up_s = kEffortPerTask / holder.speed + bricks->small_bytes * holder.read_s_per_byte,
              .whole_s = effort(sketch) / holder.speed,
              .reluctance_s = to_seconds(holder.round_trip) / 2 +
                              (priority == Priority::urgent ? urgent_reluctance_s(holder, now) : 0) +
                              (holder.standing == Standing::well ? 0 : kDoubtSeconds),
              .bias = 1 + kJitter * (scramble(seed_ + candidate.holder) % 1024) / 1024});
    offer.add_reading(bricks->large, holder, priority, now);
    wholes_per_s += 1 / offers.back().whole_s;
  }
  const auto best_for = [&](double part) -> Offer& {
    return *std::ranges::min_element(offers, {}, [&](const Offer& offer) {
      return offer.wait_s + offer.bias * offer.seconds_with(part) + offer.reluctance_s +
             (offer.share.stripes ? 0 : grain_s + std::max(offer.set_up_s, offer.share.disk_seconds));
    });
  };

  if (Offer& only = best_for(1); stripes == sketch.stripes && only.whole_s <= 1.5 * grain_s) {
    only.share.stripes = stripes;
    only.share.part = 1;
  } else {
    const std::array<double, kStripePeriod> parts = part_by_bit(sketch);
    for (StripeMask left = stripes; left; left &= left - 1) {
      const int bit = std::countr_zero(left);
      Share& share = best_for(parts[bit]).share;
      share.stripes |= stripe_bit(bit);
      share.part += parts[bit];
    }
  }

  Sharing sharing{.finish = now, .least_seconds = 1 / wholes_per_s};
  for (Offer& offer : offers) {
    if (!offer.share.stripes) continue;
    offer.share.seconds = std::min(offer.seconds_with(0), 1e4);
    offer.share.finish =
        now + from_seconds(stretch * (offer.wait_s + offer.share.seconds)) + holders_[offer.share.by.holder].round_trip;
    sharing.finish = std::max(sharing.finish, offer.share.finish);
    sharing.shares.push_back(std::move(offer.share));
  }
  return sharing;
}

void Assigner::book(const Sharing& sharing, Priority priority, Time now) {
  for (const Share& share : sharing.shares) {
    holders_[share.by.holder].book(priority, share.seconds, share.disk_seconds, now);
    holders_[share.by.holder].expect(share.cold);
  }
}

}  // namespace dlvr
