// Holds the score against the truth: docs/score.md explains the columns.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include <chrono>

#include "plans.h"
#include "source/synthetic.h"
#include "truth.h"
#include "views.h"

namespace dlvr {
namespace {

double psnr(double squared_error) { return std::min(48.0, 10 * std::log10(255 * 255 / squared_error)); }

double rank_ms(const Ranker& ranker, const View& view) {
  const auto start = std::chrono::steady_clock::now();
  ranker.rank(view);
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

// Prints one row, and returns how far the score falls short of the true order.
double judge(const LoadedVolume& volume, const NamedView& named, double share_of_effort) {
  const View& view = named.view;
  const Ranker ranker(volume.geometry, volume.summaries);
  const double cold_ms = rank_ms(ranker, view);
  const double warm_ms = std::min({rank_ms(ranker, view), rank_ms(ranker, view), rank_ms(ranker, view)});
  const Ranking predicted = ranker.rank(view), measured = measure_blocks(volume, view, predicted);
  const Ranking ideal = order_by_error(measured, share_of_effort);

  const auto draw = [&](const Ranking& ranking, const Cuts& cuts) {
    std::vector<Level> levels(volume.summaries.size(), kMissing);
    for (size_t place = 0; place < ranking.size(); ++place) levels[ranking[place].id] = level_at(cuts, place);
    return draw_picture(volume, view, levels);
  };
  const size_t count = measured.size();
  const Picture finest = draw(measured, {count, count, count});
  const auto error_of = [&](const Ranking& ranking, const Cuts& cuts) {
    return mean_squared_error(draw(ranking, cuts), finest);
  };
  const Cuts cuts = best_cuts(measured, share_of_effort), all_level_1{0, count, count};
  const double scored = error_of(measured, cuts), best = error_of(ideal, best_cuts(ideal, share_of_effort));
  const double level_1 = error_of(measured, all_level_1), level_3 = error_of(measured, {});

  fmt::print(
      "| {:15} | {:6} | {:7.1f} | {:5.1f} | {:5.1f} | {:+6.1f} | {:+6.1f} | {:+6.1f} | {:6.2f} | {:6.2f} | {:6.2f} | "
      "{:5.1f} | "
      "{:5.1f} |\n",
      named.name, count, psnr(level_1), psnr(scored), psnr(best),
      psnr(level_1) - psnr(summed_error(predicted, all_level_1)), psnr(level_3) - psnr(summed_error(predicted, {})),
      psnr(scored) - psnr(summed_error(predicted, cuts)),
      ratio_of_sums(predicted, measured, [](const RankedBlock& block) { return block.effort[0]; }),
      ratio_of_sums(predicted, measured, [](const RankedBlock& block) { return block.effort[kCoarsest]; }),
      ratio_of_sums(predicted, measured, [](const RankedBlock& block) { return block.pixels; }), cold_ms, warm_ms);
  std::fflush(stdout);
  return psnr(best) - psnr(scored);
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  std::string kind = "nova";
  int side = 1024, block = 32, image = 1024, threads = 8;
  uint32_t seed = 1;
  double share_of_effort = 0.5;
  CLI::App app("Compares the score's order with the order by true error, at equal effort");
  app.option_defaults()->always_capture_default();
  app.add_option("--volume", kind)->check(CLI::IsMember(dlvr::synthetic_kinds()));
  app.add_option("--side", side, "Of the volume")->check(CLI::Range(16, 2048));
  app.add_option("--seed", seed, "Of the volume");
  app.add_option("--block", block)->check(CLI::IsMember({16, 32, 64, 128, 256}));
  app.add_option("--image", image, "Its side")->check(CLI::IsMember({64, 128, 256, 512, 1024}));
  app.add_option("--effort", share_of_effort, "From that of level 3 (0) to that of level 0 (1)")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const dlvr::LoadedVolume volume(*dlvr::synthetic_kinds().at(kind).make_source({side, side, side}, 0, seed), block,
                                  threads);
  fmt::print("{} {}, blocks of {}: {:.2f} ms to summarize one\n", kind, side, block, volume.summarize_ms);
  fmt::print(
      "| view            | blocks | level 1 | score | truth | bias 1 | bias 3 |   bias | work 0 | work 3 | pixels |  "
      "cold |  "
      "warm |\n");
  const auto views = dlvr::make_views(kind, side, image);
  double shortfall = 0;
  for (const dlvr::NamedView& view : views) shortfall += dlvr::judge(volume, view, share_of_effort);
  fmt::print("mean shortfall: {:.2f} dB\n", shortfall / views.size());
}
