#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include <deque>

#include "holder/queue/brick_cache.h"
#include "holder/queue/disk_meter.h"
#include "holder/queue/job.h"

namespace dlvr {

// A piece of one fetch. Whoever reads it fills in the rest.
struct BrickRead {
  Fetch* fetch = nullptr;

  std::optional<ResultKind> failure;  // Why the brick cannot be had.
  FetchState state;
  size_t bytes = 0;
};

// It is short, so that a more urgent one never waits long. Whoever reads it fills in the outcome and the timing.
struct ReadStep : BrickRead {
  static constexpr double kSeconds = 0.025;

  // The reads that took place. Only the last can have failed.
  std::vector<const BrickRead*> reads() const;

  std::shared_ptr<Job> job;
  size_t most_bytes = 0;
  std::vector<BrickRead> further;  // After a brick of one tile, the job's next such bricks.

  size_t further_read = 0;       // As many as there was time for.
  double wait_seconds = 0;       // For the disk.
  double effort = 0;             // What could have been drawn with the processor time that it took.
  double processor_seconds = 0;  // That time, or less if it is not known.
};

// Takes hold of what the cache has for a fetch. It must be quick, and touch no disk.
using LookUp = std::function<FetchState(const Job&, Fetch&)>;

// Since the start.
struct FetchTotals {
  uint64_t bytes_ahead = 0;       // Read for orders that read ahead.
  uint64_t hits = 0, misses = 0;  // Bricks that tasks found in memory, and those that took the disk.
};

// The bricks on their way from the disk to the cache, and what that costs. It does no I/O and is not thread-safe.
class Fetcher {
 public:
  // With no `look_up`, a brick is either in the cache or not.
  Fetcher(BrickCache& cache, LookUp look_up) : cache_(cache), look_up_(std::move(look_up)) {}

  // Fills in the job's fetches.
  void provide_for(Job& job);

  // Has the region's coarsest level read when nothing else is wanted, and after all such regions decoded, if there is
  // room then. Large bricks that tasks have used go before those.
  void prefetch_region(const Geometry& geometry, const RegionKey& region);
  // The first of those that is still worth reading, or null.
  std::shared_ptr<Job> next_prefetch();

  // See Order::reads_ahead.
  void read_ahead(Requester requester, Order order, Time now);
  // The first fetch of those orders that is still to be read, or nothing.
  std::pair<std::shared_ptr<Job>, Fetch*> next_ahead();

  bool can_start(const Fetch& fetch) const {
    return !fetch.state.is_loaded() && !running_.contains(as_stored(fetch.key));
  }
  // `speed` is the processor's, in effort a second. `unloaded` are the job's fetches that may be read with it.
  ReadStep start(std::shared_ptr<Job> job, Fetch& fetch, double speed, std::span<Fetch* const> unloaded = {});
  void finish(const ReadStep& step, double speed, Time now);
  void note_time(Time now);
  // Making bricks of so many bytes ready to be drawn took this effort. Threads that share a task tell its bytes once.
  void decoded(double bytes, double effort);

  // What a fetch has still to take.
  double disk_seconds(const Fetch& fetch) const;
  double reading_effort(const Fetch& fetch) const;
  double decoding_effort(double bytes) const { return bytes * decoding_.per_byte(); }
  double seconds_per_byte(double speed) const;

  ReadCosts costs() const;
  const FetchTotals& totals() const { return totals_; }
  const BrickCache& cache() const { return cache_; }

 private:
  // Sums in which older samples fade.
  struct EffortSums {
    double bytes, effort;
    double per_byte() const { return effort / bytes; }
    void add(double more_bytes, double more_effort);
  };
  struct Tally {
    double fetches = 0, misses = 0, brick_bytes = 0, bytes_read = 0, decoded_bytes = 0;
    void add(const Fetch& fetch);
  };
  struct Tallies {
    Tally cold, warm;
    Tally unknown;  // Those of which the cache had nothing.
  };

  struct Prefetch {
    Geometry geometry;
    BrickKey key;
    TreeBox inside;  // Any block or part of it.
    bool decodes = false;
  };

  struct Ahead {
    std::shared_ptr<Job> job;
    Time until;
  };

  void prefetch_used(const Geometry& geometry, const BrickUse& use);
  void begin(const Prefetch& prefetch);
  double bytes_left(const Fetch& fetch) const;
  void tally(const Fetch& fetch);

  BrickCache& cache_;
  LookUp look_up_;
  boost::unordered_flat_set<BrickKey, BrickHash> running_;
  std::deque<Prefetch> prefetches_, used_;  // The next first.
  std::shared_ptr<Job> prefetching_;
  std::deque<Ahead> ahead_;
  DiskMeter disk_;
  BrickKey last_read_;
  EffortSums reading_{4e6, 0.3 * 4e6}, decoding_{4e6, 0.3 * 4e6};
  std::array<Tallies, kReadClasses> tallies_;
  FetchTotals totals_;
};

}  // namespace dlvr
