// When each planned copy begins, and from which source. No I/O, and no clock.
//
// A plan looks at every block, so plans may be seconds apart. This keeps the links busy in between: each step takes
// time only for the jobs of one holder.
#pragma once

#include <list>
#include <optional>
#include <set>
#include <vector>

#include "common/base/time.h"
#include "gateway/placement/repair_view.h"

namespace dlvr {

// A plan's jobs, the most urgent first. Making and freeing one takes time for each job.
class CopyBacklog {
 public:
  CopyBacklog() = default;
  CopyBacklog(std::vector<CopyJob> jobs, size_t holders);

  size_t size() const { return jobs_.size(); }

 private:
  friend class CopyQueue;

  CopyJob take(size_t number);

  std::vector<std::optional<CopyJob>> jobs_;      // Empty once it has begun, or has been called off.
  std::vector<std::vector<uint32_t>> involving_;  // By holder: the jobs that it is the target or a source of.
  std::vector<int> only_source_of_;               // By holder: how many of the jobs that wait.
};

class CopyQueue {
 public:
  // Its first source is the one to ask.
  using Running = std::list<CopyJob>::const_iterator;

  // It may be read and freed on another thread, and holds until the next one is taken.
  class Snapshot {
   public:
    std::vector<CopyJob> running() const;

   private:
    friend class CopyQueue;
    std::vector<const CopyJob*> running_;
    std::pair<std::list<CopyJob>, std::set<CubeKey>> to_free_;
  };

  const std::list<CopyJob>& running() const { return running_; }

  // Call it when the view for a plan is taken. That plan's jobs for cubes that begin from now on are left out.
  Snapshot take_snapshot();
  // Gives the old one.
  CopyBacklog replace(CopyBacklog backlog);
  size_t backlog_size() const { return backlog_.size(); }
  // Begins the backlog's job with this number, if its links have room. Try each after replace().
  std::optional<Running> try_begin(size_t number);

  // The job has done with its links. Gives the jobs that begin in its stead. Without `took` its target has failed, and
  // none that waits for that one will begin.
  std::vector<Running> release(Running job, std::optional<Duration> took);
  // After release(), once the record shows the outcome.
  void end(Running job) { ended_.splice(ended_.end(), running_, job); }

 private:
  // A target's link rests while a job dials, is checked and is synced, unless other jobs fill it. More jobs than that
  // takes only slow each other down, and are bound early to sources that may be the wrong ones.
  static constexpr int kFewestJobs = 3, kMostJobs = 8;

  struct Links {
    int receiving = 0, sending = 0;  // Jobs.
    int window = kFewestJobs;        // How many it may receive at once.
    double bytes_per_s = 0;          // What it has lately been seen to send. 0 until then.
  };

  void count(const CopyJob& job, int sign);
  void note_pace(const CopyJob& job, Duration took);
  int claims_on(HolderId source) const;
  double time_to_send(HolderId source) const;

  CopyBacklog backlog_;
  std::list<CopyJob> running_, ended_;  // The snapshot may point into both.
  std::set<CubeKey> begun_since_view_;
  std::vector<Links> links_;  // By holder.
  double usual_bytes_per_s_ = 0;
};

}  // namespace dlvr
