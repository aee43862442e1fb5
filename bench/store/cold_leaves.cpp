// Reads one level of every leaf of a mesh from a cold disk, as an overview does, in the order of a ranking.
//   cold_leaves_bench FOLDER [BLOCK]
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <random>

#include "common/base/time.h"
#include "holder/store/answers.h"

namespace dlvr {
namespace {

constexpr TimestepKey kTimestep{1, 0};

std::string full_split(int tiers) {
  std::string split = tiers > 0 ? "1" : "0";
  for (int n = 0; n < 8 && tiers > 0; ++n) split += full_split(tiers - 1);
  return split;
}

// In batches as large as a loader's.
std::vector<BlockKey> fill(Store& store, const BlockTree& tree) {
  std::minstd_rand random(1);
  std::vector<BlockKey> keys;
  while (keys.size() < tree.leaf_count()) {
    wire::PutBlocks batch;
    *batch.mutable_of() = to_wire(kTimestep);
    *batch.mutable_geometry() = to_wire(tree);
    std::string voxels;
    while (keys.size() < tree.leaf_count() && voxels.size() < kBatchBytes) {
      const auto id = static_cast<BlockId>(keys.size());
      std::vector<float> upload(tree.voxels_of(tree.leaf(id), 0, kUploadMargin).count());
      for (float& value : upload) value = std::uniform_real_distribution<float>(1, 2)(random);
      keys.push_back({kTimestep, id, add_block(batch, voxels, id, make_levels(tree, id, upload))});
    }
    put_blocks(store, batch, std::as_bytes(std::span(voxels)), [] {});
  }
  std::ranges::shuffle(keys, random);
  return keys;
}

void forget_pages(const std::filesystem::path& folder) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const int file = ::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    ::close(file);
  }
}

void time_reads(Store& store, std::span<const BlockKey> keys, Level level, const char* state) {
  rusage before{}, after{};
  ::getrusage(RUSAGE_SELF, &before);
  const Time began = Clock::now();
  for (const BlockKey& key : keys) store.open_tiles(key, level);
  const double us_each = 1e6 * to_seconds(Clock::now() - began) / static_cast<double>(keys.size());
  ::getrusage(RUSAGE_SELF, &after);
  fmt::print("level {}, {}: {:6.1f} us a leaf, {:5} waits for the disk, {:6.1f} MB read\n", level, state, us_each,
             after.ru_nvcsw - before.ru_nvcsw, 512e-6 * static_cast<double>(after.ru_inblock - before.ru_inblock));
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  if (argc < 2) return fmt::print(stderr, "usage: cold_leaves_bench FOLDER [BLOCK]\n"), 2;
  const std::filesystem::path folder = std::filesystem::path(argv[1]) / "cold-leaves";
  const int block = argc > 2 ? std::atoi(argv[2]) : 32;
  {
    Store store({.dir = folder});
    const std::vector<BlockKey> keys = fill(store, BlockTree::parse({{block, block, block}, block}, full_split(4)));
    fmt::print("{} leaves of {} voxels a side\n", keys.size(), block);
    for (Level level = kCoarsest; level > 0; --level) {
      forget_pages(folder);
      time_reads(store, keys, level, "cold");
      time_reads(store, keys, level, "warm");
    }
  }
  std::filesystem::remove_all(folder);
}
