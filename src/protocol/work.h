// What a gateway asks of a holder for a frame, and what comes back.
#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "picture/stripe.h"
#include "picture/view.h"
#include "protocol/brick_key.h"

namespace dlvr {

using FrameId = uint64_t;  // Unique within one gateway process.
using TaskId = uint32_t;   // Unique within one frame.

// A holder does earlier priorities first, and within one, earlier deadlines.
enum class Priority : uint8_t {
  urgent,      // Floors, and backups near a deadline.
  normal,      // Refinement.
  background,  // Refinement and heavy floors with a long limit, and work beyond its user's share.
};
constexpr int kPriorities = 3;

// What all the tasks of a frame share.
struct Subject {
  TimestepKey timestep;
  Geometry geometry;
  View view;
  Fingerprint content = 0;  // See RegionKey.
};

// Some stripes of one partial image.
struct Task {
  TaskId id = 0;
  Priority priority = Priority::normal;
  Duration time_left{};  // The holder hands back what it finds that it cannot draw within this.
  IndexBox blocks;
  std::shared_ptr<const std::vector<Level>> levels;  // For each block of the box.
  Level region = 0;                       // The finest level of the region to draw from, or 0 for whole blocks.
  std::vector<Fingerprint> fingerprints;  // With whole blocks: of each one that is drawn.
  StripeMask stripes = 0;
  int first_stripe = 0, end_stripe = 0;
  float effort = 0;      // As the gateway expects it.
  bool thrifty = false;  // Whether to spend more time on packing, for fewer bytes.
};

// What a holder spends on a task besides drawing it: messages, look-ups and set-up.
constexpr double kEffortPerTask = 15'000;

// How many blocks are drawn at each level.
using LevelCounts = std::array<int, kLevels>;

struct Order {
  FrameId frame = 0;
  std::shared_ptr<const Subject> subject;
  std::vector<Task> tasks;
};

enum class ResultKind : uint8_t {
  progress,  // More of this task follows.
  drawn,     // The last of it.
  declined,  // By the holder's measurements, the rest could not be drawn in time.
  absent,    // A copy is absent or damaged.
};

struct TaskResult {
  FrameId frame = 0;
  TaskId task = 0;
  ResultKind kind = ResultKind::drawn;
  StripeMask stripes = 0;  // Those in `packed`, whatever the kind.
  std::string packed;
  float effort = 0;  // What they took.
};

// Those that a holder has in memory, and those that its read backlog counts.
struct LargeBricks {
  static constexpr size_t kMostListed = 256;
  std::vector<BrickTag> warm, coming;
};

// A holder's measurements of itself.
struct HolderLoad {
  double speed = 0, usual_speed = 0;  // Effort a second.
  double read_s_per_byte = 0;         // Over all the small bricks that it has drawn from, in memory or not.
  // For the processor, and for reading large bricks. Each counts the earlier priorities too.
  std::array<double, kPriorities> backlog_s{}, read_backlog_s{};
  double cold_s_per_byte = 0;       // To read a large brick.
  double read_effort_per_byte = 0;  // The processor's part in that.
  LargeBricks bricks;
};

}  // namespace dlvr
