#include "gateway/placement/bookings.h"

#include <algorithm>
#include <cmath>

#include "gateway/placement/placement.h"

namespace dlvr {
namespace {

constexpr int kTargetsCompared = 32;

}  // namespace

Bookings::Bookings(const RepairView& view, std::vector<HolderId> targets)
    : view_(view), booked_(view.holders.size()), open_(std::move(targets)), random_(view.seed) {
  std::ranges::shuffle(open_, random_);
  for (const CopyJob& job : view.running) book(job);
}

HolderId Bookings::least_booked_source(const CopyJob& job) const {
  return std::ranges::min(job.sources, {}, [&](HolderId id) { return booked_[id].sending; });
}

bool Bookings::can_send(const CopyJob& job) const { return booked_[least_booked_source(job)].sending < 2 * kJobsAhead; }

bool Bookings::can_receive(HolderId target, uint64_t bytes) const {
  const Booked& booked = booked_[target];
  return booked.receiving < kJobsAhead && (bytes == 0 || view_.holder(target).can_take(booked.bytes + bytes));
}

std::optional<HolderId> Bookings::least_busy(uint64_t bytes, const std::function<bool(HolderId)>& fits) {
  std::optional<HolderId> best;
  std::pair<double, double> least;
  const uint64_t seed = random_();
  int compared = 0;
  for (size_t n = 0; n < open_.size() && compared < kTargetsCompared; ++n) {
    const HolderId id = open_[(seed % open_.size() + n) % open_.size()];
    if (!can_receive(id, bytes) || !fits(id)) continue;
    ++compared;
    // A copy's time is partly its link's, and partly its target's processor's.
    const double speed = view_.holder(id).speed;
    const std::pair wait(booked_[id].receiving / std::sqrt(speed), -lot_of({id, 0, speed}, seed));
    if (!best || wait < least) std::tie(best, least) = std::pair(id, wait);
  }
  return best;
}

void Bookings::book(const CopyJob& job) {
  Booked& target = booked_[job.target];
  if (++target.receiving == kJobsAhead) close(job.target);
  if (!job.moves_bytes()) return;
  target.bytes += job.bytes;
  ++booked_[least_booked_source(job)].sending;
}

}  // namespace dlvr
