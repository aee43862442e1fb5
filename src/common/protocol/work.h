// What a gateway asks of a holder for a frame, and what comes back.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/brick_key.h"
#include "common/view/stripe.h"
#include "common/view/view.h"

namespace dlvr {
namespace wire {
class Detour;
}  // namespace wire

using FrameId = uint64_t;  // Unique within one gateway process.
using TaskId = uint32_t;   // Unique within one frame.

// A holder does urgent work first and background work last, and within each kind, earlier deadlines first.
enum class Priority : uint8_t {
  urgent,    // Sketches. In a gateway's forecasts, backups near a deadline too.
  pressing,  // Sketches that can wait. In an order, those backups too, and in forecasts, normal work that is due soon.
  normal,    // Refinement.
  background,  // Refinement and heavy sketches with a long limit, and work beyond its user's share.
  patient,     // Background work that is not due soon, told apart for the same reason. It is ordered as background.
};
constexpr int kPriorities = 5;

// With a longer limit, a frame can wait for interactive ones.
constexpr int kLongestInteractiveMs = 5000;

constexpr Priority priority_when_due_in(Duration time_left, Priority priority) {
  if (priority == Priority::urgent) return priority;
  if (priority >= Priority::background)
    return time_left > std::chrono::milliseconds(kLongestInteractiveMs) ? Priority::patient : Priority::background;
  return time_left < std::chrono::milliseconds(800) ? Priority::pressing : Priority::normal;
}

// A second field, which a view is coloured by.
struct ColourField {
  TimestepKey timestep;
  Fingerprint content = 0;
};

// What all the tasks of a frame share.
struct Subject {
  TimestepKey timestep;
  Geometry geometry;
  View view;
  Fingerprint content = 0;  // See RegionKey.
  std::optional<ColourField> colours;
};

// A holder to borrow tiles from. The scheduler gives its id, and the rest is filled in on the way out.
struct Lender {
  HolderId id = 0;
  std::string name, address, ticket;
  bool of_colours = false;
  std::shared_ptr<const wire::Detour> detour;  // Null if it takes calls.
};

// Some stripes of one partial image.
struct Task {
  bool is_from_blocks() const { return !region && !from_parts; }

  TaskId id = 0;
  Priority priority = Priority::normal;
  Duration time_left{};  // The holder hands back what it finds that it cannot draw within this.
  // Front to back. The holder casts each by itself, and blends them. A part counts as a block in all that follows.
  std::vector<TreeRange> scenes;
  std::shared_ptr<const std::vector<Level>> levels;  // For each block of each scene.
  Level region = 0;                       // The finest level of the region to draw from, or 0 for whole blocks.
  std::vector<Fingerprint> fingerprints;  // If it is from blocks: of each one that is drawn.
  StripeMask stripes = 0;
  int first_stripe = 0, end_stripe = 0;
  float effort = 0;             // As the gateway expects it.
  bool thrifty = false;         // Whether to spend more time on packing, for fewer bytes.
  float bytes = 0;              // Of the result, as the gateway expects them.
  std::vector<Lender> lenders;  // If there are any, its blocks are borrowed from them, the first one first.
  std::vector<Fingerprint> colour_fingerprints;  // As `fingerprints`, if its subject has colours.
  // So many other holders are drawing this urgent work too. Holders take first tries first, then second ones, and so
  // on. Otherwise a fleet that has slowed down would draw each sketch on every holder, one after another.
  uint32_t repeat = 0;
  std::vector<BlockId> ids;  // If the timestep's tree has splits, which holders need not know: of each drawn block.
  uint32_t layers = 0;       // The most blocks of its frame that one ray can meet. 0: as many as in tier 0's grid.
  int bits = kEveryBit;      // To which the voxels are rounded. Colours never are.
  bool from_parts = false;   // Its scenes are of parts, which the holder keeps apart from their blocks.
  std::vector<uint16_t> tier_faces;  // As `ids`, if it draws surfaces: the bits of TierFaces.
};

// What a holder spends on a task besides drawing it: messages, look-ups and set-up.
constexpr double kEffortPerTask = 110'000;

// How many blocks are drawn at each level.
using LevelCounts = std::array<int, kLevels>;

// What gateways learn of each other through holders. An order has its gateway's, and a load has all of them together.
struct Market {
  double recent_frames = 0;            // A count that fades.
  std::array<double, 2> log_prices{};  // Of processors and disks. Each gateway's weighs by its frames.

  void operator+=(const Market& other) {
    recent_frames += other.recent_frames;
    for (size_t n = 0; n < log_prices.size() && recent_frames > 0; ++n)
      log_prices[n] += (other.log_prices[n] - log_prices[n]) * other.recent_frames / recent_frames;
  }
};

struct Order {
  FrameId frame = 0;
  std::shared_ptr<const Subject> subject;
  std::vector<Task> tasks;
  // Its tasks' voxels are only read, while no task needs the disk, and nothing is answered. It replaces the last such
  // order with this `frame`.
  bool reads_ahead = false;
  Market market;
};

enum class ResultKind : uint8_t {
  progress,    // More of this task follows.
  drawn,       // The last of it.
  declined,    // By the holder's measurements, the rest could not be drawn in time.
  absent,      // A copy is absent or damaged.
  unreadable,  // The holder's disk failed a read, or it cannot reach a lender of its colours. Either may pass.
};

struct TaskResult {
  FrameId frame = 0;
  TaskId task = 0;
  ResultKind kind = ResultKind::drawn;
  StripeMask stripes = 0;  // Those in `packed`, whatever the kind.
  std::string packed;
  float effort = 0;  // What they took.
  // If it is absent: the task's whole blocks that its holder does not have. If it is declined: those whose colours
  // neither its holder nor any of its lenders has.
  std::vector<BlockId> lacking;
};

// Those that a holder has in memory, and those that its read backlog counts.
struct LargeBricks {
  static constexpr size_t kMostListed = 256;
  std::vector<BrickTag> warm, coming;

  void sort() {
    std::ranges::sort(warm);
    std::ranges::sort(coming);
  }
};

// What it has lately taken to get bricks of one class, for each of their costed_bytes: see drawn_bytes.h.
struct ReadCost {
  float disk_s = 0, effort = 0;
  float misses = 0;  // The share of the bricks that took the disk at all.
};

// Each level of a block, then each of a region, and then the same for rounded voxels.
constexpr int kReadClasses = 4 * kLevels;
constexpr int read_class(Level region, Level level, int bits = kEveryBit) {
  return (bits < kEveryBit ? 2 * kLevels : 0) + (region ? kLevels : 0) + level;
}

// A warm brick may still lack some of the tiles that a view needs. Small bricks are never listed, so all count as cold.
struct ReadCosts {
  std::array<ReadCost, kReadClasses> cold{}, warm{};
};

// A holder's measurements of itself.
struct HolderLoad {
  double speed = 0, usual_speed = 0;  // Effort a second.
  // For the processor, and for the disk. Each counts the earlier priorities too.
  std::array<double, kPriorities> backlog_s{}, read_backlog_s{};
  ReadCosts reads;
  LargeBricks bricks;           // These travel apart from the rest: see report_wire.h.
  double link_bytes_per_s = 0;  // What the holder can send, to all gateways together. 0 while it is unknown.
  double unsent_bytes = 0;      // Of results that are drawn and wait for the link.
  // Of the results that are still to be drawn. Each counts the earlier priorities too.
  std::array<double, kPriorities> backlog_bytes{};
  Market market;
};

}  // namespace dlvr
