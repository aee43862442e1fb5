// Times one core on the scenes that holders get: scene by scene, each from cold memory.
#include <CLI/CLI.hpp>
#include <fmt/core.h>
#include <malloc.h>

#include <ctime>
#include <list>
#include <mutex>
#include <numeric>

#include "../figures.h"
#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "common/volume/keys.h"
#include "image/render/caster.h"
#include "image/render/optics.h"
#include "workbench.h"

namespace dlvr {
namespace {

double thread_ms() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e3 * now.tv_sec + 1e-6 * now.tv_nsec;
}

struct Sample {
  std::vector<Scene> scenes;
  std::vector<ValueRange> ranges;  // Of each block's finest level, by id.
  double share = 1;                // Of all the volume's scenes.
  double brick_ms = 0;
};

struct Loader {
  const VolumeSource& source;
  Geometry geometry;
  int every = 13;
  double near = 0;  // If set, level 0 is only the scenes whose middles are this near to `eye`.
  Vec3 eye{};
  bool has_colours = false;  // A copy of the field is the second.

  // One level of some blocks, as a single array.
  Voxels read_level(const IndexBox& blocks, Level level, std::vector<ValueRange>& ranges) const {
    Voxels voxels{level, geometry.voxels_of(blocks, level, kBorder), {}};
    voxels.values.resize(voxels.box.count());
    std::mutex mutex;
    for_each_in_parallel(blocks.count(), usable_cores(), [&](int n) {
      const BlockId id = geometry.block_id(blocks.at(n));
      const auto levels = read_levels(source, geometry, id);
      const auto [low, high] = std::ranges::minmax(levels[0].values);
      ranges[id] = {low, high};
      const std::scoped_lock lock(mutex);
      copy_overlap(levels[level].box, levels[level].values, voxels.box, voxels.values);
    });
    return voxels;
  }

  // At level 0, cubes of 2x2x2 blocks with a brick each. At the others, regions that share one.
  Sample load(Level level) const {
    const int edge = level == 0 ? 2 : region_edge(geometry.block, level);
    const bool only_near = level == 0 && near > 0;
    std::vector<IndexBox> cubes;
    for (BlockId id = 0; id < geometry.block_count(); ++id) {
      const IndexBox cube = geometry.cell_around(geometry.block_at(id), edge);
      const Box bounds = geometry.bounds_of(cube);
      if (only_near && length(0.5 * (bounds.min + bounds.max) - eye) > near) continue;
      if (cube.low == geometry.block_at(id)) cubes.push_back(cube);
    }
    Sample sample{.ranges = std::vector<ValueRange>(geometry.block_count())};
    const auto brick_of = [&](const IndexBox& blocks) {
      const Voxels voxels = read_level(blocks, level, sample.ranges);
      const double start = thread_ms();
      auto brick = make_brick(geometry, voxels);
      sample.brick_ms += thread_ms() - start;
      return brick;
    };
    for (size_t n = 0; n < cubes.size(); n += cubes.size() > 100 ? every : 1) {
      Scene scene{cubes[n], {}};
      if (level > 0) scene.bricks.assign(scene.blocks.count(), brick_of(scene.blocks));
      while (std::ssize(scene.bricks) < scene.blocks.count()) {
        scene.bricks.push_back(brick_of(IndexBox::of(scene.blocks.at(scene.bricks.size()))));
      }
      for (size_t block = 0; has_colours && block < scene.bricks.size(); ++block)
        scene.colours.push_back(
            level > 0 && block > 0
                ? scene.colours[0]
                : make_brick(geometry, read_level(level > 0 ? scene.blocks : IndexBox::of(scene.blocks.at(block)),
                                                  level, sample.ranges)));
      sample.scenes.push_back(std::move(scene));
    }
    sample.share = 1.0 * sample.scenes.size() / cubes.size();
    return sample;
  }
};

// One view of one sample.
struct Trial {
  const Sample& sample;
  std::string name;
  View view;
  // Each scene counts with its fastest run, which leaves out most of what a busy machine adds.
  std::vector<double> fastest_ms = std::vector(sample.scenes.size(), std::numeric_limits<double>::infinity());
  Work work{};

  void run(const Geometry& geometry) {
    const auto optics = make_optics(view.transfer);
    Stripe stripe;
    work = {};
    for (size_t n = 0; n < sample.scenes.size(); ++n) {
      // A frame lists no block that is clear at level 0.
      Scene scene = sample.scenes[n];
      for (int64_t block = 0; block < scene.blocks.count(); ++block) {
        if (!optics->tints(sample.ranges[geometry.block_id(scene.blocks.at(block))])) scene.bricks[block] = nullptr;
      }
      const double start = thread_ms();
      const Caster caster(geometry, view, optics, std::move(scene));
      for (int index = 0; index < stripe_count(view.height); ++index)
        work += caster.draw_and_count(index, false, stripe);
      fastest_ms[n] = std::min(fastest_ms[n], thread_ms() - start);
    }
  }

  void report() const {
    const double ms = std::reduce(fastest_ms.begin(), fastest_ms.end());
    fmt::print("{}{:8.0f}{:10.2f}", name, ms / sample.share, 1e6 * ms / work.effort);
    for (const int64_t count : {work.crossings, work.samples, work.pieces, work.exact_steps, work.exact_means})
      fmt::print("{:9.1f}", count / sample.share / 1e6);
    fmt::print("\n");
  }
};

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  CLI::App app("Prints the CPU time of whole frames, and the millions of each kind of work in them.");
  Workbench bench(1024);
  bench.add_options(app);
  std::vector<int> levels{0, 1, 2, 3};
  int block = 32, every = 13, runs = 3;
  double near = 0;
  app.add_option("--levels", levels)->check(CLI::Range(0, 3));
  std::vector<std::string> figures{"plain"};
  bool has_colours = false;
  app.add_option("--figures", figures)->check(CLI::IsMember(kFigures));
  app.add_flag("--colour-by", has_colours, "Take the colours from a second field");
  app.add_option("--block", block);
  app.add_option("--every", every, "Where there are over 100 scenes, draw one in so many")->check(CLI::PositiveNumber);
  app.add_option("--near", near, "At level 0, draw only the scenes this many voxels from the inside view's camera");
  app.add_option("--runs", runs, "The fastest counts")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  // Loading frees and takes back much memory, which is slow if the system gets it in between.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  const auto source = bench.open();
  const Geometry geometry{source->shape(), block};
  validate(geometry);
  const Loader loader{*source,    geometry, every, near, bench.view("inside", "fog", geometry.shape[0]).camera.position,
                      has_colours};
  std::list<Sample> samples;
  std::vector<Trial> trials;
  for (const int level : levels) {
    const Sample& sample = samples.emplace_back(loader.load(level));
    fmt::print("level {}: {:.0f} ms to make every brick\n", level, sample.brick_ms / sample.share);
    for (const std::string& view : bench.views) {
      for (const std::string& transfer : bench.transfers) {
        View plain = bench.view(view, transfer, geometry.shape[0]);
        if (has_colours) plain.colour_by = {"", {Scale::log}};
        for (int n = 0; has_colours && n <= 32; ++n)
          plain.colour_by->colours.points.push_back({0.001 * std::pow(3e5, n / 32.0), {n / 32.0, 0.5, 1 - n / 32.0}});
        for (const std::string& figure : figures) {
          trials.push_back({sample, fmt::format("{:5} {:9}{:9}{:7}", level, view, transfer, figure),
                            as_figure(plain, figure, geometry.shape[0])});
        }
      }
    }
  }
  for (int run = 0; run < runs; ++run) {
    for (Trial& trial : trials) trial.run(geometry);
  }
  fmt::print("level view     transfer figure       ms ns/effort  crossed  samples   pieces    exact   tinted\n");
  for (const Trial& trial : trials) trial.report();
}
