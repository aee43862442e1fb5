#include "gateway/placement/copy_queue.h"

#include <algorithm>

namespace dlvr {
namespace {

// A job spends about half a second off its links. A window grows or shrinks until jobs take a few times that.
constexpr Duration kShortJob = std::chrono::seconds(1), kLongJob = std::chrono::seconds(2);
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

CopyBacklog CopyQueue::replace(CopyBacklog backlog) {
  links_.resize(std::max(links_.size(), backlog.involving_.size()));
  return std::exchange(backlog_, std::move(backlog));
}

void CopyQueue::count(const CopyJob& job, int sign) {
  links_[job.target].receiving += sign;
  if (job.moves_bytes()) links_[job.sources[0]].sending += sign;
}

std::optional<CopyQueue::Running> CopyQueue::try_begin(size_t number) {
  std::optional<CopyJob>& job = backlog_.jobs_[number];
  if (job && begun_since_view_.contains({job->of, job->cube})) job.reset();
  if (!job) return std::nullopt;
  const int window = links_[job->target].window;
  if (links_[job->target].receiving >= window) return std::nullopt;
  if (job->moves_bytes()) {
    const auto source = std::ranges::min_element(job->sources, {}, [&](HolderId id) { return links_[id].sending; });
    if (links_[*source].sending >= kSourceScale * window) return std::nullopt;
    std::rotate(job->sources.begin(), source, std::next(source));
  }
  begun_since_view_.emplace(job->of, job->cube);
  count(*job, 1);
  return running_.insert(running_.end(), *std::exchange(job, std::nullopt));
}

std::vector<CopyQueue::Running> CopyQueue::release(Running job, std::optional<Duration> took) {
  count(*job, -1);
  int& window = links_[job->target].window;
  if (took) window = std::clamp(window + int{*took < kShortJob} - int{*took > kLongJob}, kFewestJobs, kMostJobs);
  std::vector<Running> begun;
  for (const HolderId holder : {job->target, job->sources[0]}) {
    if (holder >= backlog_.involving_.size()) continue;
    for (const uint32_t number : backlog_.involving_[holder]) {
      std::optional<CopyJob>& waiting = backlog_.jobs_[number];
      if (!took && waiting && waiting->target == job->target) waiting.reset();
      if (const std::optional<Running> next = try_begin(number)) begun.push_back(*next);
    }
  }
  return begun;
}

}  // namespace dlvr
