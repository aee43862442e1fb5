// A task as a holder's threads see it, and the bricks that it is drawn from.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "common/protocol/task_blocks.h"
#include "common/tiles/tile_chooser.h"

namespace dlvr {

class Brick;

// Tells apart the gateways, or rather their connections.
using Requester = uint64_t;

struct FetchState {
  std::optional<size_t> bytes_left;  // Of the tiles that are still to be read. Unknown until the brick's index is.
  double decoded_bytes = 0;          // The floats that it will take to make the brick ready.
  bool is_worth_keeping = false;     // It is large, and should be kept decoded but is not yet.

  bool is_loaded() const { return bytes_left == 0; }
};

// What one job needs of one brick.
struct Fetch {
  bool is_large() const { return brick_bytes >= kLargeBrickBytes; }

  BrickKey key;
  size_t brick_bytes = 0;  // Of the whole brick, as floats.
  bool is_of_colours = false;
  FetchState state;
  bool was_cached = false;  // Some of it, when the job came.
  size_t bytes_read = 0;
  std::shared_ptr<void> workspace;  // For whoever reads.
};

struct Job;
// Gives the brick for each offset of for_each_brick. It may throw a Fault.
using MakeBricks = std::function<std::vector<std::shared_ptr<const Brick>>(const Job&)>;

// What came of borrowing for a job: its bricks, or else its answer.
struct LoanResult {
  MakeBricks bricks;
  ResultKind kind = ResultKind::declined;
  std::vector<BlockId> lacking;  // As in TaskResult.
};

struct Job {
  Requester requester = 0;
  FrameId frame = 0;
  std::shared_ptr<const Subject> subject;
  Task task;
  std::vector<Fetch> fetches;  // In the order of for_each_brick. All are loaded before any of it is drawn.
  bool is_prefetch = false;    // It has no view, and only reads its bricks whole.
  bool keeps_decoded = false;  // Such a job also decodes its brick for the cache, if that is worth keeping.
  MakeBricks borrowed;         // If the task has lenders, it waits for this, and reads nothing.
  std::atomic<bool> cancelled = false;
  std::shared_ptr<void> workspace;  // For whoever draws.
};

template <class Visit>
void for_each_brick_of(const TimestepKey& timestep, Fingerprint content, const std::vector<Fingerprint>& fingerprints,
                       const Subject& subject, const Task& task, Visit visit) {
  BrickKey key = brick_around(timestep, subject.geometry, task.blocks.low, task.region, 0);
  key.fingerprint = content;
  std::array<bool, kLevels> seen{};
  auto fingerprint = fingerprints.begin();
  for_each_drawn_block(subject.geometry, task, [&](size_t n, BlockId id, Level level) {
    key.level = level;
    if (!task.region) {
      key.corner = id;
      key.fingerprint = *fingerprint++;
    }
    visit(n, key, !task.region || !std::exchange(seen[key.level], true));
  });
}

// Calls visit(offset in the box, key, whether the key is new) for each block that is drawn. Any colours follow, as if
// they were a second box after the first.
template <class Visit>
void for_each_brick(const Subject& subject, const Task& task, Visit visit) {
  for_each_brick_of(subject.timestep, subject.content, task.fingerprints, subject, task, visit);
  if (!subject.colours) return;
  for_each_brick_of(
      subject.colours->timestep, subject.colours->content, task.colour_fingerprints, subject, task,
      [&](size_t offset, const BrickKey& key, bool is_new) { visit(task.levels->size() + offset, key, is_new); });
}

inline std::shared_ptr<const TileChooser> make_chooser(const Subject& subject, bool of_colours) {
  return std::make_shared<const TileChooser>(of_colours ? TileChooser::for_colours(subject.geometry, subject.view)
                                                        : TileChooser(subject.geometry, subject.view));
}

inline size_t brick_offsets(const Job& job) { return job.task.levels->size() * (job.subject->colours ? 2 : 1); }
inline bool is_of_colours(const Job& job, size_t offset) { return offset >= job.task.levels->size(); }

}  // namespace dlvr
