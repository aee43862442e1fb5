// Times a holder's reading of 64 MB bricks from the system's cache: whole into fresh memory, and in steps.
#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "holder/bricks.h"
#include "holder/throttle.h"
#include "protocol/convert.h"
#include "store/answers.h"

namespace dlvr {
namespace {

constexpr int kReads = 30;
constexpr size_t kStepBytes = 8 << 20;
const Geometry kGeometry{{768, 768, 768}, 256};

BlockKey put_block(Store& store, const Index3& at) {
  const BlockId block = kGeometry.block_id(at);
  const std::vector<float> upload(kGeometry.voxels_of(IndexBox::of(at), 0, kUploadMargin).count(), 1);
  wire::PutBlocks batch;
  std::string voxels;
  *batch.mutable_geometry() = to_wire(kGeometry);
  const Fingerprint fingerprint = add_block(batch, voxels, block, make_levels(kGeometry, block, upload));
  put_blocks(store, batch, std::as_bytes(std::span(voxels)), [] {});
  return {{}, block, fingerprint};
}

double cpu_ms(const std::function<void()>& work) {
  const Duration start = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  work();
  return 1000 * to_seconds(cpu_time(CLOCK_THREAD_CPUTIME_ID) - start);
}

void time_reads(const char* name, Store& store, const BlockKey& block) {
  Shelf shelf(1 << 30);
  BrickReader reader(store, shelf);
  const BrickKey key = brick_of(block, 0);
  double whole_ms = 0, steps_ms = 0, last_step_ms = 0;
  for (int n = 0; n <= kReads; ++n) {
    if (n == 1) whole_ms = steps_ms = last_step_ms = 0;  // The first read leaves the spare memory.
    whole_ms += cpu_ms([&] { make_brick(kGeometry, store.read(block, 0)); });
    const auto fetch = std::make_shared<Fetch>(key, kGeometry, brick_bytes(kGeometry, key));
    while (fetch->bytes_read < fetch->bytes) {
      ReadStep step{fetch, std::min(kStepBytes, fetch->bytes - fetch->bytes_read)};
      const double step_ms = cpu_ms([&] { reader.read(step); });
      fetch->bytes_read += step.bytes;
      steps_ms += step_ms;
      if (step.loaded) last_step_ms += step_ms;
    }
  }
  fmt::print("{} block, ms of CPU: {:.1f} whole into fresh memory, {:.1f} in steps, of which the last takes {:.1f}\n",
             name, whole_ms / kReads, steps_ms / kReads, last_step_ms / kReads);
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  std::filesystem::path dir;
  CLI::App app("Times a holder's reading of large bricks");
  app.add_option("dir", dir, "A new folder, deleted afterwards")->required()->check(CLI::NonexistentPath);
  CLI11_PARSE(app, argc, argv);
  dlvr::Store store(dlvr::StoreOptions{dir});
  dlvr::time_reads("inner", store, dlvr::put_block(store, {1, 1, 1}));
  dlvr::time_reads("corner", store, dlvr::put_block(store, {0, 0, 0}));
  std::filesystem::remove_all(dir);
}
