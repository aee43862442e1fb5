#include "queue/fetcher.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

constexpr double kStepSeconds = 0.025, kLeastStepBytes = 1 << 20, kMostStepBytes = 16 << 20;

// How much reading each of the measurements remembers.
constexpr double kRecentSeconds = 0.4, kUsualBytes = 1e9;

// A step that waits longer has met a stall, which says little of what is usual.
constexpr double kLongestUsualWaitSeconds = 0.25;
constexpr Duration kRest = std::chrono::seconds(3);

}  // namespace

void Fetcher::Costs::add(const Costs& more, double keep) {
  *this = {keep * bytes + more.bytes, keep * wait_s + more.wait_s, keep * effort + more.effort};
}

Fetcher::SmallBytes Fetcher::provide_for(Job& job) {
  const Geometry& geometry = job.subject->geometry;
  std::erase_if(fetches_, [](const auto& entry) { return entry.second.expired(); });
  SmallBytes small;
  for_each_brick(*job.subject, job.task, [&](size_t, const BrickKey& key, bool is_new) {
    if (!is_new) return;
    const size_t bytes = brick_bytes(geometry, key);
    if (bytes >= kLargeBrickBytes) return job.large_bricks.push_back(fetch_of(geometry, key, bytes));
    small.all += bytes;
    if (!shelf_.has(key)) small.cold += bytes;
  });
  return small;
}

std::shared_ptr<Fetch> Fetcher::fetch_of(const Geometry& geometry, const BrickKey& key, size_t bytes) {
  if (std::optional<Loaded> kept = shelf_.use(key))
    return std::make_shared<Fetch>(key, geometry, bytes, bytes, false, std::move(kept));
  std::shared_ptr<Fetch> fetch = fetches_[key].lock();
  if (!fetch) fetches_[key] = fetch = std::make_shared<Fetch>(key, geometry, bytes);
  return fetch;
}

void Fetcher::wish_for(const Geometry& geometry, const RegionKey& region) {
  wishes_.emplace_back(geometry, brick_of(region, kCoarsest));
}

std::shared_ptr<Fetch> Fetcher::next_wish() {
  for (; !wished_ && !wishes_.empty(); wishes_.pop_front()) {
    const auto& [geometry, key] = wishes_.front();
    if (shelf_.used_bytes() < shelf_.limit_bytes() / 2 && !shelf_.has(key))
      wished_ = fetch_of(geometry, key, brick_bytes(geometry, key));
    if (wished_ && wished_->loaded) wished_.reset();
  }
  return wished_;
}

ReadStep Fetcher::start(std::shared_ptr<Fetch> fetch, double speed) const {
  fetch->running = true;
  const size_t most = std::clamp(kStepSeconds / seconds_per_byte(speed), kLeastStepBytes, kMostStepBytes);
  const size_t bytes = std::min(most / sizeof(float) * sizeof(float), fetch->bytes - fetch->bytes_read);
  return {std::move(fetch), bytes};
}

void Fetcher::finish(ReadStep& step, Time now) {
  last_step_ = now;
  Fetch& fetch = *step.fetch;
  fetch.running = false;
  fetch.bytes_read += step.bytes;
  if (!step.absent && fetch.bytes >= kLargeBrickBytes) {
    const double bytes = step.bytes;
    recent_.add({bytes, step.wait_seconds}, std::exp(-(step.wait_seconds + step.processor_seconds) / kRecentSeconds));
    usual_.add({bytes, std::min(step.wait_seconds, kLongestUsualWaitSeconds), step.effort},
               std::exp(-bytes / kUsualBytes));
  }
  if (step.absent) fetches_.erase(fetch.key);
  if (step.loaded) shelf_.offer(fetch.key, fetch.loaded.emplace(std::move(*step.loaded)));
  if ((step.absent || fetch.loaded) && step.fetch == wished_) wished_.reset();
}

void Fetcher::note_time(Time now) {
  if (now > last_step_ + kRest) recent_ = {kGuess.bytes, kGuess.bytes * usual_.wait_s / usual_.bytes};
}

LargeBricks Fetcher::large_bricks() const {
  LargeBricks bricks{shelf_.large_bricks(LargeBricks::kMostListed)};
  for (const auto& [key, held] : fetches_) {
    if (bricks.coming.size() == LargeBricks::kMostListed) break;
    const std::shared_ptr<Fetch> fetch = held.lock();
    if (fetch && !fetch->loaded && fetch != wished_) bricks.coming.push_back(tag_of(key));
  }
  return bricks;
}

}  // namespace dlvr
