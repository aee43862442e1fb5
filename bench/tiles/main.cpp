// What tiles, their code and fewer bits each save on some volumes, and how fast the code runs.
#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <ctime>
#include <random>

#include "common/tiles/coded_level.h"
#include "common/tiles/tile_chooser.h"
#include "common/tiles/tile_set.h"
#include "tools/bench/traffic.h"
#include "tools/source/npy.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

struct Options {
  int side = 8192, block = 256, blocks = 40;
  int bits = 4;
  uint64_t seed = 1;
  double disk_mb_per_s = 150, seek_ms = 8;
  std::vector<std::filesystem::path> files;
};

// Over the sampled blocks in which a view needs anything.
struct Reads {
  double raw = 0, tiles = 0, coded = 0, rounded = 0, raw_s = 0, rounded_s = 0, decode_s = 0, bricks = 0;
};

double cpu_seconds(const std::function<void()>& work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void add_reads(const Options& options, const TileSet& set, const TileSelection& chosen, std::span<float> values,
               Reads& reads) {
  const TileIndex& index = set.index();
  const std::vector<TilePiece> pieces = index.pieces(index.nothing(), chosen);
  if (pieces.empty()) return;
  const double rate = 1e6 * options.disk_mb_per_s, seek_s = options.seek_ms / 1000;
  const size_t index_bytes = TileIndex::bytes_for(index.grid().voxels());
  TileSelection exact = index.everything();
  for (size_t tile = 0; tile < exact.size(); ++tile) {
    if (chosen[tile] == 0) exact[tile] = 0;
    if (chosen[tile] > 0) reads.tiles += sizeof(float) * index.grid().voxels_of(index.grid().tiles().at(tile)).count();
  }
  ++reads.bricks;
  reads.raw += values.size_bytes();
  reads.raw_s += seek_s + values.size_bytes() / rate;
  reads.tiles += index_bytes;
  reads.coded += index_bytes + bytes_of(index.pieces(index.nothing(), exact));
  reads.rounded += index_bytes + bytes_of(pieces);
  reads.rounded_s += seek_s + (index_bytes + bytes_of(pieces)) / rate;
  for (size_t head = index_bytes; const TilePiece& piece : pieces)
    reads.rounded_s += std::min(seek_s, (piece.offset - std::exchange(head, piece.offset + piece.size)) / rate);
  reads.decode_s += cpu_seconds([&] { set.decode(chosen, index.grid().voxels(), values, options.bits); });
}

void report_on(const Options& options, const std::string& name, const VolumeSource& source) {
  const Geometry geometry{source.shape(), options.block};
  std::mt19937_64 random(options.seed);
  std::vector<BlockId> blocks(geometry.block_count());
  std::iota(blocks.begin(), blocks.end(), 0);
  std::ranges::shuffle(blocks, random);
  blocks.resize(std::min<size_t>(blocks.size(), options.blocks));
  std::vector<std::array<TileSet, kLevels>> sets;
  std::vector<float> samples;
  double raw = 0, coded = 0, encode_s = 0, decode_s = 0;
  for (const BlockId block : blocks) {
    BlockLevels levels = read_levels(source, geometry, block);
    const auto code = [&](Voxels& level) {
      std::string bytes;
      uint64_t sum = 0;
      for (int n = 0; n < 1000 && level.level == 0; ++n)
        samples.push_back(level.values[random() % level.values.size()]);
      encode_s += cpu_seconds([&] { sum = encode_level(level.box, level.values, bytes); });
      decode_s += cpu_seconds([&] { decode_level(level.box, sum, std::as_bytes(std::span(bytes)), level.values); });
      raw += sizeof(float) * level.values.size();
      coded += bytes.size();
      return TileSet(level.box, sum, std::move(bytes));
    };
    sets.push_back({code(levels[0]), code(levels[1]), code(levels[2]), code(levels[3])});
  }
  fmt::print("\n{}: stored in {:.3f} of its floats; coded at {:.1f} GB/s, checked and decoded at {:.1f}\n\n", name,
             coded / raw, raw / encode_s / 1e9, raw / decode_s / 1e9);
  std::erase_if(samples, [](float value) { return !std::isfinite(value); });
  std::ranges::sort(samples);
  const double low = samples[0.7 * samples.size()], high = samples[0.9995 * samples.size()];
  const std::vector<Transfer> transfers = samples.front() > 0
                                              ? usual_transfers(geometry, Scale::log, low, high)
                                              : usual_transfers(geometry, Scale::linear, samples.front(), high);
  fmt::print(
      "| transfer | level | tiles | and code | and bits | disk time | decoding, ms "
      "|\n|---|---|---|---|---|---|---|\n");
  for (size_t style = 0; style < transfers.size(); ++style) {
    const TileChooser chooser(geometry, overview_of(geometry, transfers[style]));
    for (Level level = 0; level < kLevels; ++level) {
      Reads reads;
      std::vector<float> values;
      for (size_t n = 0; n < blocks.size(); ++n) {
        const TileSet& set = sets[n][level];
        values.resize(set.index().grid().voxels().count());
        add_reads(options, set,
                  chooser.choose(set.index(), level, IndexBox::of(geometry.block_at(blocks[n])), {}, options.bits),
                  values, reads);
      }
      fmt::print("| {} | {} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.2f} |\n",
                 std::array{"layers", "opaque", "fog", "shells"}.at(style), int{level}, reads.raw / reads.tiles,
                 reads.raw / reads.coded, reads.raw / reads.rounded, reads.raw_s / reads.rounded_s,
                 1000 * reads.decode_s / reads.bricks);
    }
  }
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  dlvr::Options options;
  CLI::App app("Gives the factors by which tiles cut a holder's reading");
  app.add_option("files", options.files, ".npy files, in place of the synthetic volumes")->check(CLI::ExistingFile);
  app.add_option("--side", options.side, "Of the synthetic volumes");
  app.add_option("--block", options.block);
  app.add_option("--blocks", options.blocks, "How many are sampled");
  app.add_option("--bits", options.bits)->check(CLI::Range(dlvr::kFewestBits, dlvr::kEveryBit));
  app.add_option("--seed", options.seed);
  app.add_option("--disk-mb-per-s", options.disk_mb_per_s);
  app.add_option("--seek-ms", options.seek_ms);
  CLI11_PARSE(app, argc, argv);
  for (const auto& file : options.files) dlvr::report_on(options, file.filename(), *dlvr::open_npy(file));
  if (!options.files.empty()) return 0;
  for (const auto& [name, kind] : dlvr::synthetic_kinds())
    dlvr::report_on(options, name, *kind.make_source({options.side, options.side, options.side}, 0, 1));
}
