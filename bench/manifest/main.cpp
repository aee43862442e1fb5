// Times writing the manifest of 30,000 blocks, beside the JSON library, and shows how small each text packs.
#include <fmt/core.h>
#include <zlib.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "common/base/time.h"
#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

constexpr int kBlocks = 30'000, kRuns = 21;

// Scores fall through eight decades.
Manifest large_manifest() {
  Manifest manifest;
  manifest.ids.resize(kBlocks);
  std::iota(manifest.ids.begin(), manifest.ids.end(), 0);
  std::ranges::shuffle(manifest.ids, std::mt19937(1));
  for (int n = 0; n < kBlocks; ++n) {
    manifest.scores.push_back(std::pow(10.0f, -8.0f * static_cast<float>(n) / kBlocks));
    manifest.levels.push_back(static_cast<Level>(kLevels * n / kBlocks));
  }
  return manifest;
}

std::string with_the_library(const Manifest& manifest) {
  return dump({{"request", to_json(manifest.request)},
               {"blocks", {{"id", manifest.ids}, {"score", manifest.scores}, {"level", manifest.levels}}}});
}

void measure(const char* name, std::string (*write)(const Manifest&)) {
  const Manifest manifest = large_manifest();
  std::string text;
  std::vector<double> times_ms;
  for (int run = 0; run < kRuns; ++run) {
    const Time start = Clock::now();
    text = write(manifest);
    times_ms.push_back(1000 * to_seconds(Clock::now() - start));
  }
  std::ranges::sort(times_ms);
  uLongf packed_bytes = compressBound(text.size());
  std::vector<Bytef> packed(packed_bytes);
  compress2(packed.data(), &packed_bytes, reinterpret_cast<const Bytef*>(text.data()), text.size(), Z_BEST_SPEED);
  fmt::print("{}: {:.2f} ms, {} kB, {} kB packed\n", name, times_ms[kRuns / 2], text.size() / 1000,
             packed_bytes / 1000);
}

}  // namespace
}  // namespace dlvr

int main() {
  dlvr::measure("to_json_text", dlvr::to_json_text);
  dlvr::measure("the JSON library", dlvr::with_the_library);
}
