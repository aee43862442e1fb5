// A task as a holder's threads see it, and the bricks that it is drawn from.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <utility>

#include "protocol/work.h"
#include "queue/shelf.h"

namespace dlvr {

// Tells apart the gateways, or rather their connections.
using Requester = uint64_t;

// A brick that is read apart from drawing. All the jobs that need it share it.
struct Fetch {
  BrickKey key;
  Geometry geometry;
  size_t bytes = 0, bytes_read = 0;
  bool running = false;
  std::optional<Loaded> loaded;
  std::shared_ptr<void> workspace;  // For whoever reads.
};

struct Job {
  Requester requester = 0;
  FrameId frame = 0;
  std::shared_ptr<const Subject> subject;
  Task task;
  std::vector<std::shared_ptr<Fetch>> large_bricks;  // All are loaded before any of it is drawn.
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

// The brick for each block of the job's box. Small ones that are not on the shelf come from `read`, which may throw.
std::vector<std::shared_ptr<const Brick>> gather_bricks(const Job& job, Shelf& shelf,
                                                        const std::function<Loaded(const BrickKey&)>& read);

}  // namespace dlvr
