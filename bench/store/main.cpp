// Times many holders' stores on one disk: puts in batches, reads, and a start.
#include <CLI/CLI.hpp>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <ctime>
#include <thread>

#include "common/protocol/convert.h"
#include "holder/store/answers.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

struct Options {
  fs::path dir;
  int holders = 200, blocks = 48, batch = 8, edge = 32;
};

struct Timing {
  double wall_s, cpu_s;
};

Timing timed(const std::function<void()>& work) {
  const Time start = Clock::now();
  const std::clock_t cpu_start = std::clock();
  work();
  return {to_seconds(Clock::now() - start), static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC};
}

// A batch of blocks from inside the volume. Each round puts it as another timestep.
size_t fill_batch(const Options& options, wire::PutBlocks& batch, std::string& voxels) {
  const Geometry geometry{{(options.batch + 2) * options.edge, 3 * options.edge, 3 * options.edge}, options.edge};
  *batch.mutable_geometry() = to_wire(geometry);
  for (int x = 1; x <= options.batch; ++x) {
    const std::vector<float> upload(geometry.voxels_of(IndexBox::of({x, 1, 1}), 0, kUploadMargin).count(), x);
    const BlockId block = geometry.block_id({x, 1, 1});
    add_block(batch, voxels, block, make_levels(geometry, block, upload));
  }
  return voxels.size();
}

void time_puts(const Options& options) {
  wire::PutBlocks batch;
  std::string voxels;
  const int rounds = options.blocks / options.batch;
  const double megabytes = fill_batch(options, batch, voxels) / 1e6 * rounds * options.holders;
  const auto fill_store = [&](int holder) {
    Store store(StoreOptions{options.dir / std::to_string(holder)});
    wire::PutBlocks own = batch;
    for (int round = 0; round < rounds; ++round) {
      own.mutable_of()->set_timestep(round);
      put_blocks(store, own, std::as_bytes(std::span(voxels)), [] {});
    }
  };
  const auto [wall_s, cpu_s] = timed([&] {
    std::vector<std::jthread> threads;
    threads.reserve(options.holders);
    for (int holder = 0; holder < options.holders; ++holder) threads.emplace_back(fill_store, holder);
  });
  fmt::print("put: {:.0f} MB at {:.0f} MB/s, {:.2f} ms of CPU a MB\n", megabytes, megabytes / wall_s,
             1e3 * cpu_s / megabytes);
}

void evict_from_page_cache(const fs::path& dir) {
  for (const auto& entry : fs::directory_iterator(dir)) {
    const int fd = open(entry.path().c_str(), O_RDONLY);
    posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    close(fd);
  }
}

void time_start_and_reads(const fs::path& dir) {
  evict_from_page_cache(dir);
  std::optional<Store> store;
  const double start_s = timed([&] { store.emplace(StoreOptions{dir}); }).wall_s;
  const std::vector<BlockKey> keys = store->blocks();
  fmt::print("cold start with {} blocks: {:.3f} s\n", keys.size(), start_s);
  for (Level level = 0; level < kLevels; ++level) {
    const auto read_all = [&] {
      for (const BlockKey& key : keys) store->read(key, level);
    };
    const double cold_s = timed(read_all).wall_s, warm_s = timed(read_all).wall_s;
    fmt::print("read level {}: {:.1f} us cold, {:.1f} us from the page cache\n", int{level}, 1e6 * cold_s / keys.size(),
               1e6 * warm_s / keys.size());
  }
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  dlvr::Options options;
  CLI::App app("Times holders' stores on one disk");
  app.add_option("dir", options.dir, "A new folder, deleted afterwards")->required()->check(CLI::NonexistentPath);
  app.add_option("--holders", options.holders)->check(CLI::PositiveNumber);
  app.add_option("--blocks", options.blocks, "On each holder")->check(CLI::PositiveNumber);
  app.add_option("--batch", options.batch, "Blocks in a put")->check(CLI::PositiveNumber);
  app.add_option("--edge", options.edge, "Of a block, in voxels");
  CLI11_PARSE(app, argc, argv);
  dlvr::time_puts(options);
  dlvr::time_start_and_reads(options.dir / "0");
  std::filesystem::remove_all(options.dir);
}
