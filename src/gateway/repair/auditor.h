#pragma once

#include <boost/container/flat_map.hpp>

#include <map>
#include <set>

#include "gateway/repair/audit.h"
#include "gateway/repair/retry_delays.h"

namespace dlvr {

// Decides when each holder's disk is checked, and keeps the findings. Works only while this gateway directs repair.
class Auditor {
 public:
  // `on_findings` is called whenever an audit has ended.
  Auditor(Context& context, std::function<void()> on_findings);

  const Findings& findings() const { return findings_; }
  // Copies of blocks that are on no record, other than those of uploads that may still be under way.
  uint64_t copies_unrecorded() const;
  // Those that are not down, and may have lost copies that the findings do not show yet.
  uint32_t holders_unchecked() const;
  bool has_checked(HolderId holder) const { return checked_.contains(holder); }
  // The marks of the runs that the findings are about, ascending.
  std::vector<uint32_t> audited_runs() const;

  // The job's target has these blocks now, and is their home.
  void note_copied(const CopyJob& job, std::span<const BlockId> blocks);
  void check_soon(HolderId holder);

 private:
  Async<> run();
  Async<> check(uint64_t round, std::vector<HolderId> holders);
  void start_recheck();
  Async<> recheck(uint64_t round, std::vector<HolderId> holders);
  Async<> fence(const std::vector<HolderId>& holders);
  Async<> replace_findings(uint64_t round, const std::map<HolderId, Audit>& audits);
  Async<std::set<HolderId>> holders_keeping_spares(const std::map<HolderId, Audit>& audits);
  bool is_in(uint64_t round, HolderId holder) const;
  void check_now(HolderId holder);
  void check_by(HolderId holder, Time time);

  Context& context_;
  std::function<void()> on_findings_;
  Findings findings_;
  std::map<HolderId, Time> due_;  // A holder without an entry is due now.
  // Frames under way may still ask it for copies that have moved away, or its spare copies are going on record.
  std::map<HolderId, Time> keep_until_;
  std::map<HolderId, uint64_t> unrecorded_;
  // The round of audits that each is in. A round lasts as long as its slowest holder, so one that connects leaves it.
  std::map<HolderId, uint64_t> checking_;
  uint64_t rounds_ = 0;
  boost::container::flat_map<HolderId, HolderRun> checked_;
  RetryDelays<HolderId> failed_;  // Each try raises a fence, which holds up commits.
  Time quiet_until_;              // No audit begins before then.
  Time next_recheck_;
  uint64_t deleted_datasets_ = 0;
  Revision recovered_ = 0;
  Signal wake_;
};

}  // namespace dlvr
