#include "ingest/sender.h"

#include <algorithm>
#include <utility>

#include "ingest/packing.h"
#include "protocol/convert.h"

namespace dlvr {
namespace {

constexpr unsigned kWorkersPerLinkThread = 4;

std::vector<Destination> unsaved_blocks(const Geometry& geometry, const wire::IngestPlan& plan) {
  std::vector<Destination> destinations;
  for (const wire::BlockPlacement& placement : plan.blocks()) {
    if (placement.saved()) continue;
    require_wire(placement.block() < geometry.block_count() && placement.homes_size() == kCopies, "plan");
    destinations.push_back({.block = placement.block()});
    std::ranges::copy(placement.homes(), destinations.back().homes.begin());
  }
  return destinations;
}

}  // namespace

BatchSender::BatchSender(const VolumeSource& source, const Geometry& geometry, uint32_t timestep,
                         const wire::IngestPlan& plan, const WriterLimits& limits)
    : source_(source),
      geometry_(geometry),
      timestep_{plan.dataset(), timestep},
      batches_(make_batches(geometry, unsaved_blocks(geometry, plan))),
      queue_(batches_, limits.memory_bytes),
      grant_(plan.grant()),
      links_(plan.authority_pem(), 1 + limits.threads / kWorkersPerLinkThread) {
  for (const wire::IngestHolder& holder : plan.holders()) holders_[holder.id()] = holder;
  while (workers_.size() < limits.threads) workers_.emplace_back([this](const std::stop_token& stop) { work(stop); });
}

void BatchSender::work(const std::stop_token& stop) {
  try {
    while (!stop.stop_requested()) {
      std::unique_lock lock(mutex_);
      std::optional<size_t> batch;
      if (!room_.wait(lock, stop, [&] { return (batch = queue_.take()).has_value(); })) return;
      lock.unlock();
      room_.notify_one();  // There may be room for another.
      send(*batch);
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    error_ = std::current_exception();
    ended_.notify_one();
  }
}

void BatchSender::send(size_t batch) {
  PackedBatch packed = pack_batch(source_, geometry_, batches_[batch]);
  *packed.put.mutable_of() = to_wire(timestep_);
  {
    const std::scoped_lock lock(mutex_);
    packed.put.set_grant(grant_);
    unanswered_[batch] = std::move(packed.records);
    queue_.made(batch);
  }
  const Attachment voxels = Attachment::of(std::move(packed.voxels));
  for (const HolderId home : batches_[batch].homes) {
    links_.put(holders_.at(home), packed.put, voxels,
               [this, batch, home](const std::optional<Fault>& failure) { note_answer(batch, home, failure); });
  }
}

void BatchSender::note_answer(size_t batch, HolderId holder, const std::optional<Fault>& failure) {
  const std::scoped_lock lock(mutex_);
  if (failure) failures_.try_emplace(holder, holders_.at(holder).name() + ": " + failure->what());
  if (queue_.answered(batch, holder, !failure)) {
    std::ranges::move(unanswered_.extract(batch).mapped(), std::back_inserter(stored_));
  }
  (queue_.finished() ? ended_ : room_).notify_one();
}

std::optional<std::vector<wire::StoredBlock>> BatchSender::collect(Time until) {
  std::unique_lock lock(mutex_);
  ended_.wait_until(lock, until, [&] { return error_ || queue_.finished(); });
  if (error_) std::rethrow_exception(error_);
  if (queue_.finished() && stored_.empty()) return std::nullopt;
  return std::exchange(stored_, {});
}

void BatchSender::renew_grant(std::string grant) {
  const std::scoped_lock lock(mutex_);
  grant_ = std::move(grant);
}

std::map<HolderId, std::string> BatchSender::failures() const {
  const std::scoped_lock lock(mutex_);
  return failures_;
}

}  // namespace dlvr
