// Holds the expected loss by fewer bits against the truth.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include <cmath>

#include "rounding.h"

int main(int argc, char** argv) {
  dlvr::RoundingTrial trial;
  std::vector<std::string> fields;
  CLI::App app("Draws random views with fewer bits, and compares their errors with the expected ones");
  app.option_defaults()->always_capture_default();
  app.add_option("fields", fields)->required()->check(CLI::IsMember(dlvr::rounded_fields()));
  app.add_option("--side", trial.side, "Of the volume")->check(CLI::Range(16, 2048));
  app.add_option("--seed", trial.seed, "Of the volume and the views");
  app.add_option("--block", trial.block)->check(CLI::IsMember({16, 32, 64, 128, 256}));
  app.add_option("--image", trial.image, "Its side")->check(CLI::IsMember({64, 128, 256, 512, 1024}));
  app.add_option("--views", trial.views)->check(CLI::PositiveNumber);
  app.add_option("--threads", trial.threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const auto db = [](double error) { return 10 * std::log10(255 * 255 / (error + 1e-5)); };
  fmt::print("| field | view | bits | expected, dB | drawn, dB |\n|---|---|---|---|---|\n");
  for (const std::string& field : fields) {
    for (const auto& [view, bits, expected, drawn] : measure_rounding(dlvr::rounded_fields().at(field), trial))
      fmt::print("| {} | {} | {} | {:.1f} | {:.1f} |\n", field, view, bits, db(expected), db(drawn));
  }
}
