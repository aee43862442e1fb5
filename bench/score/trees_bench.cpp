// What it takes a gateway to rank and cover the views of a refined star, and of a uniform volume. All blocks have the
// same summary.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include "gateway/placement/cubes.h"
#include "gateway/plan/cover.h"
#include "image/score/test_volume.h"
#include "tools/source/star.h"

namespace dlvr {
namespace {

constexpr HolderId kHolders = 48;

// The best of a few runs.
template <class Work>
double milliseconds_of(Work work) {
  double least = HUGE_VAL;
  for (int run = 0; run < 7; ++run) {
    const Time began = Clock::now();
    work();
    least = std::min(least, 1e3 * to_seconds(Clock::now() - began));
  }
  return least;
}

ReadyTimestep timestep_on(const BlockTree& tree) {
  const auto ripples = [](int x, int y, int z) { return std::sin(0.9F * x) * std::sin(0.7F * y + 0.3F * z); };
  const Summary summary = summarize_field({{32, 32, 32}, 32}, ripples).front();
  const Cubes cubes(tree, automatic_cluster_edge(tree, kHolders));
  std::vector<Replicas> replicas;
  for (BlockId id = 0; id < tree.leaf_count(); ++id) {
    const auto in_group = [&](int group) -> HolderId {
      return scramble(kCopies * cubes.of(id) + group + 1) % (kHolders / kCopies) * kCopies + group;
    };
    replicas.push_back({in_group(0), in_group(1), in_group(2)});
  }
  return {std::make_shared<const TimestepFacts>(TimestepKey{}, tree, std::vector<Fingerprint>(replicas.size()),
                                                std::vector(replicas.size(), summary)),
          std::make_shared<const std::vector<Replicas>>(replicas)};
}

// Each zoom halves the distance from the star's core so often.
void measure(const BlockTree& tree, const std::vector<int>& zooms) {
  const ReadyTimestep timestep = timestep_on(tree);
  FleetModel fleet;
  const Time now = Clock::now();
  for (HolderId id = 0; id < kHolders; ++id) {
    fleet.set_holder(id, std::to_string(id), Standing::well, std::chrono::milliseconds(2));
    fleet.note_load(id, {.speed = 3e8, .usual_speed = 3e8}, now);
  }
  const double side = tree.geometry().shape[0];
  const Vec3 core = side / 2 * Vec3{{1.031, 0.983, 1.011}};
  for (const int zoom : zooms) {
    const double size = std::ldexp(side, -zoom);
    const View view{1024,
                    1024,
                    {core + size * Vec3{{2.2, 1.3, 0.9}}, core, {{0, 0, 1}}},
                    {Scale::linear, size, {{0.2, {0, 0, 1}, 0}, {1, {1, 1, 0}, 2}}}};
    const Time began = Clock::now();
    const Ranking ranking = timestep.facts->ranker.rank(view);
    const double first_ms = 1e3 * to_seconds(Clock::now() - began);
    const double rank_ms = milliseconds_of([&] { timestep.facts->ranker.rank(view); });
    std::optional<RankedView> ranked;
    const double order_ms = milliseconds_of([&] { ranked.emplace(tree, view.camera, ranking, 0, 0, view.pixels()); });
    PassPlan plan;
    const double cover_ms = milliseconds_of([&] {
      std::vector<HolderModel> holders = fleet.holders();
      Assigner assigner(*ranked, timestep, fleet, holders, 1);
      plan = cover(assigner, {.grid = ranked->sketch_grid()}, {Priority::urgent, now, Time::max(), Time::max()});
    });
    size_t scenes = 0;
    for (const Assignment& assignment : plan.assignments)
      ranked->for_each_scene(assignment.estimate.piece, [&](const TreeRange&, const auto&) { ++scenes; });
    fmt::print("{:7} {:5} {:5} {:7} {:9.1f} {:8.1f} {:9.1f} {:9.1f} {:7} {:9.0f} {:7}\n", tree.leaf_count(),
               tree.finest_tier() + 1, zoom, ranking.size(), first_ms, rank_ms, order_ms, cover_ms,
               plan.assignments.size(), ranked->marks().back().added[kCoarsest].pieces, scenes);
  }
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  int leaves = 100'000, tiers = 12, block = 32;
  CLI::App app("Times the ranking and the covering of views");
  app.add_option("--leaves", leaves);
  app.add_option("--tiers", tiers);
  app.add_option("--block", block);
  CLI11_PARSE(app, argc, argv);
  fmt::print(" leaves tiers  zoom  listed  first ms  rank ms  order ms  cover ms  pieces  expected  scenes\n");
  const dlvr::Geometry roots{{4 * block, 4 * block, 4 * block}, block};
  dlvr::measure(dlvr::BlockTree::parse(roots, dlvr::star_tree(roots, 0, tiers, leaves).split()),
                {0, tiers / 3, 2 * tiers / 3});
  dlvr::measure(dlvr::Geometry{{32 * block, 32 * block, 32 * block}, block}, {0, 2});
}
