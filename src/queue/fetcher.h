#pragma once

#include <deque>
#include <map>

#include "queue/job.h"

namespace dlvr {

// A piece of a fetch. It is short, so that a more urgent one never waits long. Whoever reads it fills in the rest.
struct ReadStep {
  std::shared_ptr<Fetch> fetch;
  size_t bytes = 0;

  bool absent = false;
  std::optional<Loaded> loaded;  // After the last piece.
  double wait_seconds = 0;       // For the disk.
  double effort = 0;             // What could have been drawn with the processor time that it took.
  double processor_seconds = 0;  // That time, or less if it is not known.
};

// The bricks on their way from the disk to the shelf, and what reading them costs. It does no I/O and is not
// thread-safe.
class Fetcher {
 public:
  explicit Fetcher(Shelf& shelf) : shelf_(shelf) {}

  // The bytes of a job's small bricks, which whoever draws it reads.
  struct SmallBytes {
    double all = 0, cold = 0;
  };
  // Fills in the job's large bricks. A fetch lasts for as long as any job holds it.
  SmallBytes provide_for(Job& job);

  // Has the region's coarsest level read when nothing else is wanted, if there is room then.
  void wish_for(const Geometry& geometry, const RegionKey& region);
  // The first of those that is still worth reading, or null.
  std::shared_ptr<Fetch> next_wish();

  // `speed` is the processor's, in effort a second.
  ReadStep start(std::shared_ptr<Fetch> fetch, double speed) const;
  void finish(ReadStep& step, Time now);
  // After a rest, a disk that has stalled counts as usual again. It is then given work, by which it is measured anew.
  void note_time(Time now);

  double effort_per_byte() const { return usual_.effort / usual_.bytes; }
  double seconds_per_byte(double speed) const {
    return recent_.wait_s / recent_.bytes + (speed > 0 ? effort_per_byte() / speed : 0);
  }

  size_t limit_bytes() const { return shelf_.limit_bytes(); }

  LargeBricks large_bricks() const;

 private:
  // Sums over steps, in which older ones fade.
  struct Costs {
    double bytes, wait_s, effort;
    void add(const Costs& more, double keep);
  };
  static constexpr Costs kGuess{4e6, 4e6 / 500e6, 0.3 * 4e6};

  std::shared_ptr<Fetch> fetch_of(const Geometry& geometry, const BrickKey& key, size_t bytes);

  Shelf& shelf_;
  std::map<BrickKey, std::weak_ptr<Fetch>> fetches_;
  std::deque<std::pair<Geometry, BrickKey>> wishes_;
  std::shared_ptr<Fetch> wished_;
  Time last_step_;
  Costs recent_ = kGuess, usual_ = kGuess;
};

}  // namespace dlvr
