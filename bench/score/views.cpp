#include "views.h"

#include <fmt/core.h>

#include <numbers>

#include "tools/bench/dice.h"

namespace dlvr {
namespace {

using Points = std::vector<TransferPoint>;
using NamedPoints = std::vector<std::pair<std::string, Points>>;

// Each peak falls to nothing at value / ratio - width and at value * ratio + width.
Points shells(const Points& peaks, double ratio, double width) {
  Points points;
  for (const TransferPoint& peak : peaks) {
    points.insert(points.end(),
                  {{peak.value / ratio - width, peak.colour, 0}, peak, {peak.value * ratio + width, peak.colour, 0}});
  }
  return points;
}

// clang-format off
NamedPoints nova_transfers() {
  return {
    {"layers", {{0.02, {0.1, 0.2, 0.9}, 0}, {0.08, {0.2, 0.5, 1}, 0.9}, {0.2, {0.2, 0.9, 0.8}, 0.05},
                {1, {0.9, 0.3, 0.1}, 0.15}, {4, {1, 0.6, 0.1}, 1.8}, {20, {1, 0.95, 0.6}, 5}, {300, {1, 1, 1}, 12}}},
    {"opaque", {{1, {0.5, 0.05, 0.1}, 0}, {2, {0.8, 0.2, 0.1}, 8}, {6, {1, 0.7, 0.2}, 25}, {30, {1, 1, 0.9}, 40}}},
    {"shells", shells({{0.05, {0.2, 0.4, 1}, 3}, {0.5, {0.2, 0.9, 0.5}, 6}, {5, {1, 0.6, 0.1}, 12},
                       {40, {1, 1, 0.9}, 30}}, 1.15, 0)},
    {"fog", {{0.001, {0.05, 0.05, 0.3}, 0.01}, {0.02, {0.1, 0.4, 0.9}, 0.08}, {0.3, {0.9, 0.3, 0.6}, 0.3},
             {5, {1, 0.8, 0.2}, 0.8}, {300, {1, 1, 1}, 4}}}};
}

NamedPoints web_transfers() {
  return {
    {"layers", {{0.4, {0.3, 0.1, 0.6}, 0}, {1, {0.4, 0.2, 0.9}, 0.5}, {3, {0.1, 0.7, 0.8}, 0.1},
                {15, {0.5, 1, 0.4}, 4}, {200, {1, 1, 0.7}, 15}}},
    {"opaque", {{4, {0.1, 0.2, 0.5}, 0}, {8, {0.2, 0.6, 0.9}, 20}, {60, {1, 1, 1}, 60}}},
    {"shells", shells({{2, {0.6, 0.2, 0.9}, 4}, {20, {0.1, 0.9, 0.9}, 15}, {200, {1, 0.9, 0.3}, 60}}, 1.1, 0)},
    {"fog", {{0.03, {0, 0.05, 0.2}, 0.005}, {1, {0.6, 0.1, 0.6}, 0.2}, {30, {1, 0.6, 0.2}, 2}, {1000, {1, 1, 1}, 10}}}};
}

NamedPoints jet_transfers() {
  return {
    {"layers", {{-0.8, {0.6, 0.9, 1}, 3}, {-0.4, {0.1, 0.3, 1}, 0.4}, {-0.2, {0.1, 0.1, 0.5}, 0},
                {0.3, {0.5, 0.1, 0.1}, 0}, {0.8, {1, 0.3, 0.1}, 0.6}, {1.6, {1, 1, 0.6}, 3}}},
    {"opaque", {{-0.8, {0.8, 1, 1}, 40}, {-0.55, {0.1, 0.4, 1}, 15}, {-0.45, {0, 0.1, 0.5}, 0},
                {0.8, {0.5, 0, 0}, 0}, {1, {1, 0.4, 0.1}, 15}, {1.5, {1, 1, 0.8}, 40}}},
    {"shells", shells({{-0.5, {0.2, 0.6, 1}, 8}, {0.5, {0.3, 1, 0.3}, 4}, {1.3, {1, 0.4, 0.2}, 12}}, 1, 0.03)},
    {"fog", {{-1, {0.2, 0.6, 1}, 1}, {0, {0.3, 0.3, 0.3}, 0.01}, {2, {1, 0.6, 0.1}, 1.5}}}};
}
// clang-format on

Transfer transfer_of(const std::string& kind, const Points& points, double scale) {
  return {kind == "jet" ? Scale::linear : Scale::log, 64 * scale, points};
}

NamedPoints transfers_for(const std::string& kind) {
  return kind == "nova" ? nova_transfers() : kind == "web" ? web_transfers() : jet_transfers();
}

// Three to eight points of any colour between two values. Some are clear, and the others differ 300-fold in opacity.
Points random_points(Dice& dice, Scale scale, double low, double high) {
  Points points(3 + dice.below(6));
  const double densest = std::exp2(dice.between(-1, 5.5));
  const size_t peak = 1 + dice.below(points.size() - 1);
  for (size_t n = 0; n < points.size(); ++n) {
    const double place = (n + dice.between(0, 1)) / points.size();
    const bool is_clear = n != peak && dice.chance(n == 0 ? 0.8 : 0.3);
    points[n] = {scale == Scale::log ? low * std::pow(high / low, place) : std::lerp(low, high, place),
                 {dice.between(0, 1), dice.between(0, 1), dice.between(0, 1)},
                 is_clear ? 0 : densest * std::exp2(dice.between(-3, 0) - 5 * (1 - place))};
  }
  return points;
}

Vec3 random_direction(Dice& dice, double least_azimuth = 0, double most_azimuth = 2 * std::numbers::pi) {
  const double azimuth = dice.between(least_azimuth, most_azimuth), elevation = dice.between(-0.6, 0.9);
  return {{std::cos(elevation) * std::cos(azimuth), std::cos(elevation) * std::sin(azimuth), std::sin(elevation)}};
}

// The kinds of camera take turns.
NamedView random_camera(Dice& dice, int turn, double side, int image_side) {
  const Vec3 ones{{1, 1, 1}}, centre = side / 2 * ones;
  const Vec3 place = centre + side * dice.between(0, 0.32) * random_direction(dice);
  const auto towards = [&](const Vec3& target, const Vec3& from, Lens lens, double opening) {
    return View{image_side, image_side, {target + side * from, target, {{0, 0, 1}}, lens, opening}};
  };
  const Vec3 direction = random_direction(dice);
  if (turn % 4 == 0) return {"overview", towards(centre, dice.between(1.6, 2) * direction, Lens::perspective, 30)};
  if (turn % 4 == 1) return {"zoom", towards(place, dice.between(0.4, 0.65) * direction, Lens::perspective, 30)};
  if (turn % 4 == 2) return {"inside", towards(place, dice.between(0.08, 0.17) * direction, Lens::perspective, 60)};
  if (dice.chance(0.5)) {
    View view = towards(centre, 1.8 * random_direction(dice, 0.8, 2.3), Lens::perspective, 30);
    view.clip = Box{{}, {{side, place[1], side}}};
    return {"clip", view};
  }
  const double half = side * dice.between(0.1, 0.18);
  View view = towards(place, 1.8 * direction, Lens::orthographic, 3.2 * half);
  view.clip = Box{place - half * ones, place + half * ones};
  return {"clip", view};
}

}  // namespace

std::vector<NamedView> random_views(const std::string& kind, int volume_side, int image_side, uint64_t seed,
                                    int count) {
  Dice dice(seed);
  const NamedPoints transfers = transfers_for(kind);
  const Points& fog = transfers.back().second;
  std::vector<NamedView> views;
  for (int n = 0; n < count; ++n) {
    NamedView& named = views.emplace_back(random_camera(dice, n, volume_side, image_side));
    Transfer& transfer = named.view.transfer = transfer_of(kind, {}, volume_side / 1024.0);
    const size_t turn = n / 4 % (transfers.size() + 2);
    const bool is_random = turn >= transfers.size();
    transfer.points =
        is_random ? random_points(dice, transfer.scale, fog.front().value, fog.back().value) : transfers[turn].second;
    named.name += " " + (is_random ? "random" : transfers[turn].first);
  }
  return views;
}

std::vector<NamedView> make_views(const std::string& kind, int volume_side, int image_side) {
  const double scale = volume_side / 1024.0;
  const auto at = [&](double x, double y, double z) { return scale * Vec3{{x, y, z}}; };
  const auto from = [&](const Vec3& position, const Vec3& target, Lens lens, double opening) {
    return View{image_side, image_side, {position, target, {{0, 0, 1}}, lens, opening}};
  };
  std::vector<NamedView> cameras{
      {"overview", from(at(2000, 1250, 1300), at(512, 512, 512), Lens::perspective, 30)},
      {"zoom", from(at(1050, 800, 820), at(600, 560, 600), Lens::perspective, 30)},
      {"inside", from(at(470, 585, 570), at(400, 660, 500), Lens::perspective, 60)},
      {"clip", from(at(-900, -400, 900), at(620, 400, 450), Lens::orthographic, 450 * scale)}};
  cameras.back().view.clip = Box{at(480, 260, 310), at(760, 540, 590)};

  std::vector<NamedView> views;
  for (const auto& [camera_name, camera] : cameras) {
    for (const auto& [name, points] : transfers_for(kind)) {
      views.push_back({fmt::format("{} {}", camera_name, name), camera});
      views.back().view.transfer = transfer_of(kind, points, scale);
    }
  }
  return views;
}

}  // namespace dlvr
