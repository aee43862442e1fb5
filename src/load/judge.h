// Holds a recorded run to every promise.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <span>

#include "load/stream_log.h"
#include "load/traffic.h"
#include "verify/voxel_source.h"

namespace dlvr {

struct JudgeOptions {
  size_t quality_pixels = 0;  // Of each settled request.
  size_t checked_pixels = 0;  // Of each frame.
  double round_trip_ms = 0;
  bool gateways_may_fail = false;  // Then a stream may break, and the requests that it takes with it count as lost.
  unsigned threads = 1;
  std::filesystem::path evidence_dir;  // If not empty, frames that break a promise are saved there.
  std::set<std::string> holders;
  std::function<std::unique_ptr<VoxelSource>(uint32_t timestep, double rays)> open_voxels;
};

// What became of one planned request.
struct Verdict {
  Outcome outcome = Outcome::lost;
  double sent_ms = 0;  // The first time.
  std::vector<double> pictures_ms;
  uint64_t picture_bytes = 0;

  // Of its final frame, if it is settled.
  double quality_db = 0;
  std::array<size_t, kLevels + 1> blocks{};  // By level, and then those missing.
  size_t excused = 0;
};

// Returns a verdict for each request of the plan.
std::vector<Verdict> judge(std::span<const PlannedRequest> plan, std::span<const StreamLog> logs, const Spool& spool,
                           const JudgeOptions& options, Violations& found);

}  // namespace dlvr
