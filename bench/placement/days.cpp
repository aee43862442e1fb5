// Prints what becomes of the blocks, day by day, when part of a fleet leaves every night.
#include "tools/days/days.h"

#include <CLI/CLI.hpp>
#include <fmt/core.h>

int main(int argc, char** argv) try {
  dlvr::DaysScenario scenario;
  CLI::App program("Simulate days in the life of a loaned fleet");
  program.option_defaults()->always_capture_default();
  program.add_option("--seed", scenario.seed);
  program.add_option("--holders", scenario.holders)->check(CLI::Range(30, 30000));
  program.add_option("--groups", scenario.groups)->check(CLI::Range(3, 30));
  program.add_option("--days", scenario.days)->check(CLI::Range(1, 365));
  program.add_option("--timesteps", scenario.timesteps)->check(CLI::Range(1, 120));
  program.add_option("--part-time-share", scenario.part_time_share)->check(CLI::Range(0.0, 1.0));
  program.add_flag("--by-groups", scenario.by_groups, "Whole groups are part-time");
  program.add_flag("--declared", scenario.declared, "Their owners say so");
  program.add_option("--deaths", scenario.deaths, "Each holder's chance in a day");
  program.add_option("--outages", scenario.outages, "The same, for up to six hours");
  program.add_flag("--loads", scenario.loads, "Save a small timestep every noon and midnight");
  program.add_flag("!--no-learning", scenario.learns);
  program.add_flag("!--no-keeping", scenario.keeps_returned, "Drop copies that come back");
  program.add_flag("!--one-steady-home", scenario.wants_second_steady_home);
  CLI11_PARSE(program, argc, argv);

  fmt::print("day     % of blocks, at worst    |            % of all copies            | known as  blocks with\n");
  fmt::print(
      "      unreadable  with one copy  | copied reinstated dropped on leavers  | part-time a dead home  unsafe\n");
  for (int number = 0; const dlvr::DayFigures& day : dlvr::simulate_days(scenario)) {
    const auto of_blocks = [&](uint64_t count) { return 100.0 * static_cast<double>(count) / day.blocks; };
    const auto of_copies = [&](uint64_t count) { return of_blocks(count) / 3; };
    fmt::print("{:>3} {:>12.3f} {:>14.2f}  | {:>6.2f} {:>10.2f} {:>7.2f} {:>10.1f}  | {:>9} {:>11} {:>7}\n", ++number,
               of_blocks(day.most_unreadable), of_blocks(day.most_with_one_copy), of_copies(day.copied),
               of_copies(day.reinstated), of_copies(day.dropped), of_copies(day.on_leavers), day.part_time_holders,
               day.short_by_deaths, day.unsafe);
  }
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
