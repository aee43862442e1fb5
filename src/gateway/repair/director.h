#pragma once

#include <set>

#include "catalog/records/page.h"
#include "gateway/placement/copy_plan.h"
#include "gateway/placement/copy_progress.h"
#include "gateway/repair/absences.h"
#include "gateway/repair/auditor.h"
#include "gateway/repair/retry_delays.h"

namespace dlvr {

// Keeps every saved block on three holders, while this gateway is the elected one. It records no plans, so a successor
// starts from the catalog and the holders' disks alone. Two at once would only duplicate work.
class Director {
 public:
  explicit Director(Context& context);

 private:
  Async<> run();
  void note_news();
  Async<> take_turn();
  bool would_do_better() const;
  void take_over();
  RepairView view() const;
  Async<std::map<CubeKey, FailedCube>> failed_cubes();
  Async<> run_job(CopyQueue::Running job);
  Async<std::vector<BlockId>> copy(CopyQueue::Running job);
  Async<std::vector<BlockChange>> fetch(const CopyJob& job, const DatasetPtr& dataset);
  void release(CopyQueue::Running job, std::optional<Duration> took);
  Async<> publish(record::Repair repair);
  record::Repair report(const CopyPlan& plan) const;

  Context& context_;
  Auditor auditor_;
  Counter& copied_bytes_;
  CopyQueue queue_;
  CopyProgress progress_;
  std::set<HolderId> filling_;
  Absences absences_;
  Revision office_ = 0;  // The director_revision for which those three were taken over.
  RetryDelays<HolderId> failed_targets_;
  RetryDelays<CubeKey> failed_cubes_;
  std::map<CubeKey, HolderId> last_targets_;  // Of failed_cubes_.
  bool has_news_ = false;                     // Since the last plan began.
  Signal news_;
  Time next_publication_;
};

}  // namespace dlvr
