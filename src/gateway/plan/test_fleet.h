// For tests: a timestep on nine holders, with a ranking that owes nothing to the score.
#pragma once

#include <algorithm>
#include <numeric>
#include <random>

#include "gateway/plan/fleet_model.h"
#include "gateway/plan/ranked_view.h"
#include "image/score/timestep.h"

namespace dlvr {

constexpr HolderId kTestHolders = 9;
constexpr Time kTestStart{std::chrono::hours(1)};
inline const Camera kTestCamera{{{-300, 50, 70}}, {{64, 64, 64}}, {{0, 0, 1}}};

// `count` blocks of the grid in a random order. Each level costs a quarter of the one before, and errs more.
inline Ranking made_up_ranking(const Geometry& geometry, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<BlockId> ids(geometry.block_count());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::shuffle(ids, random);
  Ranking ranking;
  for (size_t rank = 0; rank < count; ++rank) {
    const float score = 1e4F / (1 + rank), effort = 2e5F + random() % 200'000;
    const uint16_t first_stripe = 8 * geometry.block_at(ids[rank])[2];
    ranking.push_back({.id = ids[rank],
                       .score = score,
                       .error = {0, score, 3 * score, 9 * score},
                       .missing_error = 100 * score,
                       .effort = {effort, effort / 4, effort / 16, effort / 64},
                       .pixels = 500,
                       .first_stripe = first_stripe,
                       .end_stripe = static_cast<uint16_t>(first_stripe + 10)});
  }
  return ranking;
}

// 4 x 4 x 4 blocks. Each cube of eight lies on holders 0 to 2, 3 to 5, or 6 to 8.
inline ReadyTimestep test_timestep(int block = 32) {
  const Geometry geometry{{4 * block, 4 * block, 4 * block}, block};
  std::vector<Replicas> replicas;
  std::vector<Fingerprint> fingerprints;
  for (BlockId id = 0; id < geometry.block_count(); ++id) {
    const auto [x, y, z] = geometry.block_at(id);
    const HolderId first = (x / 2 + y / 2 + z / 2) % 3 * kCopies;
    replicas.push_back({first, static_cast<HolderId>(first + 1), static_cast<HolderId>(first + 2)});
    fingerprints.push_back(1000 + id);
  }
  return {std::make_shared<const TimestepFacts>(TimestepKey{1, 0}, geometry, fingerprints,
                                                std::vector<Summary>(replicas.size())),
          std::make_shared<const std::vector<Replicas>>(replicas)};
}

inline RankedView test_ranked_view(const ReadyTimestep& timestep, size_t visible = 64, uint64_t seed = 1) {
  return {timestep.facts->geometry, kTestCamera, made_up_ranking(timestep.facts->geometry, visible, seed)};
}

inline void set_standing(FleetModel& fleet, HolderId id, Standing standing) {
  fleet.set_holder(id, "h" + std::to_string(id), standing, std::chrono::milliseconds(2));
}

// All are well and idle.
inline void add_test_holders(FleetModel& fleet, double effort_per_s = 1e7) {
  for (HolderId id = 0; id < kTestHolders; ++id) {
    set_standing(fleet, id, Standing::well);
    fleet.note_load(id, {.speed = effort_per_s, .usual_speed = effort_per_s}, kTestStart);
  }
}

}  // namespace dlvr
