#include "gateway/placement/copy_queue.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

// A job spends about half a second off its links. A window grows or shrinks until jobs take a few times that.
constexpr Duration kShortJob = std::chrono::seconds(1), kLongJob = std::chrono::seconds(2);
// A source is counted as busy for all of that time too, and any job has only two or three to choose from.
constexpr int kSourceScale = 2;
// A slow job may be its target's fault, so a source's pace rises at once, and falls by this share of the difference.
constexpr double kFallOfPace = 0.2, kChangeOfUsualPace = 0.01;

}  // namespace

CopyBacklog::CopyBacklog(std::vector<CopyJob> jobs, size_t holders) : involving_(holders), only_source_of_(holders) {
  for (CopyJob& job : jobs) {
    involving_[job.target].push_back(jobs_.size());
    if (job.moves_bytes()) {
      for (const HolderId source : job.sources) involving_[source].push_back(jobs_.size());
    }
    if (job.sources.size() == 1) ++only_source_of_[job.sources[0]];
    jobs_.emplace_back(std::move(job));
  }
}

CopyJob CopyBacklog::take(size_t number) {
  CopyJob job = *std::exchange(jobs_[number], std::nullopt);
  if (job.sources.size() == 1) --only_source_of_[job.sources[0]];
  return job;
}

std::vector<CopyJob> CopyQueue::Snapshot::running() const {
  std::vector<CopyJob> jobs;
  jobs.reserve(running_.size());
  for (const CopyJob* job : running_) jobs.push_back(*job);
  return jobs;
}

CopyQueue::Snapshot CopyQueue::take_snapshot() {
  Snapshot snapshot;
  for (const CopyJob& job : running_) snapshot.running_.push_back(&job);
  snapshot.to_free_ = {std::exchange(ended_, {}), std::exchange(begun_since_view_, {})};
  return snapshot;
}

CopyBacklog CopyQueue::replace(CopyBacklog backlog) {
  links_.resize(std::max(links_.size(), backlog.involving_.size()));
  return std::exchange(backlog_, std::move(backlog));
}

void CopyQueue::count(const CopyJob& job, int sign) {
  links_[job.target].receiving += sign;
  if (job.moves_bytes()) links_[job.sources[0]].sending += sign;
}

void CopyQueue::note_pace(const CopyJob& job, Duration took) {
  Links& source = links_[job.sources[0]];
  const double seen = static_cast<double>(job.bytes) * source.sending / std::max(to_seconds(took), 1e-6);
  source.bytes_per_s = std::max(seen, std::lerp(source.bytes_per_s, seen, kFallOfPace));
  usual_bytes_per_s_ =
      std::lerp(usual_bytes_per_s_, source.bytes_per_s, usual_bytes_per_s_ > 0 ? kChangeOfUsualPace : 1);
}

// For a job that has a choice. It leaves the holder's link to the blocks whose last copy it has.
int CopyQueue::claims_on(HolderId source) const { return links_[source].sending + backlog_.only_source_of_[source]; }

double CopyQueue::time_to_send(HolderId source) const {
  const double known = links_[source].bytes_per_s;
  return (claims_on(source) + 1) / std::max(known > 0 ? known : usual_bytes_per_s_, 1.0);
}

std::optional<CopyQueue::Running> CopyQueue::try_begin(size_t number) {
  std::optional<CopyJob>& job = backlog_.jobs_[number];
  if (job && begun_since_view_.contains({job->of, job->cube})) backlog_.take(number);
  if (!job) return std::nullopt;
  const int window = links_[job->target].window;
  if (links_[job->target].receiving >= window) return std::nullopt;
  if (job->moves_bytes()) {
    const auto source = std::ranges::min_element(job->sources, {}, [&](HolderId id) { return time_to_send(id); });
    const int busy_with = job->sources.size() == 1 ? links_[*source].sending : claims_on(*source);
    if (busy_with >= kSourceScale * window) return std::nullopt;
    std::rotate(job->sources.begin(), source, std::next(source));
  }
  begun_since_view_.emplace(job->of, job->cube);
  count(*job, 1);
  return running_.insert(running_.end(), backlog_.take(number));
}

std::vector<CopyQueue::Running> CopyQueue::release(Running job, std::optional<Duration> took) {
  if (took && job->moves_bytes()) note_pace(*job, *took);
  count(*job, -1);
  int& window = links_[job->target].window;
  if (took) window = std::clamp(window + int{*took < kShortJob} - int{*took > kLongJob}, kFewestJobs, kMostJobs);
  std::vector<Running> begun;
  for (const HolderId holder : {job->target, job->sources[0]}) {
    if (holder >= backlog_.involving_.size()) continue;
    for (const uint32_t number : backlog_.involving_[holder]) {
      const std::optional<CopyJob>& waiting = backlog_.jobs_[number];
      if (!took && waiting && waiting->target == job->target) backlog_.take(number);
      if (const std::optional<Running> next = try_begin(number)) begun.push_back(*next);
    }
  }
  return begun;
}

}  // namespace dlvr
