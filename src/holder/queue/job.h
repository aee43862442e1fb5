// A task as a holder's threads see it, and the bricks that it is drawn from.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "holder/queue/task_bricks.h"

namespace dlvr {

class Brick;

// Tells apart the gateways, or rather their connections.
using Requester = uint64_t;

struct FetchState {
  std::optional<size_t> bytes_left;  // Of the tiles that are still to be read. Unknown until the brick's index is.
  double decoded_bytes = 0;          // The voxels that it will take to make the brick ready.
  bool is_worth_keeping = false;     // It is large, and should be kept decoded but is not yet.

  bool is_loaded() const { return bytes_left == 0; }
};

// What one job needs of one brick.
struct Fetch : BrickUse {
  bool is_large() const { return brick_bytes >= kLargeBrickBytes; }
  // It is one tile, and takes less time to read than a step takes to begin and end.
  bool is_one_tile() const { return brick_bytes <= 32 << 10; }

  size_t brick_bytes = 0;  // Of the whole brick, as floats.
  FetchState state;
  bool was_cached = false;  // Some of it, when the job came.
  size_t bytes_read = 0;
  std::shared_ptr<void> workspace;  // For whoever reads.
};

struct Job;
// Gives the brick for each of TaskBricks::uses. It may throw a Fault.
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
  std::vector<Fetch> fetches;           // As TaskBricks::uses. All are loaded before any of it is drawn.
  std::vector<int32_t> fetch_of_block;  // As TaskBricks::use_of_block.
  bool is_prefetch = false;             // It has no view, and only reads its bricks whole.
  bool keeps_decoded = false;           // Such a job also decodes its brick for the cache, if that is worth keeping.
  MakeBricks borrowed;                  // If the task has lenders, it waits for this, and reads nothing.
  std::atomic<bool> cancelled = false;
  std::shared_ptr<void> workspace;  // For whoever draws.
};

}  // namespace dlvr
