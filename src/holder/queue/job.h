// A task as a holder's threads see it, and the bricks that it is drawn from.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "common/protocol/work.h"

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
  FetchState state;
  bool was_cached = false;  // Some of it, when the job came.
  size_t bytes_read = 0;
  std::shared_ptr<void> workspace;  // For whoever reads.
};

struct Job;
// Gives the brick for each block of the job's box. It may throw a Fault.
using MakeBricks = std::function<std::vector<std::shared_ptr<const Brick>>(const Job&)>;

struct Job {
  Requester requester = 0;
  FrameId frame = 0;
  std::shared_ptr<const Subject> subject;
  Task task;
  std::vector<Fetch> fetches;  // In the order of for_each_brick. All are loaded before any of it is drawn.
  bool is_wish = false;        // It has no view, and only reads its bricks whole.
  bool keeps_decoded = false;  // Such a job also decodes its brick for the cache, if that is worth keeping.
  MakeBricks borrowed;         // If the task has lenders, it waits for this, and reads nothing.
  std::atomic<bool> cancelled = false;
  std::shared_ptr<void> workspace;  // For whoever draws.
};

// Calls visit(offset in the box, key, whether the key is new) for each block that is drawn.
template <class Visit>
void for_each_brick(const Subject& subject, const Task& task, Visit visit) {
  const std::vector<Level>& levels = *task.levels;
  BrickKey key = brick_around(subject.timestep, subject.geometry, task.blocks.low, task.region, 0);
  key.fingerprint = subject.content;
  std::array<bool, kLevels> seen{};
  auto fingerprint = task.fingerprints.begin();
  for (size_t n = 0; n < levels.size(); ++n) {
    if (levels[n] == kMissing) continue;
    key.level = levels[n];
    if (!task.region) {
      key.corner = subject.geometry.block_id(task.blocks.at(n));
      key.fingerprint = *fingerprint++;
    }
    visit(n, key, !task.region || !std::exchange(seen[key.level], true));
  }
}

}  // namespace dlvr
