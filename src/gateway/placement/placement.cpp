#include "gateway/placement/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <set>
#include <utility>

#include "common/base/check.h"

namespace dlvr {
namespace {

constexpr int kSwapsForEachCopy = 32;
// Sharing a holder with one neighbour is as bad as a total speed that is off by a fifth.
constexpr double kCrowdingCost = 0.2 * 0.2;
// For each pair of part-time holders in a triple. It outweighs all else.
constexpr double kPartTimePairCost = 100;

// The least x for which the rising function reaches `goal`. It must get there.
template <class Rising>
double solve(Rising rising, double goal) {
  double low = 0, high = 1e-30;
  while (rising(high) < goal) high *= 4;
  for (int step = 0; step < 60; ++step) {
    const double middle = (low + high) / 2;
    (rising(middle) < goal ? low : high) = middle;
  }
  return high;
}

// Improves a layout by swapping copies between cubes, which leaves every holder's share as it is.
class SwapOptimizer {
 public:
  // The triples hold indices into `candidates`.
  SwapOptimizer(const IndexBox& grid, std::span<const Candidate> candidates, std::span<const Replicas> previous,
                std::vector<Replicas>& triples)
      : candidates_(candidates), previous_(previous), triples_(triples), neighbours_(triples.size()) {
    const IndexBox steps{{-1, -1, -1}, {2, 2, 2}};
    for (CubeId cube = 0; cube < triples.size(); ++cube) {
      mean_speed_ += speed_of(cube) / static_cast<double>(triples.size());
      const Index3 at = grid.at(cube);
      for (int64_t i = 0; i < steps.count(); ++i) {
        const Index3 step = steps.at(i), next = {at[0] + step[0], at[1] + step[1], at[2] + step[2]};
        if (next == at || !grid.contains(IndexBox::of(next))) continue;
        if (std::cmp_less(grid.offset(next), triples.size())) neighbours_[cube].push_back(grid.offset(next));
      }
    }
  }

  void swap_unless_worse(CubeId a, int a_place, CubeId b, int b_place) {
    if (a == b || !fits(a, a_place, triples_[b][b_place]) || !fits(b, b_place, triples_[a][a_place])) return;
    const double before = cost(a, a_place) + cost(b, b_place);
    std::swap(triples_[a][a_place], triples_[b][b_place]);
    if (cost(a, a_place) + cost(b, b_place) > before) std::swap(triples_[a][a_place], triples_[b][b_place]);
  }

 private:
  bool fits(CubeId cube, int place, HolderId index) const {
    const auto group_after = [&](int places) { return candidates_[triples_[cube][(place + places) % kCopies]].group; };
    return candidates_[index].group != group_after(1) && candidates_[index].group != group_after(2);
  }

  double speed_of(CubeId cube) const {
    double speed = 0;
    for (const HolderId index : triples_[cube]) speed += candidates_[index].speed;
    return speed;
  }

  // The part of the layout's cost that depends on this one copy.
  double cost(CubeId cube, int place) const {
    const HolderId index = triples_[cube][place];
    int64_t crowding = cube < previous_.size() ? std::ranges::count(previous_[cube], candidates_[index].id) : 0;
    for (const CubeId next : neighbours_[cube]) {
      const Replicas& triple = triples_[next];
      crowding += int{triple[0] == index} + int{triple[1] == index} + int{triple[2] == index};
    }
    const double off = speed_of(cube) / mean_speed_ - 1;
    int part_time = 0;
    for (const HolderId other : triples_[cube]) part_time += int{candidates_[other].part_time};
    const int pairs = part_time * (part_time - 1) / 2;
    return off * off + kCrowdingCost * static_cast<double>(crowding) + kPartTimePairCost * pairs;
  }

  std::span<const Candidate> candidates_;
  std::span<const Replicas> previous_;
  std::vector<Replicas>& triples_;
  std::vector<std::vector<CubeId>> neighbours_;
  double mean_speed_ = 0;
};

// Lays the shares end to end, and deals the copies at unit steps from `offset` round the cubes. The candidates are
// sorted by group, and no group's share is more than one round, so no cube meets a group twice.
std::vector<Replicas> deal(std::span<const double> shares, CubeId cubes, double offset) {
  std::vector<Replicas> triples(cubes);
  HolderId index = 0;
  double end = shares[0];
  for (size_t copy = 0; copy < size_t{cubes} * kCopies; ++copy) {
    while (static_cast<double>(copy) + offset >= end && index + size_t{1} < shares.size()) end += shares[++index];
    triples[copy % cubes][copy / cubes] = index;
  }
  return triples;
}

// Until the steady ones have a third of all speed for each home that they should be.
std::vector<Candidate> with_steady_ones_favoured(std::span<const Candidate> candidates) {
  double steady = 0, part_time = 0;
  for (const Candidate& holder : candidates) (holder.part_time ? part_time : steady) += holder.speed;
  const int wanted = steady_homes_wanted(steady, part_time);
  std::vector<Candidate> favoured(candidates.begin(), candidates.end());
  for (Candidate& holder : favoured) {
    if (!holder.part_time) holder.speed *= std::max(1.0, part_time * wanted / (kCopies - wanted) / steady);
  }
  return favoured;
}

// It takes the place of the holder in its own group, if there is one.
void include_steady_holder(std::array<const Candidate*, kCopies>& chosen, std::span<const Candidate> usable,
                           uint64_t seed) {
  if (!std::ranges::all_of(chosen, &Candidate::part_time)) return;
  const auto lot = [&](const Candidate& holder) { return holder.part_time ? -1 : lot_of(holder, seed); };
  const Candidate& best = *std::ranges::max_element(usable, {}, lot);
  if (best.part_time) return;
  const auto place = std::ranges::find(chosen, best.group, &Candidate::group);
  (place == chosen.end() ? chosen[seed % kCopies] : *place) = &best;
}

}  // namespace

bool spans_three_groups(std::span<const Candidate> candidates) {
  std::set<int> groups;
  for (const Candidate& candidate : candidates) groups.insert(candidate.group);
  return groups.size() >= kCopies;
}

std::vector<double> fair_shares(std::span<const Candidate> candidates, double cubes) {
  DLVR_CHECK(spans_three_groups(candidates) && cubes > 0);
  std::map<int, std::vector<Candidate>> groups;
  const std::vector<Candidate> favoured = with_steady_ones_favoured(candidates);
  for (const Candidate& candidate : favoured) groups[candidate.group].push_back(candidate);

  // `rate` is in cubes for each unit of speed.
  const auto share = [](const Candidate& holder, double rate, double stretch) {
    return std::min(holder.speed * rate, holder.room * stretch);
  };
  const auto group_share = [&](const std::vector<Candidate>& group, double rate, double stretch) {
    double sum = 0;
    for (const Candidate& holder : group) sum += share(holder, rate, stretch);
    return sum;
  };
  const auto copies_of_each = [&](double rate, double stretch) {
    double sum = 0;
    for (const auto& [id, group] : groups) sum += std::min(1.0, group_share(group, rate, stretch) / cubes);
    return sum;
  };
  const double stretch = std::max(1.0, solve([&](double x) { return copies_of_each(HUGE_VAL, x); }, kCopies));
  const double rate = solve([&](double x) { return copies_of_each(x, stretch); }, kCopies);

  std::map<int, double> rates;
  for (const auto& entry : groups) {
    const auto rising = [&](double x) { return group_share(entry.second, x, stretch); };
    rates[entry.first] = rising(rate) > cubes ? solve(rising, cubes) : rate;
  }
  std::vector<double> shares;
  shares.reserve(favoured.size());
  for (const Candidate& holder : favoured) shares.push_back(share(holder, rates[holder.group], stretch));
  return shares;
}

std::vector<Replicas> make_layout(const IndexBox& grid, std::vector<Candidate> candidates,
                                  std::span<const Replicas> previous, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::ranges::shuffle(candidates, random);
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& holder) { return scramble(seed + holder.group); });
  const auto cubes = static_cast<CubeId>(std::min<int64_t>(grid.count(), kMaxLayoutCubes));
  std::vector<double> shares = fair_shares(candidates, static_cast<double>(grid.count()));
  for (double& share : shares) share *= cubes / static_cast<double>(grid.count());

  std::vector<Replicas> triples = deal(shares, cubes, std::uniform_real_distribution(0.001, 0.999)(random));
  std::ranges::shuffle(triples, random);
  SwapOptimizer optimizer(grid, candidates, previous, triples);
  for (size_t turn = 0; turn < size_t{cubes} * kCopies * kSwapsForEachCopy; ++turn) {
    const uint64_t other = random();
    optimizer.swap_unless_worse(turn / kCopies % cubes, turn % kCopies, other / kCopies % cubes, other % kCopies);
  }
  for (Replicas& triple : triples) {
    for (HolderId& home : triple) home = candidates[home].id;
  }
  return triples;
}

double lot_of(const Candidate& candidate, uint64_t seed) {
  const double uniform = (static_cast<double>(scramble(seed ^ scramble(candidate.id + 1)) >> 12) + 0.5) * 0x1p-52;
  return candidate.speed / -std::log(uniform);
}

std::optional<Replicas> usable_replicas(const Replicas& preferred, std::span<const Candidate> usable, uint64_t seed) {
  std::array<const Candidate*, kCopies> chosen{};
  const auto has_new_group = [&](const Candidate& holder) {
    return std::ranges::none_of(chosen, [&](const Candidate* other) { return other && other->group == holder.group; });
  };
  for (int place = 0; place < kCopies; ++place) {
    const auto found = std::ranges::find(usable, preferred[place], &Candidate::id);
    if (found != usable.end() && has_new_group(*found)) chosen[place] = &*found;
  }
  for (const Candidate*& place : chosen) {
    if (place != nullptr) continue;
    const auto lot = [&](const Candidate& holder) { return has_new_group(holder) ? lot_of(holder, seed) : -1; };
    const auto best = std::ranges::max_element(usable, {}, lot);
    if (best == usable.end() || !has_new_group(*best)) return std::nullopt;
    place = &*best;
  }
  include_steady_holder(chosen, usable, seed);
  return Replicas{chosen[0]->id, chosen[1]->id, chosen[2]->id};
}

}  // namespace dlvr
