// When the machines of a simulated fleet are up.
#pragma once

#include <random>

#include "common/base/time.h"
#include "tools/days/days.h"

namespace dlvr {

constexpr Duration kDaysStep = std::chrono::minutes(30);

struct LoanedMachine {
  int group = 0;
  double speed = 1;
  bool leaves_at_night = false;
  bool up = true, dead = false;
  Duration changed{};       // When `up` last did.
  Duration last_absence{};  // Set in the step in which it returns, and otherwise zero.
  Duration out_until{}, leaves_at{}, returns_at{};
};

// Times count from the start, which is a Monday noon.
class LoanedMachines {
 public:
  explicit LoanedMachines(const DaysScenario& scenario);

  // By holder id.
  const std::vector<LoanedMachine>& all() const { return machines_; }
  void step_to(Duration now);

 private:
  void add(int group, bool leaves_at_night, Duration now);
  void plan_night(LoanedMachine& machine, Duration now);
  double uniform() { return std::uniform_real_distribution()(random_); }

  const DaysScenario scenario_;
  std::mt19937_64 random_;
  std::vector<LoanedMachine> machines_;
};

}  // namespace dlvr
