// How much faster many threads draw one block than a single thread does, and how much the machine allows.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include "common/base/check.h"
#include "crew.h"
#include "workbench.h"

namespace dlvr {
namespace {

bool is_same(const Stripe& a, const Stripe& b) {
  return a.first_column == b.first_column &&
         std::ranges::equal(std::as_bytes(std::span(a.quads)), std::as_bytes(std::span(b.quads)));
}

void compare(const Geometry& geometry, const View& view, const Scene& scene, int threads, int runs) {
  Crew single(1), crew(threads);
  std::vector<Stripe> expected;
  std::vector<std::vector<Stripe>> frames(threads);
  std::vector<double> one_ms, gains, ceilings;
  for (int run = -1; run < runs; ++run) {
    const double one = time_ms([&] { single.draw(geometry, view, scene, expected); });
    const double apart = time_ms([&] { crew.draw_each(geometry, view, scene, frames); });
    const double together = time_ms([&] { crew.draw(geometry, view, scene, frames[0]); });
    DLVR_CHECK(std::ranges::equal(frames[0], expected, is_same));
    if (run < 0) continue;
    one_ms.push_back(one), gains.push_back(one / together), ceilings.push_back(threads * one / apart);
  }
  fmt::print("{:8.1f}{:7.1f}{:7.1f}{:9.1f}\n", median(one_ms), median(gains), std::ranges::min(gains),
             median(ceilings));
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  using namespace dlvr;
  CLI::App app("Prints the median and worst gain of threads that share a frame, and that of threads with one each.");
  Workbench bench(256);
  bench.views = {"overview", "zoom"};
  bench.transfers = {"fog", "shells"};
  bench.add_options(app);
  int threads = 16, runs = 9;
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_option("--runs", runs)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const auto source = bench.open();
  const Geometry geometry{source->shape(), 256};
  validate(geometry);
  const Scene scene = whole_scene(geometry, read_voxels(*source, {{}, geometry.shape}));
  fmt::print("view     transfer   one_ms   gain  worst  ceiling\n");
  for (const std::string& view : bench.views) {
    for (const std::string& transfer : bench.transfers) {
      fmt::print("{:9}{:9}", view, transfer);
      compare(geometry, bench.view(view, transfer, geometry.shape[0]), scene, threads, runs);
    }
  }
}
