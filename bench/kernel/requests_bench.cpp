// Where holders' processors spend their time on given requests, and what a gateway forecasts for them.
#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <hwy/targets.h>

#include <fstream>
#include <set>

#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "common/protocol/frame_json.h"
#include "common/tiles/coded_level.h"
#include "common/tiles/tile_chooser.h"
#include "common/volume/effort.h"
#include "image/render/caster.h"
#include "image/render/tile_source.h"
#include "image/score/fewer_rays.h"
#include "tools/source/npy.h"

namespace dlvr {
namespace {

struct CodedVolume {
  CodedVolume(const VolumeSource& source, int block)
      : geometry{source.shape(), block}, summaries(geometry.block_count()), tiles(summaries.size()) {
    for_each_in_parallel(tiles.size(), 4, [&](BlockId id) {
      const BlockLevels levels = read_levels(source, geometry, id);
      summaries[id] = summarize(geometry, id, levels);
      for (const Voxels& level : levels) {
        std::string bytes;
        const uint64_t sum = encode_level(level.box, level.values, bytes);
        tiles[id].emplace_back(level.box, sum, std::move(bytes));
      }
    });
  }

  Geometry geometry;
  std::vector<Summary> summaries;
  std::vector<std::vector<TileSet>> tiles;  // By block and level.
};

double cpu_ms() { return 1000 * to_seconds(cpu_time(CLOCK_THREAD_CPUTIME_ID)); }

// Each block is a scene of its own, as large ones are. One that is ranked in parts is drawn whole.
std::string costs_of(const CodedVolume& volume, View view, const Ranking& ranking, Level level, RayGrid grid,
                     int bits) {
  const Geometry& geometry = volume.geometry;
  const FewerRaysModel model(geometry);
  view.fewer_rays = fewer_rays_of(view.pixels(), grid);
  const TileChooser chooser(geometry, view);
  const std::shared_ptr<const Optics> optics = make_optics(view.transfer);
  double decoding_ms = 0, drawing_ms = 0, redrawing_ms = 0, forecast = 0;
  Work work;
  Stripe stripe;
  std::set<BlockId> drawn_blocks;
  for (const RankedBlock& block : ranking) {
    forecast += model.estimate(block, grid).effort[level];
    if (!drawn_blocks.insert(block.id).second) continue;
    const IndexBox place = IndexBox::of(geometry.block_at(block.id));
    const TileSet& tiles = volume.tiles[block.id][level];
    const double began = cpu_ms();
    const auto brick =
        decode_brick(geometry, level, tiles, chooser.choose(tiles.index(), level, place, {}, bits), bits);
    if (!brick) continue;
    const double decoded = cpu_ms();
    const Caster caster(geometry, view, optics, {place, {brick}});
    const int stripes = stripe_count(view.rays().height);
    for (int index = 0; index < stripes; ++index) work += caster.draw_and_count(index, false, stripe);
    const double drawn = cpu_ms();
    for (int index = 0; index < stripes; ++index) caster.draw(index, false, stripe);
    decoding_ms += decoded - began, drawing_ms += drawn - decoded, redrawing_ms += cpu_ms() - drawn;
  }
  const double in_doubles = kEffortPerExactStep * work.exact_steps + kEffortPerExactMean * work.exact_means;
  return fmt::format("{:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f}", decoding_ms, drawing_ms, redrawing_ms,
                     work.effort / 1e6, in_doubles / 1e6, forecast / 1e6);
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  std::filesystem::path volume_file, requests_file;
  int block = 256, bits = kEveryBit;
  std::vector<int> levels{0, 1, 2, 3}, grids{2, 6};
  bool avx2 = false;
  CLI::App app("Gives each request's milliseconds of one core, and its millions of effort");
  app.add_option("volume", volume_file, "A .npy file")->required()->check(CLI::ExistingFile);
  app.add_option("requests", requests_file, "One on each line, in full")->required()->check(CLI::ExistingFile);
  app.add_option("--block", block, "A block's edge")->check(CLI::IsMember({128, 256}));
  app.add_option("--levels", levels)->check(CLI::Range(0, kLevels - 1));
  app.add_option("--grids", grids, "How often the rays are halved")->check(CLI::Range(0, kRayGrids - 1));
  app.add_option("--bits", bits)->check(CLI::Range(kFewestBits, kEveryBit));
  app.add_flag("--avx2", avx2, "Leaves AVX-512 unused");
  CLI11_PARSE(app, argc, argv);
  if (avx2) hwy::DisableTargets(HWY_AVX2 - 1);
  const CodedVolume volume(*open_npy(volume_file), block);
  const Ranker ranker(volume.geometry, volume.summaries);
  fmt::print("| request | level | grid | decoding | drawing | without set-up | effort | in doubles | forecast |\n");
  std::ifstream requests(requests_file);
  int number = 0;
  for (std::string line; std::getline(requests, line); ++number) {
    const View view = request_from_json(Json::parse(line)).view;
    const Ranking ranking = ranker.rank(view);
    for (const int level : levels) {
      for (const int grid : grids)
        fmt::print("| {} | {} | {} | {} |\n", number, level, grid, costs_of(volume, view, ranking, level, grid, bits));
    }
  }
}
