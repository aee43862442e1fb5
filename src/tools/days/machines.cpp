#include "tools/days/machines.h"

#include <cmath>
#include <utility>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDay = 24h, kEvening = 6h, kMorning = 20h;  // The last two from noon.
constexpr Duration kSpread = 3h, kLongestOutage = 6h;
constexpr int kFriday = 4;

}  // namespace

LoanedMachines::LoanedMachines(const DaysScenario& scenario) : scenario_(scenario), random_(scenario.seed) {
  for (int id = 0; id < scenario.holders; ++id) {
    const int group = id % scenario.groups;
    const double lot = scenario.by_groups ? (group + 0.5) / scenario.groups : uniform();
    add(group, lot < scenario.part_time_share, -kDay);
  }
}

void LoanedMachines::add(int group, bool leaves_at_night, Duration now) {
  machines_.push_back(
      {.group = group, .speed = std::pow(2, uniform()), .leaves_at_night = leaves_at_night, .changed = now});
  plan_night(machines_.back(), std::max(now, Duration()));
}

void LoanedMachines::plan_night(LoanedMachine& machine, Duration now) {
  const auto about = [&](Duration time) { return time + from_seconds((uniform() - 0.5) * to_seconds(kSpread)); };
  const int64_t day = (now + kDay / 2) / kDay;
  const int64_t last_day = day % 7 < kFriday ? day : day - day % 7 + 6;
  machine.leaves_at = about(day * kDay + kEvening);
  machine.returns_at = about(last_day * kDay + kMorning);
}

void LoanedMachines::step_to(Duration now) {
  const double days = to_seconds(kDaysStep) / to_seconds(kDay);
  std::vector<LoanedMachine> died;
  for (LoanedMachine& machine : machines_) {
    if (!machine.dead && uniform() < scenario_.deaths * days) {
      machine.dead = true;
      died.push_back(machine);
    }
    if (uniform() < scenario_.outages * days)
      machine.out_until = now + from_seconds(uniform() * to_seconds(kLongestOutage));
    if (now >= machine.returns_at) plan_night(machine, now);
    const bool up = !machine.dead && now >= machine.out_until && !(machine.leaves_at_night && now >= machine.leaves_at);
    machine.last_absence = up && !machine.up ? now - machine.changed : Duration();
    if (std::exchange(machine.up, up) != up) machine.changed = now;
  }
  for (const LoanedMachine& machine : died) add(machine.group, machine.leaves_at_night, now);
}

}  // namespace dlvr
