#pragma once

#include <list>
#include <set>

#include "gateway/repair/auditor.h"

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
  RepairView view() const;
  Async<> run_job(std::list<CopyJob>::iterator job);
  Async<std::vector<BlockId>> copy(const CopyJob& job);
  Async<> publish(record::Repair repair);
  record::Repair report(const RepairPlan& plan);

  Context& context_;
  Auditor auditor_;
  Counter& copied_bytes_;
  std::list<CopyJob> running_;
  std::set<HolderId> filling_;
  bool has_news_ = false;  // Since the last plan began.
  Signal news_;
  Time next_publication_;
  // When the present stretch of repair began, and copied_bytes_ then.
  Time busy_since_ = Clock::now();
  double copied_bytes_before_ = 0;
};

}  // namespace dlvr
