#include "gateway/repair/auditor.h"

#include <spdlog/spdlog.h>

#include "common/net/time_slice.h"
#include "gateway/placement/needs.h"
#include "gateway/repair/holder_views.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 250ms;  // Holders that connect together share a fence and a pass over the record.
constexpr Duration kRetryPause = 2s, kLongestRetryPause = 30s;
constexpr Duration kKeepMovedCopies = 15s;
constexpr Duration kRecheckLosses = 5s;  // An upload that puts a lost copy back changes no record.
constexpr double kLongestIntervalSeconds = 600;

// A commit begins again after each fence, and from far away it takes as long as a few of them.
constexpr int kQuietPerFence = 10;
constexpr Duration kLongestQuiet = 15s;

}  // namespace

Auditor::Auditor(Context& context, std::function<void()> on_findings)
    : context_(context), on_findings_(std::move(on_findings)), failed_(kRetryPause, kLongestRetryPause) {
  context.node.fleet().on_connect([this](const FleetMember& member) {
    checking_.erase(member.id);
    check_now(member.id);
  });
  context.node.fleet().on_liveness([this](const FleetMember&) { wake_.notify_all(); });
  context.node.router().on<wire::CopiesLost>(Role::holder, [this](const Incoming<wire::CopiesLost>& report) {
    const FleetMember* member = context_.node.fleet().find(*report.from);
    if (!member) return;
    context_.roster.note_losses(member->id, report.message.losses());
    check_now(member->id);
    wake_.notify_all();
  });
  context.catalog.on_edition([this] {
    uint64_t deleted = 0;  // It changes with each deletion, also of a dataset that had one.
    for (const auto& [dataset, deletion] : context_.catalog.directory().deleted) deleted += deletion.id();
    const Revision recovered = context_.catalog.directory().recovered_revision;
    if (std::exchange(deleted_datasets_, deleted) != deleted) due_.clear();
    if (std::exchange(recovered_, recovered) == recovered) return;
    // No fence has guarded a recovery's records.
    due_.clear();
    checked_.clear();
    unrecorded_.clear();
  });
  context.node.metrics().gauge("dlvr_lost_copies", "On the director: copies on record that their holders lack.",
                               [this] { return findings_.lost.size(); });
  spawn(context.node.loop(), run());
}

uint64_t Auditor::copies_unrecorded() const {
  uint64_t copies = 0;
  for (const auto& [holder, count] : unrecorded_) copies += count;
  return copies;
}

uint32_t Auditor::holders_unchecked() const {
  return std::ranges::count_if(context_.roster.members(), [&](const auto& entry) {
    return !entry.second.has_failed() && !checked_.contains(entry.first);
  });
}

std::vector<uint32_t> Auditor::audited_runs() const {
  std::vector<uint32_t> marks;
  marks.reserve(checked_.size());
  for (const auto& [holder, run] : checked_) marks.push_back(run.mark());
  std::ranges::sort(marks);
  return marks;
}

bool Auditor::is_in(uint64_t round, HolderId holder) const {
  const auto found = checking_.find(holder);
  return found != checking_.end() && found->second == round;
}

void Auditor::check_now(HolderId holder) {
  due_.erase(holder);
  checked_.erase(holder);
  failed_.forget(holder);
}

void Auditor::check_by(HolderId holder, Time time) {
  if (const auto due = due_.find(holder); due != due_.end()) due->second = std::min(due->second, time);
}

void Auditor::check_soon(HolderId holder) { check_by(holder, Clock::now() + kRetryPause); }

void Auditor::note_copied(const CopyJob& job, std::span<const BlockId> blocks) {
  const HolderId old_home = job.replicas[job.place];
  for (const BlockId block : blocks) {
    const bool was_lost = findings_.lost.erase({job.of, block, old_home});
    findings_.lost.erase({job.of, block, job.target});
    findings_.spare.erase({job.of, block, job.target});
    if (was_lost || old_home == job.target) continue;
    keep_until_[old_home] = Clock::now() + kKeepMovedCopies;
    check_by(old_home, keep_until_[old_home]);
  }
}

Async<> Auditor::run() {
  while (true) {
    co_await wake_.wait(Clock::now() + kTurn);
    if (!context_.directs()) {
      due_.clear();
      destroy_on(context_.workers, std::exchange(findings_, {}));
      unrecorded_.clear();
      checked_.clear();
      continue;
    }
    const Time now = Clock::now();
    if (now < quiet_until_) continue;
    const double interval_s = std::min(kLongestIntervalSeconds, context_.node.config().policy.orphan_age_s / 2);
    const uint64_t round = ++rounds_;
    std::vector<HolderId> holders;
    for (const auto& [id, member] : context_.roster.members()) {
      if (checked_.contains(id) && findings_.lost.on(id).empty()) context_.notes.note_refilled(id);
      if (!member.is_live() || due_[id] > now || !checking_.emplace(id, round).second) continue;
      // Until this gateway has checked the catalog, an audit drops no deleted dataset, so another must follow.
      due_[id] = now + (context_.has_reminded_catalog ? from_seconds(interval_s) : kRetryPause);
      holders.push_back(id);
    }
    if (now >= next_recheck_) start_recheck();
    if (holders.empty()) continue;
    // Side by side, so that a holder that is slow to answer does not hold up those that come later.
    spawn(context_.node.loop(), check(round, std::move(holders)));
    co_await sleep_for(kTurn);
  }
}

void Auditor::start_recheck() {
  next_recheck_ = Clock::now() + kRecheckLosses;
  const uint64_t round = ++rounds_;
  std::vector<HolderId> holders;
  for (const HolderId holder : findings_.lost.holders()) {
    if (context_.roster.find(holder)->is_live() && checking_.emplace(holder, round).second) holders.push_back(holder);
  }
  if (!holders.empty()) spawn(context_.node.loop(), recheck(round, std::move(holders)));
}

// It only strikes off known losses that are mended. It finds none and drops nothing, so it needs no fence.
Async<> Auditor::recheck(uint64_t round, std::vector<HolderId> holders) {
  try {
    co_await context_.catalog.load_all();
    std::map<HolderId, Audit> audits = co_await audit_holders(context_, holders);
    TimeSlice slice;
    for (const auto& [holder, audit] : audits) {
      if (!is_in(round, holder)) continue;
      std::vector<Copy> still_lost;
      std::ranges::set_intersection(findings_.lost.on(holder), audit.lost, std::back_inserter(still_lost));
      findings_.lost.assign(holder, std::move(still_lost));
      co_await slice.yield_if_spent();
    }
    destroy_on(context_.workers, std::move(audits));
    on_findings_();
  } catch (const Fault& fault) {
    spdlog::warn("checking holders' disks: {}", fault.what());
  }
  std::erase_if(checking_, [&](const auto& entry) { return entry.second == round; });
}

Async<> Auditor::fence(const std::vector<HolderId>& holders) {
  const Time start = Clock::now();
  quiet_until_ = start + kLongestQuiet;
  co_await raise_fence(context_.catalog, holders);
  quiet_until_ = start + std::min(kQuietPerFence * (Clock::now() - start), kLongestQuiet);
}

Async<> Auditor::check(uint64_t round, std::vector<HolderId> holders) {
  std::map<HolderId, Audit> audits;
  std::set<HolderId> kept;
  try {
    co_await fence(holders);
    audits = co_await audit_holders(context_, holders);
    co_await replace_findings(round, audits);
    const std::set<HolderId> keeping = co_await holders_keeping_spares(audits);
    for (const auto& [holder, audit] : audits) {
      if (keeping.contains(holder)) keep_until_[holder] = Clock::now() + kKeepMovedCopies;
      if (keep_until_[holder] > Clock::now()) kept.insert(holder);
    }
    std::map<HolderId, Audit> deletions;  // No frame needs those.
    for (const HolderId holder : kept) {
      if (!audits[holder].deleted.empty()) deletions[holder].deleted = audits[holder].deleted;
      destroy_on(context_.workers, audits.extract(holder));
    }
    co_await sweep(context_, deletions);
    co_await sweep(context_, audits);
  } catch (const Fault& fault) {
    spdlog::warn("checking holders' disks: {}", fault.what());
  }
  TimeSlice slice;
  for (const auto& [holder, audit] : audits) {
    co_await slice.yield_if_spent();
    if (!is_in(round, holder)) continue;
    findings_.spare.assign(holder, audit.spare);
    if (audit.swept) unrecorded_[holder] = audit.of_unknown_datasets + audit.overdue;
  }
  for (const HolderId holder : holders) {
    if (!is_in(round, holder)) continue;
    checking_.erase(holder);
    const auto audit = audits.find(holder);
    if (audit != audits.end() && audit->second.swept) {
      failed_.forget(holder);
      if (!audit->second.spare.empty()) check_by(holder, Clock::now() + kKeepMovedCopies);
    } else if (kept.contains(holder)) {
      check_by(holder, std::max(keep_until_[holder], Clock::now() + kRetryPause));
    } else {
      check_by(holder, failed_.note_failure(holder, Clock::now()));
    }
  }
  destroy_on(context_.workers, std::move(audits));
}

// By their own spare copies alone, since all holders' may be millions.
Async<std::set<HolderId>> Auditor::holders_keeping_spares(const std::map<HolderId, Audit>& audits) {
  if (std::ranges::all_of(audits, [](const auto& entry) { return entry.second.spare.empty(); }))
    co_return std::set<HolderId>();
  RepairView view = view_cluster(context_, Absences(), {.lost = findings_.lost});
  const auto find = [&] {
    for (const auto& [holder, audit] : audits) view.findings.spare.assign(holder, audit.spare);
    return find_needs(std::exchange(view, {})).keeping;
  };
  co_return co_await run_on(context_.workers, find);
}

Async<> Auditor::replace_findings(uint64_t round, const std::map<HolderId, Audit>& audits) {
  TimeSlice slice;
  for (const auto& [holder, audit] : audits) {
    co_await slice.yield_if_spent();
    if (!is_in(round, holder)) continue;
    const size_t known_losses = findings_.lost.on(holder).size();
    findings_.lost.assign(holder, audit.lost);
    findings_.spare.assign(holder, audit.spare);
    if (due_.contains(holder)) checked_[holder] = audit.run;  // Unless it has reported more meanwhile.
    if (audit.lost.size() <= known_losses) continue;
    spdlog::warn("holder {} has lost {} copies", context_.roster.find(holder)->link->name, audit.lost.size());
  }
  on_findings_();
}

}  // namespace dlvr
