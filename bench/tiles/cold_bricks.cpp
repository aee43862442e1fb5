// What a holder's processor needs for a block that it draws once: to read its tiles, decode them, and cast its rays.
// It runs the holder's own code, with no cache but the system's.
#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <hwy/targets.h>

#include <random>

#include "common/base/machine.h"
#include "common/base/parallel.h"
#include "common/tiles/coded_level.h"
#include "common/view/bits.h"
#include "holder/drawing/task_renderer.h"
#include "tools/bench/traffic.h"
#include "tools/source/npy.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

void store_some_blocks(const VolumeSource& source, const Geometry& geometry, size_t count, Store& store) {
  std::vector<BlockId> ids(geometry.block_count());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::shuffle(ids, std::mt19937_64(count));
  // The supernova leaves the corners empty.
  const Box all = geometry.bounds_of(geometry.grid());
  std::ranges::stable_partition(ids, [&](BlockId id) {
    const Box box = geometry.bounds_of(IndexBox::of(geometry.block_at(id)));
    return length(box.min + box.max - all.min - all.max) < 0.84 * (all.max[0] - all.min[0]);
  });
  for_each_in_parallel(std::min(count, ids.size()), 4, [&](size_t n) {
    std::array<std::string, kLevels> coded;
    NewItem item{.item = {.id = ids[n]}, .coded = true};
    for (const Voxels& level : read_levels(source, geometry, ids[n])) {
      item.item.checksums[level.level] = encode_level(level.box, level.values, coded[level.level]);
      item.levels[level.level] = std::as_bytes(std::span(coded[level.level]));
    }
    store.put({}, geometry, {&item, 1}, Time(), [] {});
  });
}

class Holder {
 public:
  explicit Holder(Store& store) : store_(store), reader_(store, cache_) {}

  // The means over the blocks of which the view needs any voxels.
  std::string costs_of(const std::shared_ptr<const Subject>& subject, Level level, int bits) {
    std::array<double, 3> sums{};
    double count = 0, bytes = 0;
    for (const BlockKey& block : store_.blocks()) {
      const Task task{.scenes = {{IndexBox::of(subject->geometry.block_at(block.block))}},
                      .levels = std::make_shared<const std::vector<Level>>(1, level),
                      .fingerprints = {block.fingerprint},
                      .stripes = ~StripeMask{0},
                      .end_stripe = stripe_count(subject->view.height),
                      .bits = bits};
      Slice slice{std::make_shared<Job>(0, 0, subject, task), task.stripes};
      renderer_.learn_optics(slice);
      lap_ms();
      const Fetch& fetch = read(slice.job);
      if (fetch.state.decoded_bytes == 0) continue;
      bytes += fetch.bytes_read, ++count;
      sums[0] += lap_ms();
      renderer_.prepare(slice);
      sums[1] += lap_ms();
      renderer_.draw(slice);
      slice = {};
      sums[2] += lap_ms();
    }
    return fmt::format("{:.1f} | {:.2f} | {:.2f} | {:.2f} | {:.2f}", bytes / count / 1e6, sums[0] / count,
                       sums[1] / count, sums[2] / count, (sums[0] + sums[1] + sums[2]) / count);
  }

 private:
  const Fetch& read(const std::shared_ptr<Job>& job) {
    constexpr double kSpeed = 3e8;
    fetcher_.provide_for(*job);
    Fetch& fetch = job->fetches.at(0);
    while (!fetch.state.is_loaded()) {
      ReadStep step = fetcher_.start(job, fetch, kSpeed);
      reader_.read(step);
      if (step.failure) throw std::runtime_error("cannot read a block");
      fetcher_.finish(step, kSpeed, Time());
    }
    return fetch;
  }

  double lap_ms() {
    const Duration before = std::exchange(cpu_, cpu_time(CLOCK_THREAD_CPUTIME_ID));
    return 1000 * to_seconds(cpu_ - before);
  }

  Store& store_;
  BrickCache cache_{0};
  BrickReader reader_;
  TaskRenderer renderer_{reader_};
  Fetcher fetcher_{cache_, std::bind_front(&BrickReader::look_up, &reader_)};
  Duration cpu_{};
};

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  int side = 8192, pixels = 1024, block = 256;
  size_t count = 16;
  std::vector<int> levels{0, 1}, all_bits{4, kEveryBit};
  std::filesystem::path dir, file;
  CLI::App app("Gives the milliseconds of one core for a cold block of an overview");
  app.add_option("dir", dir, "For the blocks. Those of an earlier run are used again")->required();
  app.add_option("file", file, "A supernova's .npy file, in place of the synthetic one")->check(CLI::ExistingFile);
  app.add_option("--side", side, "Of the synthetic volume")->check(CLI::Range(256, 16384));
  app.add_option("--block", block, "A block's edge")->check(CLI::IsMember({64, 128, 256}));
  app.add_option("--blocks", count, "How many are sampled");
  app.add_option("--pixels", pixels, "Along the picture's side")->check(CLI::Range(1, kMaxImageSide));
  app.add_option("--levels", levels)->check(CLI::Range(0, kLevels - 1));
  app.add_option("--bits", all_bits)->check(CLI::Range(kFewestBits, kEveryBit));
  app.add_flag_callback("--avx2", [] { hwy::DisableTargets(HWY_AVX2 - 1); }, "Use no wider vectors than AVX2's");
  CLI11_PARSE(app, argc, argv);
  const auto source =
      file.empty() ? synthetic_kinds().at("nova").make_source({side, side, side}, 0, 1) : open_npy(file);
  const Geometry geometry{source->shape(), block};
  Store store({dir});
  if (store.blocks().empty()) store_some_blocks(*source, geometry, count, store);
  Holder holder(store);
  fmt::print("| view | level | bits | MB | reading | decoding | drawing | all |\n|---|---|---|---|---|---|---|---|\n");
  for (size_t n = 0; const Transfer& transfer : usual_transfers(geometry, Scale::log, 0.02, 50)) {
    View view = overview_of(geometry, transfer);
    view.width = view.height = pixels;
    const auto subject = std::make_shared<const Subject>(TimestepKey(), geometry, view);
    const char* name = std::array{"layers", "opaque", "fog", "shells"}.at(n++);
    for (const int level : levels) {
      for (const int bits : all_bits) {
        holder.costs_of(subject, level, bits);  // So that it has the memory of a holder that has been running.
        fmt::print("| {} | {} | {} | {} |\n", name, level, bits, holder.costs_of(subject, level, bits));
      }
    }
  }
}
