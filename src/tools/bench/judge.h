// Holds a recorded run to every promise.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <span>

#include "tools/bench/stream_log.h"
#include "tools/bench/traffic.h"
#include "tools/verify/manifest_checks.h"
#include "tools/verify/voxel_source.h"

namespace dlvr {

struct JudgeOptions {
  size_t quality_pixels = 0;  // Of each settled request.
  size_t checked_pixels = 0;  // Of each frame.
  double round_trip_ms = 0;
  // Streams to these may break, and the requests that they take with them count as lost.
  std::set<std::string> stopped_gateways;
  bool streams_may_be_refused = false;  // The same for a stream that never carried an answer.
  unsigned threads = 1;
  std::filesystem::path evidence_dir;  // If not empty, frames that break a promise are saved there.
  KnownHolders holders;                // Its times count from the run's start.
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
  std::optional<double> ray_share;  // Its rays over its pixels.
  int bits = kEveryBit;
};

// Returns a verdict for each request of the plan.
std::vector<Verdict> judge(std::span<const PlannedRequest> plan, std::span<const StreamLog> logs, const Spool& spool,
                           const JudgeOptions& options, Violations& found);

}  // namespace dlvr
