// Compares ways of placing 120 timesteps of 4,096 cubes on 600 holders whose speeds differ tenfold, in six groups.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <set>

#include "common/base/time.h"
#include "gateway/placement/placement.h"

namespace dlvr {
namespace {

constexpr int kHolders = 600, kGroups = 6, kTimesteps = 120, kTrials = 20'000, kBalancingRounds = 40;
const IndexBox kGrid{{0, 0, 0}, {16, 16, 16}};

using Timestep = std::vector<Replicas>;
using Triples = std::set<Replicas>;

struct Machines {
  Machines() {
    for (int id = 0; id < kHolders; ++id) {
      const double speed = std::pow(10, std::uniform_real_distribution(0.0, 1.0)(random));
      holders.push_back({static_cast<HolderId>(id), id % kGroups, speed, 1e9});
      total_speed += speed;
    }
  }
  std::mt19937_64 random{1};
  std::vector<Candidate> holders;
  double total_speed = 0;
};

// The share of trials in which `down` random holders leave some cube with no copy.
double loss_chance(const Triples& triples, int down, Machines& fleet) {
  int losses = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    std::vector<Candidate> out;
    std::ranges::sample(fleet.holders, std::back_inserter(out), down, fleet.random);
    bool lost = false;
    for (int a = 0; a < down; ++a) {
      for (int b = a + 1; b < down; ++b) {
        for (int c = b + 1; c < down; ++c) lost = lost || triples.contains({out[a].id, out[b].id, out[c].id});
      }
    }
    losses += lost;
  }
  return static_cast<double>(losses) / kTrials;
}

// The holders that can give a lost holder's copies, for the holder at the 5th percentile.
size_t repair_sources(const Triples& triples) {
  std::vector<std::set<HolderId>> partners(kHolders);
  for (const Replicas& replicas : triples) {
    for (const HolderId home : replicas) partners[home].insert(replicas.begin(), replicas.end());
  }
  std::ranges::sort(partners, {}, [](const auto& set) { return set.size(); });
  return std::max<size_t>(partners[kHolders / 20].size(), 1) - 1;
}

// How long a box of equal cubes takes if each is shared among its three holders as well as may be. 1 is an even spread
// over three holders of the mean speed for each cube, or over the whole fleet if that is fewer.
double time_for(const IndexBox& box, const Timestep& timestep, const Machines& fleet) {
  std::vector<double> time(kHolders), weight(kHolders, 1);
  for (int round = 0; round < kBalancingRounds; ++round) {
    std::ranges::fill(time, 0);
    for (int64_t i = 0; i < box.count(); ++i) {
      const Replicas& replicas = timestep[kGrid.offset(box.at(i))];
      const double total = weight[replicas[0]] + weight[replicas[1]] + weight[replicas[2]];
      for (const HolderId home : replicas) time[home] += weight[home] / total / fleet.holders[home].speed;
    }
    for (int id = 0; id < kHolders; ++id) weight[id] /= time[id] > 0 ? time[id] : 1;
  }
  const double holders = std::min<double>(kHolders, kCopies * box.count());
  return std::ranges::max(time) * holders * fleet.total_speed / kHolders / static_cast<double>(box.count());
}

// The 95th percentile over timesteps and places.
double slow_time_for(int edge, const std::vector<Timestep>& timesteps, Machines& fleet) {
  std::vector<double> times;
  for (int trial = 0; trial < kTrials / 20; ++trial) {
    IndexBox box;
    for (int axis = 0; axis < 3; ++axis) {
      box.low[axis] = static_cast<int32_t>(fleet.random() % (kGrid.size(axis) - edge + 1));
      box.high[axis] = box.low[axis] + edge;
    }
    times.push_back(time_for(box, timesteps[trial % kTimesteps], fleet));
  }
  std::ranges::sort(times);
  return times[times.size() * 95 / 100];
}

void measure(const char* name, Machines& fleet, const std::function<Timestep(const Timestep& previous)>& place) {
  const Time began = Clock::now();
  std::vector<Timestep> timesteps = {place({})};
  while (timesteps.size() < kTimesteps) timesteps.push_back(place(timesteps.back()));
  const double ms_each = 1000 * to_seconds(Clock::now() - began) / kTimesteps;
  Triples triples;
  for (const Timestep& timestep : timesteps) {
    for (Replicas replicas : timestep) {
      std::ranges::sort(replicas);
      triples.insert(replicas);
    }
  }
  fmt::print("| {} | {} | {:.2f}% | {:.2f}% | {} | {:.2f} | {:.2f} | {:.2f} | {:.0f} |\n", name, triples.size(),
             100 * loss_chance(triples, 3, fleet), 100 * loss_chance(triples, 6, fleet), repair_sources(triples),
             slow_time_for(1, timesteps, fleet), slow_time_for(3, timesteps, fleet),
             slow_time_for(kGrid.size(0), timesteps, fleet), ms_each);
}

Timestep independent(Machines& fleet, std::span<const Candidate> weights) {
  Timestep timestep(kGrid.count());
  for (Replicas& replicas : timestep)
    replicas = *usable_replicas({kHolders, kHolders, kHolders}, weights, fleet.random());
  return timestep;
}

void compare() {
  Machines fleet;
  const auto fresh = [&](const Timestep& previous) {
    return make_layout(kGrid, fleet.holders, previous, fleet.random());
  };
  std::vector<Candidate> unweighted = fleet.holders;
  for (Candidate& holder : unweighted) holder.speed = 1;
  fmt::print(
      "| placement | triples | loss, 3 down | loss, 6 down | repair sources | one cube | 27 cubes | all | ms |\n");
  fmt::print("|---|---|---|---|---|---|---|---|---|\n");
  measure("independent, uniform", fleet, [&](const Timestep&) { return independent(fleet, unweighted); });
  measure("independent, by speed", fleet, [&](const Timestep&) { return independent(fleet, fleet.holders); });
  measure("a fresh layout for each timestep", fleet, fresh);
  measure("one layout, shifted for each timestep", fleet, [&](Timestep previous) {
    if (previous.empty()) return fresh({});
    std::ranges::rotate(previous, previous.begin() + 1234);
    return previous;
  });
  const Timestep few = make_layout({{0, 0, 0}, {8, 8, 8}}, fleet.holders, {}, 1);
  measure("512 triples, tiled", fleet, [&](const Timestep&) {
    Timestep timestep(kGrid.count());
    for (int64_t cube = 0; cube < kGrid.count(); ++cube) {
      const Index3 at = kGrid.at(cube);
      timestep[cube] = few[at[0] % 8 + 8 * (at[1] % 8 + 8 * (at[2] % 8))];
    }
    return timestep;
  });
}

}  // namespace
}  // namespace dlvr

int main() { dlvr::compare(); }
