#include "tools/bench/traffic.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numbers>

#include "common/base/fault.h"
#include "tools/bench/dice.h"

namespace dlvr {
namespace {

constexpr int kPlaces = 12, kFeatures = 4;
constexpr double kDragStepRadians = std::numbers::pi / 90;
constexpr int kShortestDrag = 6, kLongestDrag = 30;

// A user waits this long past a deadline before the next request.
constexpr double kPauseMs = 100;

// A point's `value` is its place in the range, from 0 to 1.
std::vector<std::vector<TransferPoint>> transfer_shapes(double shell_width) {
  const std::vector<TransferPoint> layers{{0.15, {0.15, 0.25, 0.85}, 0},   {0.3, {0.25, 0.55, 0.95}, 0.8},
                                          {0.42, {0.25, 0.85, 0.7}, 0.06}, {0.6, {0.85, 0.35, 0.15}, 0.2},
                                          {0.78, {1, 0.65, 0.15}, 2},      {1, {1, 1, 0.85}, 9}};
  const std::vector<TransferPoint> opaque{
      {0.58, {0.45, 0.1, 0.15}, 0}, {0.68, {0.85, 0.25, 0.1}, 9}, {0.82, {1, 0.7, 0.25}, 24}, {1, {1, 1, 0.95}, 40}};
  const std::vector<TransferPoint> fog{{0, {0.1, 0.1, 0.35}, 0.015},
                                       {0.3, {0.15, 0.45, 0.85}, 0.1},
                                       {0.6, {0.85, 0.35, 0.55}, 0.35},
                                       {1, {1, 0.95, 0.7}, 2}};
  std::vector<TransferPoint> shells;
  for (const TransferPoint& peak : {TransferPoint{0.25, {0.25, 0.45, 1}, 3},
                                    {0.48, {0.25, 0.85, 0.45}, 6},
                                    {0.72, {1, 0.55, 0.15}, 13},
                                    {0.95, {1, 1, 0.85}, 28}}) {
    // A thinner shell is denser, so that it shows as much.
    shells.insert(shells.end(), {{peak.value - shell_width / 2, peak.colour, 0},
                                 {peak.value, peak.colour, peak.opacity * (kUsualShellWidth / shell_width)},
                                 {peak.value + shell_width / 2, peak.colour, 0}});
  }
  return {layers, opaque, fog, shells};
}

Vec3 direction(double azimuth, double elevation) {
  return {{std::cos(elevation) * std::cos(azimuth), std::cos(elevation) * std::sin(azimuth), std::sin(elevation)}};
}

// A view, and the orbit that its camera is on.
struct Orbit {
  View view;
  double distance = 0, azimuth = 0, elevation = 0;

  View turned(double radians) const {
    View result = view;
    result.camera.position = view.camera.target + distance * direction(azimuth + radians, elevation);
    return result;
  }
};

class OrbitPicker {
 public:
  OrbitPicker(const Geometry& geometry, Dice& dice)
      : dice_(dice),
        bounds_(geometry.bounds_of(geometry.grid())),
        size_(bounds_.max - bounds_.min),
        centre_(bounds_.min + 0.5 * size_),
        side_(length(size_) / std::numbers::sqrt3) {
    for (Vec3& place : places_) {
      for (int axis = 0; axis < 3; ++axis) place[axis] = centre_[axis] + size_[axis] * dice.between(-0.19, 0.19);
    }
  }

  Orbit pick() {
    const Vec3 place = places_[dice_.favourite(kPlaces)];
    Orbit orbit{{.camera = {.target = place, .up = {{0, 0, 1}}}},
                side_ * dice_.between(1.6, 2),
                dice_.between(0, 2 * std::numbers::pi),
                dice_.between(-0.7, 0.9)};
    const double kind = dice_.between(0, 1);
    if (kind < 0.35) {
      orbit.view.camera.target = centre_;
    } else if (kind < 0.7) {
      orbit.distance = side_ * dice_.between(0.4, 0.7);
    } else if (kind < 0.85) {
      orbit.distance = side_ * dice_.between(0.07, 0.17);
      orbit.view.camera.opening = 60;
    } else if (kind < 0.925) {
      cut_away_near_side(place, orbit);
    } else {
      cut_out(place, orbit);
    }
    return orbit;
  }

  // A view of a few hundredths of the volume's side: from nearby, or from outside through a long lens.
  Orbit pick_close(std::span<const Vec3> features) {
    Orbit orbit{{.camera = {.target = features[dice_.favourite(features.size())], .up = {{0, 0, 1}}}},
                0,
                dice_.between(0, 2 * std::numbers::pi),
                dice_.between(-0.7, 0.9)};
    const double height = side_ * dice_.between(0.02, 0.08);
    orbit.distance = dice_.chance(0.75) ? 2 * height : 1.6 * side_;
    orbit.view.camera.opening = 2 * std::atan(height / 2 / orbit.distance) * 180 / std::numbers::pi;
    return orbit;
  }

 private:
  void cut_away_near_side(const Vec3& place, Orbit& orbit) const {
    Box clip = bounds_;
    const int axis = std::abs(std::cos(orbit.azimuth)) > std::abs(std::sin(orbit.azimuth)) ? 0 : 1;
    (direction(orbit.azimuth, 0)[axis] > 0 ? clip.max : clip.min)[axis] = place[axis];
    orbit.view.camera.target = centre_;
    orbit.view.clip = clip;
  }

  void cut_out(const Vec3& place, Orbit& orbit) {
    const double reach = dice_.between(0.1, 0.18);
    orbit.view.clip = Box{place - reach * size_, place + reach * size_};
    orbit.view.camera.lens = Lens::orthographic;
    orbit.view.camera.opening = 3.2 * reach * side_;
    orbit.view.background = {0.05, 0.05, 0.1};
  }

  Dice& dice_;
  Box bounds_;
  Vec3 size_, centre_;
  double side_;
  std::array<Vec3, kPlaces> places_{};
};

double rest_ms(const TrafficOptions& options) { return options.limit_ms + kGraceMs + kPauseMs; }

// Delays `at_ms` if no user is free by then.
int pick_user(const std::vector<double>& free_from_ms, double& at_ms, Dice& dice) {
  at_ms = std::max(at_ms, std::ranges::min(free_from_ms));
  std::vector<int> free;
  for (int user = 0; user < std::ssize(free_from_ms); ++user) {
    if (free_from_ms[user] <= at_ms) free.push_back(user);
  }
  return free[dice.favourite(free.size())];
}

}  // namespace

std::vector<Transfer> usual_transfers(const Geometry& geometry, Scale scale, double low, double high,
                                      double shell_width) {
  const Box bounds = geometry.bounds_of(geometry.grid());
  std::vector<Transfer> transfers;
  for (std::vector<TransferPoint>& points : transfer_shapes(shell_width)) {
    for (TransferPoint& point : points) {
      point.value = scale == Scale::log ? low * std::pow(high / low, point.value) : std::lerp(low, high, point.value);
    }
    transfers.push_back({scale, std::ranges::max(bounds.max - bounds.min) / 16, std::move(points)});
  }
  return transfers;
}

View overview_of(const Geometry& geometry, const Transfer& transfer) {
  const Box bounds = geometry.bounds_of(geometry.grid());
  const Vec3 size = bounds.max - bounds.min;
  const View view{128, 128, {.target = bounds.min + 0.5 * size, .up = {{0, 0, 1}}}, transfer};
  return Orbit{view, 1.2 * length(size), 0.5, 0.4}.turned(0);
}

std::vector<Vec3> features_among(const LeafTree& tree, std::span<const BlockId> blocks) {
  const Box bounds = tree.geometry().bounds_of(tree.geometry().grid());
  std::vector<Vec3> features;
  for (size_t n = 0; n < blocks.size() && features.size() < kFeatures; ++n) {
    const Box box = tree.bounds_of(tree.leaf(blocks[n]));
    const Vec3 centre = 0.5 * (box.min + box.max);
    const auto is_near = [&](const Vec3& other) {
      return length(other - centre) < 0.1 * length(bounds.max - bounds.min);
    };
    if (std::ranges::none_of(features, is_near)) features.push_back(centre);
  }
  return features;
}

double seconds_per_request(const TrafficOptions& options) {
  return (rest_ms(options) + options.drag_share * kDragStepMs * (kShortestDrag + kLongestDrag) / 2) / 1000;
}

std::vector<PlannedRequest> plan_traffic(const TrafficOptions& options, const DatasetState& dataset,
                                         std::span<const Transfer> transfers) {
  const double users_needed = options.rate * seconds_per_request(options);
  if (options.users < users_needed) {
    throw Fault(
        FaultKind::bad_input, "too_few_users",
        fmt::format("{} settled requests a second take at least {} users", options.rate, std::ceil(users_needed)));
  }

  Dice dice(options.seed);
  OrbitPicker orbits(dataset.description.geometry, dice);
  std::vector<double> starts_ms(std::llround(options.rate * options.seconds)), free_from_ms(options.users);
  std::ranges::generate(starts_ms, [&] { return dice.between(0, 1000 * options.seconds); });
  std::ranges::sort(starts_ms);
  std::vector<PlannedRequest> plan;
  std::map<int, std::pair<Orbit, size_t>> sweeping;  // By user: the view, and the place in `ready`.
  for (double at_ms : starts_ms) {
    const int user = pick_user(free_from_ms, at_ms, dice);
    const bool is_close = !options.features.empty() && dice.chance(options.close_share);
    Orbit orbit = is_close ? orbits.pick_close(options.features) : orbits.pick();
    orbit.view.width = orbit.view.height = options.image_side;
    orbit.view.transfer = transfers[dice.below(transfers.size())];
    size_t step = dice.favourite(dataset.ready.size());
    if (const auto zooms = options.zooms.find(dataset.ready[step]);
        zooms != options.zooms.end() && !zooms->second.empty() && dice.chance(options.zoom_share)) {
      const Zoom& zoom = zooms->second[dice.below(zooms->second.size())];
      orbit.view = {options.image_side,
                    options.image_side,
                    {.target = zoom.focus, .up = {{0, 0, 1}}},
                    zoom.transfers[dice.below(zoom.transfers.size())]};
      orbit.distance = zoom.height * dice.between(1, 2);
    }
    // Spread evenly over busy and quiet users.
    const bool sweeps = std::floor((user + 1) * options.sweep_share) > std::floor(user * options.sweep_share);
    if (const auto kept = sweeping.find(user); kept != sweeping.end()) {
      std::tie(orbit, step) = std::pair(kept->second.first, (kept->second.second + 1) % dataset.ready.size());
    }
    if (sweeps) sweeping[user] = {orbit, step};
    const uint32_t timestep = dataset.ready[step];
    const int changes = dice.chance(options.drag_share) && !sweeps
                            ? static_cast<int>(dice.between(kShortestDrag, kLongestDrag + 1))
                            : 1;
    const double turn = dice.chance(0.5) ? kDragStepRadians : -kDragStepRadians;
    for (int n = 0; n < changes; ++n) {
      plan.push_back({at_ms + n * kDragStepMs,
                      user,
                      n + 1 == changes,
                      {dataset.description.name, timestep, options.limit_ms, orbit.turned(n * turn)}});
    }
    free_from_ms[user] = plan.back().at_ms + rest_ms(options);
  }
  std::ranges::stable_sort(plan, {}, &PlannedRequest::at_ms);
  return plan;
}

}  // namespace dlvr
