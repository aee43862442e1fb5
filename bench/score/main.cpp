// Holds the score against the truth: journal/figures-of-the-parts.md explains the columns.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include <chrono>
#include <map>

#include "../figures.h"
#include "plans.h"
#include "tools/source/synthetic.h"
#include "truth.h"
#include "views.h"

namespace dlvr {
namespace {

double rank_ms(const Ranker& ranker, const View& view) {
  const auto start = std::chrono::steady_clock::now();
  ranker.rank(view);
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

// Of one plan, in dB.
struct Verdict {
  double miss = 0;       // Its true squared error, over the predicted one.
  double shortfall = 0;  // Against the order by true error, at the same effort.
};

// Prints one row.
Verdict judge(const LoadedVolume& volume, const NamedView& named, double aim_db) {
  const View& view = named.view;
  const Ranker ranker(volume.geometry, volume.summaries);
  const double cold_ms = rank_ms(ranker, view);
  const double warm_ms = std::min({rank_ms(ranker, view), rank_ms(ranker, view), rank_ms(ranker, view)});
  const Ranking predicted = ranker.rank(view), measured = measure_blocks(volume, view, predicted);

  const Picture finest = draw_picture(volume, view, predicted, kAllFinest);
  const auto drawn_db = [&](const Ranking& ranking, const Cuts& cuts) {
    return psnr(mean_squared_error(draw_picture(volume, view, ranking, cuts), finest));
  };
  const Cuts cuts = cuts_to_reach(predicted, error_at_psnr(aim_db));
  const double share = share_of_effort(measured, cuts);
  const Ranking ideal = order_by_error(measured, share);
  const double expected = psnr(summed_error(predicted, cuts)), drawn = drawn_db(predicted, cuts);
  const double best = drawn_db(ideal, best_cuts(ideal, share));
  const double least_share = share_of_effort(ideal, cuts_to_reach(ideal, summed_error(measured, cuts)));
  const auto work = [&](Level level) {
    return summed_effort(predicted, level) / measure_effort(volume, view, predicted, level);
  };

  fmt::print(
      "| {:15} | {:6} | {:8.1f} | {:5.1f} | {:5.1f} | {:5.2f} | {:5.2f} | {:6.2f} | {:6.2f} | {:6.2f} | {:4.1f} | "
      "{:4.1f} |\n",
      named.name, measured.size(), expected, drawn, best, share, least_share, work(0), work(kCoarsest),
      ratio_of_sums(predicted, measured, [](const RankedBlock& block) { return block.pixels; }), cold_ms, warm_ms);
  std::fflush(stdout);
  return {expected - drawn, best - drawn};
}

void print_summary(const std::string& name, const std::vector<Verdict>& verdicts) {
  Verdict sum;
  for (const Verdict& verdict : verdicts) sum = {sum.miss + verdict.miss, sum.shortfall + verdict.shortfall};
  const auto [least, most] = std::ranges::minmax(verdicts, {}, &Verdict::miss);
  fmt::print("{:7} miss {:+.1f} dB ({:+.1f} to {:+.1f}), shortfall {:.1f} dB\n", name, sum.miss / verdicts.size(),
             least.miss, most.miss, sum.shortfall / verdicts.size());
}

}  // namespace
}  // namespace dlvr

int main(int argc, char** argv) {
  std::string kind = "nova", figure = "plain";
  int side = 1024, block = 32, image = 1024, count = 24, threads = 8;
  uint32_t seed = 1;
  double aim_db = 40;
  CLI::App app("Draws the plans that the score expects to reach a PSNR, and compares them with the truth");
  app.option_defaults()->always_capture_default();
  app.add_option("--volume", kind)->check(CLI::IsMember(dlvr::synthetic_kinds()));
  app.add_option("--figure", figure)->check(CLI::IsMember(dlvr::kFigures));
  app.add_option("--side", side, "Of the volume")->check(CLI::Range(16, 2048));
  app.add_option("--seed", seed, "Of the volume and the views");
  app.add_option("--block", block)->check(CLI::IsMember({16, 32, 64, 128, 256}));
  app.add_option("--image", image, "Its side")->check(CLI::IsMember({64, 128, 256, 512, 1024}));
  app.add_option("--views", count)->check(CLI::PositiveNumber);
  app.add_option("--psnr", aim_db, "What each plan aims for, in dB")->check(CLI::Range(10.0, 48.0));
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const dlvr::LoadedVolume volume(*dlvr::synthetic_kinds().at(kind).make_source({side, side, side}, 0, seed), block,
                                  threads);
  fmt::print("{} {}, blocks of {}: {:.2f} ms to summarize one\n", kind, side, block, volume.summarize_ms);
  fmt::print(
      "| view            | blocks | expected | drawn | truth | spent | least | work 0 | work 3 | pixels | cold | warm "
      "|\n");
  std::map<std::string, std::vector<dlvr::Verdict>> by_transfer;
  for (dlvr::NamedView& view : dlvr::random_views(kind, side, image, seed, count)) {
    view.view = dlvr::as_figure(view.view, figure, side);
    by_transfer[view.name.substr(view.name.find(' ') + 1)].push_back(dlvr::judge(volume, view, aim_db));
  }
  for (const auto& [name, verdicts] : by_transfer) dlvr::print_summary(name, verdicts);
}
