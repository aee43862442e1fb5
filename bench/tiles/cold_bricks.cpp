// What a holder's processor needs for a large brick that it draws once: to decode its tiles, and to cast its rays.
#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include <random>

#include "common/base/huge_pages.h"
#include "common/base/machine.h"
#include "common/tiles/coded_level.h"
#include "common/tiles/tile_chooser.h"
#include "holder/drawing/tile_source.h"
#include "image/render/caster.h"
#include "tools/bench/traffic.h"
#include "tools/source/npy.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

constexpr std::array kVoxelsPerPixel{1, 2, 4, 8, 16};

struct Block {
  IndexBox place;
  TileSet tiles;
};

std::vector<Block> sample_blocks(const VolumeSource& source, const Geometry& geometry, size_t count) {
  std::vector<BlockId> ids(geometry.block_count());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::shuffle(ids, std::mt19937_64(count));
  const auto code = [&](BlockId id) -> Block {
    const Voxels level = std::move(read_levels(source, geometry, id)[0]);
    std::string bytes;
    const uint64_t sum = encode_level(level.box, level.values, bytes);
    return {IndexBox::of(geometry.block_at(id)), {level.box, sum, std::move(bytes)}};
  };
  std::vector<Block> blocks;
  std::ranges::transform(std::span(ids).first(std::min(count, ids.size())), std::back_inserter(blocks), code);
  return blocks;
}

double cpu_ms() { return 1000 * to_seconds(cpu_time(CLOCK_THREAD_CPUTIME_ID)); }

// The means over the blocks in which the view needs anything.
void report_on(const Geometry& geometry, const View& view, std::span<const Block> blocks, std::vector<float>& memory) {
  const TileChooser chooser(geometry, view);
  const std::shared_ptr<const Optics> optics = make_optics(view.transfer);
  double decoding_ms = 0, drawing_ms = 0, count = 0, effort = 0;
  Stripe stripe;
  for (const auto& [place, tiles] : blocks) {
    const double began = cpu_ms();
    const TileSelection chosen = chooser.choose(tiles.index(), 0, place);
    const IndexBox box = tiles.index().crop_to(chosen);
    if (box.count() == 0) continue;
    const auto brick =
        std::make_shared<Brick>(geometry, Voxels{0, box, std::move(memory)}, tile_source(tiles, chosen, box));
    const double decoded = cpu_ms();
    const Caster caster(geometry, view, optics, {place, {brick}});
    for (int index = 0; index < stripe_count(view.height); ++index) effort += caster.draw(index, false, stripe);
    decoding_ms += decoded - began, drawing_ms += cpu_ms() - decoded, ++count;
    memory = std::move(brick->voxels.values);
  }
  fmt::print(" {:.1f} + {:.1f} ({:.1f}) |", decoding_ms / count, drawing_ms / count, effort / count / 1e6);
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  int side = 512;
  size_t count = 8;
  std::filesystem::path file;
  CLI::App app("Gives the milliseconds of decoding + drawing (and the millions of effort) for a block of 256³");
  app.add_option("file", file, "A supernova's .npy file, in place of the synthetic one")->check(CLI::ExistingFile);
  app.add_option("--side", side, "Of the synthetic volume")->check(CLI::Range(256, kMaxImageSide));
  app.add_option("--blocks", count, "How many are sampled");
  CLI11_PARSE(app, argc, argv);
  const auto source =
      file.empty() ? synthetic_kinds().at("nova").make_source({side, side, side}, 0, 1) : open_npy(file);
  const Geometry geometry{source->shape(), 256};
  const std::vector<Block> blocks = sample_blocks(*source, geometry, count);
  fmt::print("| voxels a pixel | {} |\n|---|---|---|---|---|---|\n", fmt::join(kVoxelsPerPixel, " | "));
  std::vector<float> memory;
  reserve_huge(memory, size_t{260} * 260 * 260);
  memory.resize(memory.capacity());
  for (size_t n = 0; const Transfer& transfer : usual_transfers(geometry, Scale::log, 0.02, 50)) {
    fmt::print("| {} |", std::array{"layers", "opaque", "fog", "shells"}.at(n++));
    for (const int voxels : kVoxelsPerPixel) {
      View view = overview_of(geometry, transfer);
      view.width = view.height = geometry.shape[0] / voxels;
      report_on(geometry, view, blocks, memory);
    }
    fmt::print("\n");
  }
}
