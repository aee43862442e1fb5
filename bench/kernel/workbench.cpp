#include "workbench.h"

#include <CLI/CLI.hpp>
#include <hwy/targets.h>

#include <map>

#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "common/base/time.h"
#include "tools/source/npy.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

// They are so many times as thin as usual, and as dense.
std::vector<TransferPoint> shells(double thinness) {
  const double ratio = std::pow(1.15, 1 / thinness);
  std::vector<TransferPoint> points;
  for (const TransferPoint& peak : std::initializer_list<TransferPoint>{
           {0.05, {0.2, 0.4, 1}, 3}, {0.5, {0.2, 0.9, 0.5}, 6}, {5, {1, 0.6, 0.1}, 12}, {40, {1, 1, 0.9}, 30}}) {
    points.insert(points.end(), {{peak.value / ratio, peak.colour, 0},
                                 {peak.value, peak.colour, peak.opacity * thinness},
                                 {peak.value * ratio, peak.colour, 0}});
  }
  return points;
}

// A smooth colour map, as a plotting library would give it.
std::vector<TransferPoint> colour_map() {
  std::vector<TransferPoint> points;
  for (int n = 0; n < 256; ++n) {
    const double x = n / 255.0;
    points.push_back({0.001 * std::pow(3e5, x), {x * x, std::sin(1.5 * x), 0.5 + 0.4 * std::cos(5 * x)}, 0.01 + x * x});
  }
  return points;
}

const std::map<std::string, std::vector<TransferPoint>>& transfer_points() {
  static const std::map<std::string, std::vector<TransferPoint>> points{
      {"fog",
       {{0.001, {0.05, 0.05, 0.3}, 0.01},
        {0.02, {0.1, 0.4, 0.9}, 0.08},
        {0.3, {0.9, 0.3, 0.6}, 0.3},
        {5, {1, 0.8, 0.2}, 0.8},
        {300, {1, 1, 1}, 4}}},
      {"layers",
       {{0.02, {0.1, 0.2, 0.9}, 0},
        {0.08, {0.2, 0.5, 1}, 0.9},
        {0.2, {0.2, 0.9, 0.8}, 0.05},
        {1, {0.9, 0.3, 0.1}, 0.15},
        {4, {1, 0.6, 0.1}, 1.8},
        {20, {1, 0.95, 0.6}, 5},
        {300, {1, 1, 1}, 12}}},
      {"shells", shells(1)},
      {"thin", shells(5)},
      {"thinnest", shells(25)},
      {"opaque", {{1, {0.5, 0.05, 0.1}, 0}, {2, {0.8, 0.2, 0.1}, 8}, {6, {1, 0.7, 0.2}, 25}, {30, {1, 1, 0.9}, 40}}},
      {"map", colour_map()}};
  return points;
}

// For a volume that is 1 a side.
const std::map<std::string, View>& unit_views() {
  constexpr Vec3 kUp{{0, 0, 1}}, kMiddle{{0.5, 0.5, 0.5}}, kSpot{{0.56, 0.42, 0.6}};
  static const std::map<std::string, View> views{
      {"overview", {.camera = {{{1.8, 1.5, 1.2}}, kMiddle, kUp}}},
      {"zoom", {.camera = {{{0.1, 0.64, 0.78}}, kSpot, kUp}}},
      {"inside", {.camera = {{{0.6, 0.31, 0.57}}, kSpot, kUp, Lens::perspective, 60}}},
      {"clip",
       {.camera = {{{1.3, -1.1, 1.2}}, kSpot, kUp, Lens::orthographic, 0.44},
        .clip = Box{{{0.42, 0.28, 0.46}}, {{0.7, 0.56, 0.74}}}}}};
  return views;
}

}  // namespace

void Workbench::add_options(CLI::App& app) {
  app.option_defaults()->always_capture_default();
  app.add_option("--volume", volume, "nova, web, or a .npy file");
  app.add_option("--side", side, "Voxels a side, of nova or web");
  app.add_option("--image", image, "Pixels a side");
  app.add_flag("--avx2", avx2, "Keep the ray caster from using AVX-512");
  app.add_option("--views", views)->check(CLI::IsMember(unit_views()));
  app.add_option("--transfers", transfers)->check(CLI::IsMember(transfer_points()));
}

std::unique_ptr<VolumeSource> Workbench::open() const {
  if (avx2) hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  const Index3 shape{side, side, side};
  if (volume == "nova") return std::make_unique<Nova>(shape);
  if (volume == "web") return std::make_unique<Web>(shape);
  return open_npy(volume);
}

View Workbench::view(const std::string& view_name, const std::string& transfer_name, int volume_side) const {
  View view = unit_views().at(view_name);
  view.width = view.height = image;
  view.camera.position = volume_side * view.camera.position;
  view.camera.target = volume_side * view.camera.target;
  if (view.camera.lens == Lens::orthographic) view.camera.opening *= volume_side;
  if (view.clip) view.clip = Box{volume_side * view.clip->min, volume_side * view.clip->max};
  view.transfer = {Scale::log, volume_side / 16.0, transfer_points().at(transfer_name)};
  return view;
}

Scene whole_scene(const Geometry& geometry, const Voxels& volume) {
  Scene scene{geometry.grid(), {}};
  scene.bricks.resize(geometry.block_count());
  for_each_in_parallel(geometry.block_count(), usable_cores(), [&](int id) {
    Voxels voxels{0, geometry.voxels_of(IndexBox::of(geometry.block_at(id)), 0, kBorder), {}};
    voxels.values.resize(voxels.box.count());
    copy_overlap(volume.box, volume.values, voxels.box, voxels.values);
    scene.bricks[id] = make_brick(geometry, voxels);
  });
  return scene;
}

double time_ms(const std::function<void()>& run) {
  const Time start = Clock::now();
  run();
  return 1e3 * to_seconds(Clock::now() - start);
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace dlvr
