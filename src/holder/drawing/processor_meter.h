#pragma once

#include <vector>

namespace dlvr {

// What a holder's processor can do: the effort of one second of processor time, and the cores that its threads get.
// The first comes from a fixed probe and the second from the clocks, so neither depends on what users ask for, or on
// the holder's other work. No I/O, no clock, and not thread-safe.
class ProcessorMeter {
 public:
  // A stretch of one thread's work.
  struct Spell {
    double wall_s = 0;
    double wait_s = 0;  // The part of that in which it waited for the disk, or for another thread.
    double own_cpu_s = 0, process_cpu_s = 0;
    int running = 1;  // How many threads drew or probed meanwhile.
  };

  explicit ProcessorMeter(int most_threads) : most_threads_(most_threads) {}

  void probed(double effort, double cpu_s);
  // `decisive`: it is to count by itself, however short it was.
  void ran(const Spell& spell, bool decisive = false);

  // The part of a core that was to be had in it.
  static double share_in(const Spell& spell);

  double effort_per_cpu_s() const { return effort_per_cpu_s_; }
  // How many threads to run: one while there is less than a core to be had, and otherwise all. Those that are too many
  // cost little, and take up at once the cores that other programs leave.
  int threads() const { return threads_; }
  bool could_grow() const { return cores_ < kWholeShare * most_threads_; }
  double cores() const { return cores_; }
  // How many of the threads run at one time, and the part of a core that each of those gets.
  int side_by_side() const;
  double share() const { return cores_ / side_by_side(); }

  static constexpr double kWholeShare = 0.8, kCrowdedShare = 0.6;

 private:
  struct Window {
    double wall_s = 0, wanted_s = 0, got_s = 0;
  };

  const int most_threads_;
  int threads_ = 1;
  double cores_ = 1, effort_per_cpu_s_ = 0;
  std::vector<double> probes_;
  Window window_;
};

}  // namespace dlvr
