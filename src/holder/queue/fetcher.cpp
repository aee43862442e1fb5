#include "holder/queue/fetcher.h"

#include <algorithm>
#include <cmath>

#include "common/protocol/drawn_bytes.h"

namespace dlvr {
namespace {

constexpr double kLeastStepBytes = 64 << 10, kMostStepBytes = 16 << 20;

// How much each of the measurements remembers.
constexpr double kUsualBytes = 3e8, kFadingPerFetch = 0.03;
// Smaller bricks come by the thousand, so the older ones fade more slowly, down to this share of that.
constexpr double kBytesOfFullFading = 128 << 10, kLeastShareOfFading = 1.0 / 64;

// Of a brick's floats, until it has been measured.
constexpr double kGuessedShareRead = 0.3;

// A step, and each brick that it opens, take as much of the processor as reading this many bytes.
constexpr double kBytesPerStep = 48 << 10, kBytesPerBrick = 16 << 10;

constexpr size_t kMostUsedPrefetches = 32, kMostJobsAhead = 1024;

int class_of(const Fetch& fetch) { return read_class(fetch.key.region, fetch.key.level, fetch.key.bits); }

// What ReadCost counts in.
double weighted_bytes(const Fetch& fetch) {
  return read_share(fetch.key.bits) * costed_bytes(fetch.brick_bytes, fetch.drawn_bytes);
}

}  // namespace

std::vector<const BrickRead*> ReadStep::reads() const {
  std::vector<const BrickRead*> all{this};
  for (const BrickRead& read : std::span(further).first(further_read)) all.push_back(&read);
  return all;
}

void Fetcher::EffortSums::add(double more_bytes, double more_effort) {
  const double keep = std::exp(-more_bytes / kUsualBytes);
  *this = {keep * bytes + more_bytes, keep * effort + more_effort};
}

void Fetcher::Tally::add(const Fetch& fetch) {
  const double kept =
      1 - kFadingPerFetch * std::clamp(fetch.brick_bytes / kBytesOfFullFading, kLeastShareOfFading, 1.0);
  const auto fade = [kept](double& sum, double more) { sum = kept * sum + more; };
  fade(fetches, 1);
  fade(misses, fetch.bytes_read > 0);
  fade(brick_bytes, weighted_bytes(fetch));
  fade(bytes_read, fetch.bytes_read);
  fade(decoded_bytes, fetch.state.decoded_bytes);
}

void Fetcher::provide_for(Job& job) {
  const BlockTree tree(job.subject->geometry);
  TaskBricks bricks = bricks_of(*job.subject, job.task);
  job.fetch_of_block = std::move(bricks.use_of_block);
  job.fetches.reserve(bricks.uses.size());
  for (const BrickUse& use : bricks.uses) {
    const BrickKey& key = use.key;
    Fetch& fetch = job.fetches.emplace_back(Fetch{use, brick_bytes(tree, use.stored, key.level)});
    if (!job.is_prefetch) cache_.note_use(key);
    fetch.state = look_up_ ? look_up_(job, fetch) : cache_.find(key, BrickForm::coded) ? FetchState{0} : FetchState{};
    fetch.was_cached = fetch.state.bytes_left.has_value();
    if (!fetch.was_cached) {
      const Tally& unknown = tallies_[class_of(fetch)].unknown;
      fetch.state.decoded_bytes =
          unknown.fetches > 0 ? weighted_bytes(fetch) * unknown.decoded_bytes / unknown.brick_bytes : fetch.brick_bytes;
    }
    if (fetch.state.is_loaded() && !job.is_prefetch) tally(fetch);
    if (fetch.state.is_worth_keeping && !job.is_prefetch) prefetch_used(job.subject->geometry, use);
  }
}

void Fetcher::tally(const Fetch& fetch) {
  Tallies& tallies = tallies_[class_of(fetch)];
  // One that another task has just read was known to be coming.
  const bool was_warm = fetch.is_large() && (fetch.was_cached || fetch.bytes_read == 0);
  (was_warm ? tallies.warm : tallies.cold).add(fetch);
  if (!fetch.was_cached && fetch.bytes_read > 0) tallies.unknown.add(fetch);
  ++(fetch.bytes_read > 0 ? totals_.misses : totals_.hits);
}

void Fetcher::prefetch_region(const Geometry& geometry, const RegionKey& region) {
  BrickKey key = brick_of(region, kCoarsest);
  // As most sketches want it.
  if (may_be_large(geometry, 0, 0)) key.bits = kSectionBits.front();
  prefetches_.push_back({geometry, key, BlockTree(geometry).leaf(region.corner)});
}

void Fetcher::prefetch_used(const Geometry& geometry, const BrickUse& use) {
  std::erase_if(used_, [&](const Prefetch& prefetch) { return prefetch.key == use.key; });
  used_.push_front({geometry, use.key, use.drawn.first(), true});
  if (used_.size() > kMostUsedPrefetches) used_.pop_back();
}

void Fetcher::begin(const Prefetch& prefetch) {
  const auto& [geometry, key, inside, decodes] = prefetch;
  prefetching_ = std::make_shared<Job>();
  prefetching_->is_prefetch = true;
  prefetching_->keeps_decoded = decodes;
  prefetching_->subject = std::make_shared<const Subject>(key.of, geometry, View(), key.fingerprint);
  prefetching_->task = {.scenes = {TreeRange::of(inside)},
                        .levels = std::make_shared<const std::vector<Level>>(1, key.level),
                        .region = key.region,
                        .fingerprints = {key.fingerprint},
                        .ids = {key.corner},
                        .bits = key.bits,
                        .from_parts = key.part != kWholeBlock};
  provide_for(*prefetching_);
  if (prefetching_->fetches.front().state.is_loaded()) prefetching_.reset();
}

std::shared_ptr<Job> Fetcher::next_prefetch() {
  for (; !prefetching_ && !used_.empty(); used_.pop_front()) begin(used_.front());
  for (; !prefetching_ && !prefetches_.empty(); prefetches_.pop_front()) {
    if (cache_.used_bytes() >= cache_.limit_bytes() / 2) continue;
    const Prefetch prefetch = prefetches_.front();
    begin(prefetch);
    if (!prefetch.decodes) prefetches_.push_back({prefetch.geometry, prefetch.key, prefetch.inside, true});
  }
  return prefetching_;
}

void Fetcher::read_ahead(Requester requester, Order order, Time now) {
  std::erase_if(ahead_,
                [&](const Ahead& old) { return old.job->requester == requester && old.job->frame == order.frame; });
  for (Task& task : order.tasks) {
    if (ahead_.size() == kMostJobsAhead) return;
    const Time until = now + task.time_left;
    ahead_.push_back({std::make_shared<Job>(requester, order.frame, order.subject, std::move(task)), until});
  }
}

// Only the first job holds bricks, and the cache alone keeps them afterwards.
std::pair<std::shared_ptr<Job>, Fetch*> Fetcher::next_ahead() {
  for (; !ahead_.empty() && running_.empty(); ahead_.pop_front()) {
    const std::shared_ptr<Job>& job = ahead_.front().job;
    if (job->fetches.empty()) provide_for(*job);
    for (Fetch& fetch : job->fetches) {
      if (can_start(fetch)) return {job, &fetch};
    }
  }
  return {};
}

void Fetcher::note_time(Time now) {
  disk_.note_time(now);
  std::erase_if(ahead_, [now](const Ahead& ahead) { return now > ahead.until; });
}

double Fetcher::bytes_left(const Fetch& fetch) const {
  if (fetch.state.bytes_left) return *fetch.state.bytes_left;
  const Tally& unknown = tallies_[class_of(fetch)].unknown;
  return weighted_bytes(fetch) * (unknown.fetches > 0 ? unknown.bytes_read / unknown.brick_bytes : kGuessedShareRead);
}

double Fetcher::disk_seconds(const Fetch& fetch) const {
  return disk_.seconds_for(bytes_left(fetch), fetch.bytes_read == 0);
}

double Fetcher::reading_effort(const Fetch& fetch) const {
  return (bytes_left(fetch) + (fetch.bytes_read == 0 ? kBytesPerBrick : 0)) * reading_.per_byte();
}

double Fetcher::seconds_per_byte(double speed) const {
  return disk_.seconds_for(1, 0) + (speed > 0 ? reading_.per_byte() / speed : 0);
}

ReadStep Fetcher::start(std::shared_ptr<Job> job, Fetch& fetch, double speed, std::span<Fetch* const> unloaded) {
  running_.insert(as_stored(fetch.key));
  const size_t most = std::clamp(ReadStep::kSeconds / seconds_per_byte(speed), kLeastStepBytes, kMostStepBytes);
  ReadStep step{{&fetch}, std::move(job), most};
  if (!fetch.is_one_tile()) return step;
  double bytes = bytes_left(fetch);
  for (Fetch* other : unloaded) {
    if (!other->is_one_tile() || !can_start(*other)) continue;
    bytes += bytes_left(*other) + kBytesPerBrick;
    if (bytes > most) break;
    running_.insert(as_stored(other->key));
    step.further.push_back({other});
  }
  return step;
}

void Fetcher::finish(const ReadStep& step, double speed, Time now) {
  running_.erase(as_stored(step.fetch->key));
  for (const BrickRead& read : step.further) running_.erase(as_stored(read.fetch->key));
  size_t bytes = 0;
  int bricks = 0, seeks = 0;
  const std::vector<const BrickRead*> reads = step.reads();
  for (const BrickRead* read : reads) {
    if (read->failure) continue;
    Fetch& fetch = *read->fetch;
    if (read->bytes > 0) bytes += read->bytes, ++bricks, seeks += std::exchange(last_read_, fetch.key) != fetch.key;
    fetch.state = read->state;
    fetch.bytes_read += read->bytes;
    if (fetch.state.is_loaded() && !step.job->is_prefetch) tally(fetch);
  }
  const bool has_failed = reads.back()->failure.has_value();
  if (!has_failed) {
    disk_.read(bytes, seeks, step.wait_seconds, step.wait_seconds + step.processor_seconds, now);
    if (bytes > 0) reading_.add(bytes + kBytesPerStep + bricks * kBytesPerBrick, step.effort);
    if (speed > 0) cache_.set_decoding_cost(decoding_.per_byte() / speed / seconds_per_byte(speed));
  }
  if (!ahead_.empty() && step.job == ahead_.front().job) {
    totals_.bytes_ahead += bytes;
    if (has_failed) ahead_.pop_front();
  }
  if ((has_failed || step.fetch->state.is_loaded()) && step.job == prefetching_) prefetching_.reset();
}

void Fetcher::decoded(double bytes, double effort) { decoding_.add(bytes, effort); }

ReadCosts Fetcher::costs() const {
  ReadCosts costs;
  for (int n = 0; n < kReadClasses; ++n) {
    const auto terms = [&](const Tally& tally) -> ReadCost {
      const double effort = (tally.bytes_read + tally.misses * kBytesPerBrick) * reading_.per_byte() +
                            decoding_effort(tally.decoded_bytes);
      return {static_cast<float>(disk_.seconds_for(tally.bytes_read, tally.misses) / tally.brick_bytes),
              static_cast<float>(effort / tally.brick_bytes), static_cast<float>(tally.misses / tally.fetches)};
    };
    const auto& [cold, warm, unknown] = tallies_[n];
    constexpr double kBytes = 4e6;
    const double weighted = kBytes * read_share(n < read_class(0, 0, kFewestBits) ? kEveryBit : kFewestBits);
    costs.cold[n] = terms(cold.fetches > 0 ? cold : Tally{1, 1, weighted, kGuessedShareRead * weighted, kBytes});
    costs.warm[n] = terms(warm.fetches > 0 ? warm : Tally{1, 0, weighted, 0, kBytes});
  }
  return costs;
}

}  // namespace dlvr
