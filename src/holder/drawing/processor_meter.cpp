#include "holder/drawing/processor_meter.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

constexpr size_t kProbesKept = 5;

// Losing the core once is no reason to give up threads, so that takes longer to show.
constexpr double kGrowAfterSeconds = 0.008, kShrinkAfterSeconds = 0.05;

constexpr double kRecentSeconds = 0.05;

}  // namespace

void ProcessorMeter::probed(double effort, double cpu_s) {
  if (probes_.size() == kProbesKept) probes_.erase(probes_.begin());
  probes_.push_back(effort / std::max(cpu_s, 1e-6));
  std::vector<double> sorted = probes_;
  std::ranges::sort(sorted);
  effort_per_cpu_s_ = sorted[sorted.size() / 2];
}

// What the rest of the process takes from a lone thread is not lost to the holder: it is there again when that ends.
double ProcessorMeter::share_in(const Spell& spell) {
  const double cpu_s = spell.running == 1 ? std::max(spell.process_cpu_s, spell.own_cpu_s) : spell.own_cpu_s;
  return std::clamp(cpu_s / std::max(spell.wall_s - spell.wait_s, 1e-9), 1e-7, 1.0);
}

void ProcessorMeter::ran(const Spell& spell, bool decisive) {
  // Processor time may be granted while a thread waits, so such a spell can make the share seem greater than it is.
  const bool mostly_waited = spell.wait_s > 0.2 * spell.wall_s;
  if (mostly_waited && share_in(spell) > share()) return;
  const double seconds = std::max(spell.wall_s - spell.wait_s, 1e-9);
  // A short spell may happen to have a core to itself on the busiest machine, so each counts by its length.
  if (threads_ == 1) cores_ = std::lerp(share_in(spell), cores_, decisive ? 0 : std::exp(-seconds / kRecentSeconds));

  if (decisive) window_ = {};
  window_.wall_s += seconds / spell.running;
  window_.wanted_s += seconds;
  window_.got_s += share_in(spell) * seconds;
  const double share = window_.got_s / window_.wanted_s, got = window_.got_s / window_.wall_s;
  if (!decisive && window_.wall_s < (share < kWholeShare ? kShrinkAfterSeconds : kGrowAfterSeconds)) return;

  const bool all_ran = window_.wanted_s / window_.wall_s > 0.75 * threads_;
  window_ = {};
  cores_ = std::min<double>(all_ran || share < kCrowdedShare ? got : std::max(got, cores_), threads_);
  if (cores_ < kCrowdedShare) threads_ = 1;
  if (share >= kWholeShare) threads_ = most_threads_;
}

int ProcessorMeter::side_by_side() const { return std::min<int>(std::max(std::lround(cores_), 2L), threads_); }

}  // namespace dlvr
