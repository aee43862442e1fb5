#include "gateway/placement/copy_queue.h"

#include <algorithm>

namespace dlvr {
namespace {

// A target's link rests while a job dials, is checked and is synced, unless other jobs fill it.
constexpr int kFewestJobs = 3, kMostJobs = 8;
constexpr uint64_t kEnoughBytes = 12 << 20;
// A source is counted as busy for all of that time too, and any job has only two or three to choose from.
constexpr int kSourceScale = 2;

}  // namespace

CopyBacklog::CopyBacklog(std::vector<CopyJob> jobs, size_t holders) : involving_(holders) {
  for (CopyJob& job : jobs) {
    involving_[job.target].push_back(jobs_.size());
    if (job.moves_bytes()) {
      for (const HolderId source : job.sources) involving_[source].push_back(jobs_.size());
    }
    jobs_.emplace_back(std::move(job));
  }
}

bool CopyQueue::Traffic::is_full(int scale) const {
  return jobs >= scale * kMostJobs || (jobs >= scale * kFewestJobs && bytes >= scale * kEnoughBytes);
}

CopyBacklog CopyQueue::replace(CopyBacklog backlog) {
  links_.resize(std::max(links_.size(), backlog.involving_.size()));
  return std::exchange(backlog_, std::move(backlog));
}

void CopyQueue::count(const CopyJob& job, int sign) {
  const auto add_to = [&](Traffic& traffic) {
    traffic.jobs += sign;
    traffic.bytes += sign * job.bytes;
  };
  add_to(links_[job.target].in);
  if (job.moves_bytes()) add_to(links_[job.sources[0]].out);
}

std::optional<CopyQueue::Running> CopyQueue::try_begin(size_t number) {
  std::optional<CopyJob>& job = backlog_.jobs_[number];
  if (job && begun_since_view_.contains({job->of, job->cube})) job.reset();
  if (!job || links_[job->target].in.is_full(1)) return std::nullopt;
  if (job->moves_bytes()) {
    const auto source = std::ranges::min_element(job->sources, {}, [&](HolderId id) { return links_[id].out.bytes; });
    if (links_[*source].out.is_full(kSourceScale)) return std::nullopt;
    std::rotate(job->sources.begin(), source, std::next(source));
  }
  begun_since_view_.emplace(job->of, job->cube);
  count(*job, 1);
  return running_.insert(running_.end(), *std::exchange(job, std::nullopt));
}

std::vector<CopyQueue::Running> CopyQueue::release(Running job, bool has_target_failed) {
  count(*job, -1);
  std::vector<Running> begun;
  for (const HolderId holder : {job->target, job->sources[0]}) {
    if (holder >= backlog_.involving_.size()) continue;
    for (const uint32_t number : backlog_.involving_[holder]) {
      std::optional<CopyJob>& waiting = backlog_.jobs_[number];
      if (has_target_failed && waiting && waiting->target == job->target) waiting.reset();
      if (const std::optional<Running> next = try_begin(number)) begun.push_back(*next);
    }
  }
  return begun;
}

}  // namespace dlvr
