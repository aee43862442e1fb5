#pragma once

namespace dlvr {

// How long a task would wait for other programs to leave a core. A thread that gets none cannot say so itself, and a
// short probe slips in between them, so this goes by the gaps that another thread sees. No I/O, and no clock.
class StarvationMeter {
 public:
  // Threads wanted to draw for all of `wall_s`, and together got `cpu_s`.
  void watched(double wall_s, double cpu_s);

  // 0 unless it is starved.
  double wait_s() const;

  // With less than this share of a core, drawing stands still.
  static constexpr double kStillShare = 0.02;

 private:
  double gap_s_ = 0, longest_gap_s_ = 0, cpu_since_s_ = 0;
};

}  // namespace dlvr
