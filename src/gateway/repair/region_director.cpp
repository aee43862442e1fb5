#include "gateway/repair/region_director.h"

#include <spdlog/spdlog.h>

#include "common/base/hash.h"
#include "common/net/time_slice.h"
#include "common/protocol/copy.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 200ms;
constexpr Duration kReviewPeriod = 2s;
constexpr int kMostDoublings = 5;  // Of that period, for a set that cannot be completed.

// Frames under way may still ask for a copy that has become surplus, and would take its absence for a failure.
constexpr Duration kSurplusNotice = 15s;

// Bound the work on the event loop, which frames share.
constexpr size_t kRegionsPerTick = 2000, kDropsPerTick = 2000, kMostQueuedRegions = 4096;

RegionSetKey key_of(const BlockTable& block_table, const RegionSet& set) {
  return {block_table.key(), set.finest, block_table.content()};
}

// In a smaller fleet, a block's own holders are already half of all.
constexpr size_t kFewestHostsForParts = 2 * kCopies + 1;

// A copy on the move is there twice. With so few on the move, the parts stay within a fifth of the blocks' bytes.
constexpr int kBundlesForEachMove = 20;

// A holder refuses regions once it is nine tenths full, but only after it has fetched them. They push out parts.
double spare_bytes(const Roster::Member& member, Level finest) {
  if (!member.room_bytes) return HUGE_VAL;
  const double free_bytes = static_cast<double>(*member.room_bytes) - member.region_bytes;
  return free_bytes - 0.1 * (free_bytes + member.used_bytes) + (finest > 0 ? member.part_bytes : 0);
}

}  // namespace

RegionDirector::RegionDirector(Context& context)
    : context_(context),
      copies_(
          parse_region_copies(context.node.config().policy.region_copies, context.node.config().policy.part_copies)),
      map_(*context.node.fleet().regions()),
      orders_(context, copies_[0], std::bind_front(&RegionDirector::note_failure, this)) {
  spawn(context.node.loop(), run());
}

Async<RegionProgress> RegionDirector::progress(BlockTable block_table) {
  const std::vector<RegionHost> present = hosts();
  const std::array takers = count_takers(present);
  const std::vector<RegionSet> sets = sets_of(block_table);
  RegionProgress progress;
  for (const RegionSet& set : sets) {
    const size_t copies = std::min<size_t>(set.copies, takers[set.finest]);
    progress.wanted += copies * set.corners.size();
    if (map_.count_copies(key_of(block_table, set)) == 0) continue;
    const RegionMap::SetSnapshot snapshot = map_.snapshot(key_of(block_table, set));
    const auto count = [&] {
      for (const RegionPlacement& placement : present_placements(snapshot, set.corners, present))
        progress.built += std::min(copies, placement.have.size());
    };
    co_await run_on(context_.workers, count);
  }
  co_return progress;
}

void RegionDirector::report(ClusterStatus& cluster) {
  const std::vector<RegionHost> present = hosts();
  const std::array takers = count_takers(present);
  double block_bytes = 0;
  RegionStatus& status = cluster.regions;
  std::map<DatasetId, RegionProgress> by_dataset;
  for (const auto& [of, block_table] : context_.catalog.replica().block_tables()) {
    if (!block_table.is_complete()) continue;
    block_bytes += kCopies * timestep_bytes(block_table.packed_tree());
    for (const RegionSet& set : sets_of(block_table)) {
      const size_t copies = map_.count_copies(key_of(block_table, set));
      status.copies += copies;
      const size_t wanted = std::min<size_t>(set.copies, takers[set.finest]) * set.corners.size();
      status.wanted += wanted;
      by_dataset[of.dataset].built += std::min(copies, wanted);
      by_dataset[of.dataset].wanted += wanted;
      status.bytes += copies * (set.bytes / set.corners.size());
    }
  }
  if (block_bytes > 0) status.share_of_block_bytes = status.bytes / block_bytes;
  for (const auto& [name, dataset] : context_.catalog.directory().datasets) {
    if (context_.catalog.directory().hidden.contains(dataset->id)) continue;
    cluster.datasets_by_name[name].coarse_copies = by_dataset[dataset->id].built;
    cluster.datasets_by_name[name].coarse_copies_wanted = by_dataset[dataset->id].wanted;
  }
}

Async<> RegionDirector::run() {
  while (true) {
    co_await sleep_for(kTick);
    if (context_.directs()) {
      co_await review_due_sets();
    } else {
      orders_.queue().cancel_waiting();
    }
  }
}

Async<> RegionDirector::review_due_sets() {
  TimeSlice slice;
  const std::vector<RegionSetKey> due = due_sets(Clock::now());
  if (due.empty()) co_return;
  co_await slice.yield_if_spent();
  const std::vector<RegionHost> present = hosts();
  // Just after a start, most of what seems lost is only not yet announced.
  const size_t unheard =
      std::ranges::count_if(present, [&](const RegionHost& host) { return !map_.has_heard(host.id); });
  const bool informed = unheard <= present.size() / 10;
  const Families families(context_.catalog.directory());
  size_t regions = 0, drops = 0;
  for (const RegionSetKey& key : due) {
    if (regions >= kRegionsPerTick) break;
    if (orders_.queue().has_set(key.of, key.finest)) continue;
    const RegionSet* set = wanted(key);
    const bool queue_is_full = orders_.queue().regions(key.finest) >= kMostQueuedRegions;
    if (!set) {
      if (drops >= kDropsPerTick) continue;
      drops += map_.count_copies(key);
      co_await discard(key);
    } else if (!queue_is_full && (informed || reviews_[key].tries > 0 || map_.count_copies(key) == 0)) {
      regions += set->corners.size();
      co_await review(key, *set, present, families);
    }
  }
}

Async<> RegionDirector::review(RegionSetKey key, RegionSet set, std::vector<RegionHost> hosts,
                               const Families& families) {
  const double region_bytes = static_cast<double>(set.bytes) / set.corners.size();
  for (RegionHost& host : hosts) {
    const auto member = context_.roster.members().find(host.id);
    if (member != context_.roster.members().end()) host.room = spare_bytes(member->second, key.finest) / region_bytes;
    if (key.finest == 0 && hosts.size() < kFewestHostsForParts) host.can_take = false;
  }
  std::vector<RegionPlacement> placements;
  const RegionMap::SetSnapshot snapshot = map_.snapshot(key);
  // Parts are never drawn with a second field, so they need not follow its.
  const BlockTable* lead = key.finest == 0 ? nullptr : families.lead_of(key.of, context_.catalog.replica());
  const auto followed = lead ? std::optional(map_.snapshot(key_of(*lead, set))) : std::nullopt;
  const uint64_t salt = scramble(key.of.dataset + key.of.timestep * kLevels + key.finest);
  const bool is_calm = context_.catalog.directory().repair.copies_to_make() == 0;
  int moves = is_calm ? static_cast<int>(hosts.size()) - static_cast<int>(orders_.queue().regions()) : 0;
  if (key.finest == 0) moves = std::min(moves, set.copies * static_cast<int>(set.corners.size()) / kBundlesForEachMove);
  size_t missing = 0;
  std::vector<std::pair<BlockId, HolderId>> surplus;
  const auto place = [&] {
    placements = present_placements(snapshot, set.corners, hosts);
    if (followed) {
      follow_regions(placements, present_placements(*followed, set.corners, hosts), set.copies, hosts);
    } else {
      place_regions(placements, set.copies, hosts, salt);
    }
    for (size_t n = 0; n < placements.size(); ++n) {
      missing += placements[n].add.size();
      for (const HolderId holder : placements[n].drop) surplus.emplace_back(set.corners[n], holder);
    }
    std::ranges::sort(surplus, {}, [](const auto& copy) { return copy.second; });
    if (missing == 0 && surplus.empty() && !followed) share_out_regions(placements, hosts, moves);
  };
  co_await run_on(context_.workers, place);

  // The links go to lost blocks first, while a set that was whole still has half of its copies.
  const bool can_wait = missing > 0 && reviews_[key].was_whole && 2 * missing < set.copies * set.corners.size();
  if (can_wait && context_.catalog.directory().repair.blocks_short() > 0 && (!is_calm || !reviews_[key].is_put_off)) {
    reviews_[key].is_put_off = true;
    reviews_[key].due = Clock::now() + kReviewPeriod;
    co_return;
  }

  TimeSlice slice;
  for (size_t n = 0; n < placements.size(); ++n) {
    RegionPlacement& placement = placements[n];
    if (placement.add.empty()) continue;
    std::erase_if(placement.have, [&](HolderId id) { return !context_.node.fleet().is_live(id); });
    orders_.queue().add(key.region(set.corners[n]), std::move(placement.have), std::move(placement.add));
    co_await slice.yield_if_spent();
  }
  orders_.dispatch();
  const bool frees_room = key.finest == 0 && missing == 0 && !surplus.empty();
  co_await orders_.drop(key, std::move(surplus), kSurplusNotice);

  Review& state = reviews_[key];
  state.due = Clock::now() + kReviewPeriod * (1 << std::min(state.tries, kMostDoublings));
  if (frees_room) state.due += kSurplusNotice;
  state.was_whole = missing == 0;
  state.is_put_off = false;
  state.tries = missing > 0 ? state.tries + 1 : 0;
  if (missing > 0) {
    const std::string kind = key.finest == 0 ? "bundles of parts" : fmt::format("level-{} regions", int{key.finest});
    spdlog::info("making {} copies of {} of timestep {}", missing, kind, key.of.timestep);
  }
}

// Needs no word from the catalog: at worst a stale replica costs regions, which are made again.
Async<> RegionDirector::discard(RegionSetKey key) {
  reviews_[key].due = Clock::now() + kReviewPeriod;
  const RegionMap::SetSnapshot snapshot = map_.snapshot(key);
  const auto list = [&] { return snapshot.copies(); };
  auto copies = co_await run_on(context_.workers, list);
  co_await orders_.drop(key, std::move(copies), Duration());
}

void RegionDirector::note_failure(const RegionOrder& order, const Fault& fault) {
  spdlog::debug("could not make a region on holder {}: {}", order.target, fault.what());
  if (fault.reason != "no_source")
    avoided_until_[order.target] = Clock::now() + (fault.reason == "disk_full" ? 60s : 5s);
}

const std::vector<RegionSet>& RegionDirector::sets_of(const BlockTable& block_table) {
  static const std::vector<RegionSet> none;
  if (!block_table.packed_tree().is_uniform()) return none;
  const DatasetId dataset = block_table.key().dataset;
  if (!sets_.contains(dataset)) sets_[dataset] = region_sets(block_table.geometry(), copies_);
  return sets_[dataset];
}

// Those that should exist, and those that do. New ones come first, the coarsest before the others.
std::vector<RegionSetKey> RegionDirector::due_sets(Time now) {
  const Replica& replica = context_.catalog.replica();
  std::erase_if(sets_, [&](const auto& entry) { return !context_.catalog.directory().find(entry.first); });
  std::map<RegionSetKey, Review> former = std::exchange(reviews_, {});
  const auto keep = [&](const RegionSetKey& key) {
    if (!reviews_.insert(former.extract(key)).inserted) reviews_.try_emplace(key);
  };
  for (const auto& [of, block_table] : replica.block_tables()) {
    if (!block_table.is_complete()) continue;
    for (const RegionSet& set : sets_of(block_table)) keep(key_of(block_table, set));
  }
  for (const RegionSetKey& key : map_.sets()) {
    if (reviews_.contains(key)) continue;
    // Those of a timestep that the catalog has forgotten stay, for `dlvr recover`.
    const BlockTable* block_table = replica.find(key.of);
    const bool is_whole = block_table != nullptr && block_table->is_complete() && replica.is_loaded(key.of);
    if (is_whole || replica.directory().deleted.contains(key.of.dataset)) keep(key);
  }

  std::vector<std::tuple<Time, int, RegionSetKey>> due;
  for (const auto& [key, review] : reviews_) {
    if (review.due <= now) due.emplace_back(review.due, -key.finest, key);
  }
  std::ranges::sort(due);
  const auto keys = due | std::views::elements<2>;
  return {keys.begin(), keys.end()};
}

const RegionSet* RegionDirector::wanted(const RegionSetKey& key) {
  const BlockTable* block_table = context_.catalog.replica().find(key.of);
  if (!block_table || !block_table->is_complete() || block_table->content() != key.content) return nullptr;
  const std::vector<RegionSet>& sets = sets_of(*block_table);
  const auto set = std::ranges::find(sets, key.finest, &RegionSet::finest);
  return set == sets.end() ? nullptr : &*set;
}

// In order of id: those whose copies count, which an absent holder's do for its grace period.
std::vector<RegionHost> RegionDirector::hosts() const {
  const Time now = Clock::now(), grace_began = now - context_.repair_grace();
  const PlacementWeights weight = context_.roster.weights();
  std::vector<RegionHost> hosts;
  for (const auto& [id, member] : context_.roster.members()) {
    if (member.draining || member.has_failed_since(now - member.grace(context_.grace_periods()))) continue;
    const auto avoided = avoided_until_.find(id);
    const bool can_take = member.is_live() && map_.has_heard(id) && spare_bytes(member, kCoarsest) > 0 &&
                          (avoided == avoided_until_.end() || avoided->second < now);
    hosts.push_back({id, member.group, weight.of(member.speed()), can_take, member.has_been_up_since(grace_began)});
  }
  return hosts;
}

std::array<size_t, kLevels> RegionDirector::count_takers(std::span<const RegionHost> hosts) const {
  std::array<size_t, kLevels> takers{};
  takers.fill(std::ranges::count_if(hosts, &RegionHost::can_take));
  const auto takes_parts = [&](const RegionHost& host) {
    return host.can_take && spare_bytes(*context_.roster.find(host.id), 0) > 0;
  };
  takers[0] = hosts.size() < kFewestHostsForParts ? 0 : std::ranges::count_if(hosts, takes_parts);
  return takers;
}

}  // namespace dlvr
