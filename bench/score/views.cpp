#include "views.h"

#include <fmt/core.h>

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

}  // namespace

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
    for (const auto& [name, points] : kind == "nova"  ? nova_transfers()
                                      : kind == "web" ? web_transfers()
                                                      : jet_transfers()) {
      views.push_back({fmt::format("{} {}", camera_name, name), camera});
      views.back().view.transfer = {kind == "jet" ? Scale::linear : Scale::log, 64 * scale, points};
    }
  }
  return views;
}

}  // namespace dlvr
