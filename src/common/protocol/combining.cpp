#include "common/protocol/combining.h"

#include <fmt/format.h>

#include <cfloat>
#include <cmath>
#include <numeric>

#include "common/base/fault.h"
#include "common/protocol/units.h"

namespace dlvr {
namespace {

template <class Numbers>
std::string both(const char* key, const Numbers& ours, const Numbers& theirs) {
  return fmt::format("{} {} and {}", key, fmt::join(ours, ","), fmt::join(theirs, ","));
}

std::optional<std::string> difference(const Geometry& one, const Geometry& other) {
  if (one.shape != other.shape) return both("shape", one.shape, other.shape);
  if (one.block != other.block) return both("block", std::array{one.block}, std::array{other.block});
  if (one.origin != other.origin) return both("origin", one.origin, other.origin);
  if (one.spacing != other.spacing) return both("spacing", one.spacing, other.spacing);
  return std::nullopt;
}

bool contradict(const std::string& unit, const std::string& other) {
  return !unit.empty() && !other.empty() && !is_same_unit(unit, other);
}

// To the nearest of the timestep's neighbours. Infinite if it has none.
double gap_at(const std::vector<double>& times, size_t timestep) {
  const auto to = [&](size_t other) {
    return other < times.size() ? std::abs(times[other] - times[timestep]) : HUGE_VAL;
  };
  return std::min(to(timestep - 1), to(timestep + 1));
}

// One file may hold a time as a float, and another as a double. But a date may need every digit, so that much is
// forgiven only where other timesteps show it to be small.
bool is_same_moment(const std::vector<double>& ours, const std::vector<double>& theirs, size_t timestep) {
  constexpr double kShareOfGap = 1e-3;
  const double apart = std::abs(ours[timestep] - theirs[timestep]), size = std::abs(ours[timestep]);
  if (apart <= 4 * DBL_EPSILON * size) return true;
  const double gap = std::min(gap_at(ours, timestep), gap_at(theirs, timestep));
  return apart <= FLT_EPSILON * size && std::isfinite(gap) && apart <= kShareOfGap * gap;
}

}  // namespace

std::optional<std::string> obstacle_to_combining(const Dataset& one, const Dataset& other,
                                                 std::span<const uint32_t> timesteps) {
  const auto must = [&](const char* what, const std::string& but) {
    return fmt::format(R"(the datasets "{}" and "{}" must have the same {}, but {})", one.name, other.name, what, but);
  };
  const auto in_units = [](const std::string& ours, const std::string& theirs) {
    return fmt::format("have {} and {}. Load one of them again in the other's units", ours, theirs);
  };
  if (const auto grids = difference(one.geometry, other.geometry))
    return must("shape, block, origin and spacing", "have the " + *grids);
  if (contradict(one.length_units, other.length_units))
    return must("length_units", in_units(one.length_units, other.length_units));
  if (!one.periodic.empty() && !other.periodic.empty() && one.periodic != other.periodic)
    return must("periodic axes", fmt::format("have {} and {}", one.periodic, other.periodic));
  const size_t timed = std::min(one.times.size(), other.times.size());
  if (timed > 0 && contradict(one.time_units, other.time_units))
    return must("time_units", in_units(one.time_units, other.time_units));
  for (const uint32_t timestep : timesteps) {
    if (timestep >= timed || is_same_moment(one.times, other.times, timestep)) continue;
    return must("times",
                fmt::format("{} has {} for timestep {}, not {}. Load both with the same times, and a volume of "
                            "NaN for a time that one of them lacks",
                            other.name, other.times[timestep], timestep, one.times[timestep]));
  }
  return std::nullopt;
}

void require_combinable(const std::vector<const Dataset*>& datasets, std::span<const uint32_t> timesteps) {
  for (size_t one = 0; one < datasets.size(); ++one) {
    for (size_t other = one + 1; other < datasets.size(); ++other) {
      if (const auto obstacle = obstacle_to_combining(*datasets[one], *datasets[other], timesteps))
        throw Fault(FaultKind::bad_input, "bad_request", *obstacle);
    }
  }
}

void require_same_leaves(const Dataset& one, const BlockTree& its_tree, const Dataset& other,
                         const BlockTree& others_tree, uint32_t timestep) {
  if (its_tree.packed() == others_tree.packed()) return;
  throw Fault(
      FaultKind::conflict, "other_tree",
      fmt::format(R"(at timestep {}, "{}" has other leaves than "{}". Load both from one mesh, with the same options.)",
                  timestep, other.name, one.name));
}

std::vector<uint32_t> all_timesteps(const Dataset& dataset) {
  std::vector<uint32_t> timesteps(dataset.timesteps);
  std::iota(timesteps.begin(), timesteps.end(), 0);
  return timesteps;
}

}  // namespace dlvr
