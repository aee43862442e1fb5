#pragma once

#include <map>
#include <set>

#include "keeper/audit.h"

namespace dlvr {

// Decides when each holder's disk is checked, and keeps the findings. Works only while this gateway directs repair.
class Auditor {
 public:
  explicit Auditor(Context& context);

  const Findings& findings() const { return findings_; }
  // Is notified when the findings have changed.
  Signal& changed() { return changed_; }

  // The job's target has these blocks now, and is their home.
  void note_copied(const CopyJob& job, std::span<const BlockId> blocks);
  void check_soon(HolderId holder);

 private:
  Async<> run();
  Async<> check(std::vector<HolderId> holders);
  void replace_findings(const std::map<HolderId, Audit>& audits);
  void check_by(HolderId holder, Time time);

  Context& context_;
  Findings findings_;
  std::map<HolderId, Time> due_;         // A holder without an entry is due now.
  std::map<HolderId, Time> keep_until_;  // Frames under way may still ask it for copies that have moved away.
  std::set<HolderId> checking_;
  size_t deleted_datasets_ = 0;
  Signal changed_;
};

}  // namespace dlvr
