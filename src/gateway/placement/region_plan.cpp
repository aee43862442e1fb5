#include "gateway/placement/region_plan.h"

#include <queue>
#include <set>
#include <unordered_map>

namespace dlvr {
namespace {

// How many of the neediest regions are tried for one that lacks the host's group.
constexpr int kRegionsTried = 32;

// Of a host's share. Measured speeds wobble, and that must move nothing.
constexpr double kShareOutBelow = 0.7;

bool holds(const std::vector<HolderId>& ids, HolderId id) { return std::ranges::find(ids, id) != ids.end(); }

struct Share {
  const RegionHost* host = nullptr;
  int regions = 0;
  double load(double more) const { return (regions + more) / host->speed; }
};
using Shares = std::unordered_map<HolderId, Share>;

Shares count_shares(std::span<const RegionPlacement> regions, std::span<const RegionHost> hosts) {
  Shares shares;
  for (const RegionHost& host : hosts) shares[host.id].host = &host;
  for (const RegionPlacement& region : regions) {
    for (const HolderId id : region.have) ++shares.at(id).regions;
  }
  return shares;
}

// The one that gives up its copy first.
Share& busiest_of(const std::vector<HolderId>& holders, Shares& shares) {
  return shares.at(std::ranges::max(holders, {}, [&](HolderId id) { return shares.at(id).load(-0.5); }));
}

// Adds the taker to the region with the busiest holder, if possible without leaving the region in fewer groups.
bool move_one(std::span<RegionPlacement> regions, Shares& shares, Share& taker) {
  RegionPlacement* best = nullptr;
  std::pair<bool, double> best_merit;
  for (RegionPlacement& region : regions) {
    if (region.have.empty() || !region.add.empty() || holds(region.have, taker.host->id)) continue;
    const Share& giver = busiest_of(region.have, shares);
    if (giver.load(-0.5) <= taker.load(0.5)) continue;
    const bool keeps_groups = std::ranges::none_of(region.have, [&](HolderId id) {
      return id != giver.host->id && shares.at(id).host->group == taker.host->group;
    });
    const std::pair merit(keeps_groups, giver.load(-0.5));
    if (!best || merit > best_merit) std::tie(best, best_merit) = std::pair(&region, merit);
  }
  if (!best) return false;
  --busiest_of(best->have, shares).regions;
  ++taker.regions;
  best->add.push_back(taker.host->id);
  return true;
}

class Placer {
 public:
  Placer(std::span<RegionPlacement> regions, int copies, std::span<const RegionHost> hosts, uint64_t salt)
      : regions_(regions), copies_(copies), hosts_(hosts), salt_(salt), shares_(count_shares(regions, hosts)) {}

  void drop_surplus() {
    for (RegionPlacement& region : regions_) {
      std::vector<HolderId> kept = region.have;
      while (std::ssize(kept) > copies_) {
        Share& busiest = busiest_of(kept, shares_);
        --busiest.regions;
        region.drop.push_back(busiest.host->id);
        std::erase(kept, busiest.host->id);
      }
    }
  }

  // First settles how many more each host takes, and then which. False if it could add nothing.
  bool add_missing() {
    needy_.clear();
    int missing = 0;
    for (size_t n = 0; n < regions_.size(); ++n) {
      if (lack(regions_[n]) <= 0) continue;
      missing += lack(regions_[n]);
      needy_.insert(need_of(n));
    }
    std::vector<Share*> takers = apportion(missing);
    // The fastest go first, so that the slow ones can even out the regions' totals.
    std::ranges::stable_sort(takers, std::greater(), [](const Share* share) { return share->host->speed; });
    bool added = false;
    for (Share* taker : takers) added |= deal(*taker);
    return added;
  }

 private:
  // Sorts the region with the least speed first.
  struct Need {
    double speed;
    uint64_t tie;
    size_t region;
    auto operator<=>(const Need&) const = default;
  };

  int lack(const RegionPlacement& region) const {
    return copies_ - static_cast<int>(region.have.size() + region.add.size());
  }

  template <class Value>
  double sum_over_hosts(const RegionPlacement& region, Value value) const {
    double sum = 0;
    for (const HolderId id : region.have) sum += value(*shares_.at(id).host);
    for (const HolderId id : region.add) sum += value(*shares_.at(id).host);
    return sum;
  }

  Need need_of(size_t n) const {
    return {sum_over_hosts(regions_[n], [](const RegionHost& host) { return host.speed; }), scramble(salt_ + n), n};
  }

  // Webster's method: each copy goes to the host that is least loaded with half of it.
  std::vector<Share*> apportion(int missing) {
    std::unordered_map<HolderId, size_t> blocked;  // Needy regions that the host has, or is about to get.
    for (const Need& need : needy_) {
      for (const HolderId id : regions_[need.region].have) ++blocked[id];
      for (const HolderId id : regions_[need.region].add) ++blocked[id];
    }
    using Bid = std::tuple<double, uint64_t, HolderId>;
    std::priority_queue<Bid, std::vector<Bid>, std::greater<>> bids;
    const auto bid = [&](HolderId id) {
      if (taken_[id] + 1 > shares_.at(id).host->room) return;
      if (blocked[id]++ < needy_.size()) bids.emplace(shares_.at(id).load(0.5), scramble(salt_ ^ id), id);
    };
    for (const RegionHost& host : hosts_) {
      if (host.can_take) bid(host.id);
    }
    std::vector<Share*> takers;
    while (std::ssize(takers) < missing && !bids.empty()) {
      const HolderId id = std::get<HolderId>(bids.top());
      bids.pop();
      takers.push_back(&shares_.at(id));
      ++takers.back()->regions;
      ++taken_[id];
      bid(id);
    }
    return takers;
  }

  bool deal(Share& taker) {
    const RegionHost& host = *taker.host;
    auto best = needy_.end();
    double best_in_group = 0;
    int tried = 0;
    for (auto need = needy_.begin(); need != needy_.end() && tried < kRegionsTried; ++need) {
      const RegionPlacement& region = regions_[need->region];
      if (holds(region.have, host.id) || holds(region.add, host.id)) continue;
      const double in_group =
          sum_over_hosts(region, [&](const RegionHost& other) { return other.group == host.group; });
      if (tried++ == 0 || in_group < best_in_group) std::tie(best, best_in_group) = std::pair(need, in_group);
      if (in_group == 0) break;
    }
    if (best == needy_.end()) {
      --taker.regions;
      return false;
    }
    const size_t n = needy_.extract(best).value().region;
    regions_[n].add.push_back(host.id);
    if (lack(regions_[n]) > 0) needy_.insert(need_of(n));
    return true;
  }

  std::span<RegionPlacement> regions_;
  int copies_;
  std::span<const RegionHost> hosts_;
  uint64_t salt_;
  Shares shares_;
  std::unordered_map<HolderId, int> taken_;
  std::set<Need> needy_;
};

}  // namespace

void place_regions(std::span<RegionPlacement> regions, int copies, std::span<const RegionHost> hosts, uint64_t salt) {
  Placer placer(regions, copies, hosts, salt);
  placer.drop_surplus();
  for (bool added = true; added;) added = placer.add_missing();
}

void follow_regions(std::span<RegionPlacement> regions, std::span<const RegionPlacement> lead, int copies,
                    std::span<const RegionHost> hosts) {
  std::unordered_map<HolderId, double> room;
  for (const RegionHost& host : hosts) room[host.id] = host.can_take ? host.room : 0;
  for (size_t n = 0; n < regions.size(); ++n) {
    auto& [have, add, drop] = regions[n];
    for (const HolderId id : lead[n].have) {
      if (!holds(have, id) && --room[id] >= 0) add.push_back(id);
    }
    for (const HolderId id : have) {
      if (!holds(lead[n].have, id) && std::ssize(have) - std::ssize(drop) > copies) drop.push_back(id);
    }
  }
}

void share_out_regions(std::span<RegionPlacement> regions, std::span<const RegionHost> hosts, int most) {
  Shares shares = count_shares(regions, hosts);
  double copies = 0, speed = 0;
  for (const RegionHost& host : hosts) {
    copies += shares.at(host.id).regions;
    speed += host.speed;
  }
  for (const RegionHost& host : hosts) {
    Share& taker = shares.at(host.id);
    const auto is_short = [&] { return taker.load(0.5) < kShareOutBelow * copies / speed; };
    while (most > 0 && host.can_take && host.settled && is_short() && move_one(regions, shares, taker)) --most;
  }
}

}  // namespace dlvr
