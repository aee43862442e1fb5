// Which holders get which cubes. No I/O, and the same seed gives the same answer.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/hash.h"
#include "gateway/placement/cubes.h"
#include "image/score/timestep.h"

namespace dlvr {

struct Candidate {
  HolderId id = 0;
  int group = 0;
  double speed = 1;  // Positive.
  double room = 1;   // In cubes. Positive.
  bool part_time = false;
};

bool spans_three_groups(std::span<const Candidate> candidates);

// How many of a block's homes should be steady, by the total speeds of the two kinds of holders. One keeps it readable
// at night. Two keep it so while a steady one is down too, and are wanted unless that would overload them.
constexpr int steady_homes_wanted(double steady, double part_time) { return steady >= 1.5 * part_time ? 2 : 1; }

// How many of `cubes` cubes each candidate should have a copy of: in proportion to its speed, as far as its room and
// one copy for each group allow. If they do not fit at all, every room is stretched alike. Steady candidates count as
// faster if they would otherwise not get their copies of each cube. Needs three groups.
std::vector<double> fair_shares(std::span<const Candidate> candidates, double cubes);

// Bounds a layout's record. The cubes past it start again at the layout's beginning.
constexpr CubeId kMaxLayoutCubes = 1 << 15;

// Replicas for each cube of `grid`. Each candidate gets its fair share to within one cube. Beyond that, as far as may
// be: all triples have as many part-time holders, so that each keeps as many copies as can be at night; they have the
// same total speed, because only its own triple can draw a cube; and a cube shares no holder with its neighbours, or
// with itself in `previous`, which may be empty. Needs three groups.
std::vector<Replicas> make_layout(const IndexBox& grid, std::vector<Candidate> candidates,
                                  std::span<const Replicas> previous, uint64_t seed);

// Keeps those of `preferred` that are usable, and fills the other places with substitutes, drawn by speed. One of the
// three is steady, if any usable holder is. Callers with the same seed pick the same substitutes, even if they disagree
// about other holders. Nothing without three groups.
std::optional<Replicas> usable_replicas(const Replicas& preferred, std::span<const Candidate> usable, uint64_t seed);

// The candidate's place in a draw weighted by speed: the highest wins.
double lot_of(const Candidate& candidate, uint64_t seed);

constexpr uint64_t seed_of(const TimestepKey& timestep, CubeId cube) {
  return scramble(timestep.dataset + (uint64_t{timestep.timestep} << 32 | cube));
}

}  // namespace dlvr
