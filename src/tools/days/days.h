// Days and weeks in the life of a loaned fleet, with the real decisions of placement and repair, on a virtual clock.
// It knows no frames, regions or catalog. In each half hour a holder can send one block and receive one. So the default
// fleet's links carry its data in 33 hours, as 100 Mbit/s carry 1.5 TB.
#pragma once

#include <cstdint>
#include <vector>

namespace dlvr {

struct DaysScenario {
  uint64_t seed = 1;
  int holders = 3000, groups = 6;
  int days = 7;        // From Monday noon.
  int timesteps = 2;   // That are there at the start.
  int grid_edge = 32;  // Of those, in blocks.

  double part_time_share = 1.0 / 3;  // They leave at about 18:00, and return at about 8:00 on the next weekday.
  bool by_groups = false;            // Whole groups are part-time, and not some holders of each.
  bool declared = false;             // Their owners say so.

  // Each holder's chances in a day. A dead one's successor joins at once, and an outage lasts up to six hours.
  double deaths = 0, outages = 0;
  bool loads = false;  // A small timestep is saved every noon and midnight.

  // Off only to measure what they gain: see journal/part-time-holders.md.
  bool learns = true, keeps_returned = true, wants_second_steady_home = true;
};

// From noon to noon.
struct DayFigures {
  uint64_t blocks = 0;
  uint64_t copied = 0, reinstated = 0, dropped = 0;  // In copies.
  uint64_t most_unreadable = 0;                      // Blocks with no copy on a holder that is up.
  uint64_t most_with_one_copy = 0;                   // … and with one.
  int part_time_holders = 0;                         // As the cluster knows them at the end.
  uint64_t on_leavers = 0;                           // Copies on record, at the end.
  // Blocks that are not on the disks of three homes in three groups. Must be 0.
  uint64_t unsafe = 0;
  uint64_t short_by_deaths = 0;  // Blocks that still have a dead home at the end.

  bool operator==(const DayFigures&) const = default;
};

std::vector<DayFigures> simulate_days(const DaysScenario& scenario);

}  // namespace dlvr
