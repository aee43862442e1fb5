#include "tools/ingest/sender.h"

#include <algorithm>
#include <utility>

#include "common/protocol/convert.h"
#include "tools/ingest/packing.h"

namespace dlvr {
namespace {

constexpr unsigned kWorkersPerLinkThread = 4;

std::vector<Destination> unsaved_blocks(const BlockTree& tree, const wire::IngestPlan& plan) {
  std::vector<Destination> destinations;
  for (const wire::BlockPlacement& placement : plan.blocks()) {
    if (placement.saved() && !placement.lacks_copies()) continue;
    require_wire(placement.block() < tree.leaf_count() && placement.replicas_size() == kCopies, "plan");
    destinations.push_back({.block = placement.block()});
    std::ranges::copy(placement.replicas(), destinations.back().replicas.begin());
  }
  return destinations;
}

wire::StoredBlock record_of(const PackedBlock& packed, const UploadBatch& batch) {
  wire::StoredBlock record;
  record.set_block(packed.block);
  record.set_fingerprint(packed.fingerprint);
  record.set_hash(packed.hash.data(), packed.hash.size());
  *record.mutable_seams() = to_wire(packed.seams);
  record.set_summary(&packed.summary, sizeof packed.summary);
  record.mutable_replicas()->Assign(batch.replicas.begin(), batch.replicas.end());
  return record;
}

}  // namespace

BatchSender::BatchSender(const WriterLimits& limits) : limits_(limits), queue_(limits.memory_bytes) {}

void BatchSender::begin_round(uint32_t timestep, const BlockTree& tree, std::shared_ptr<const VolumeSource> source,
                              const wire::IngestPlan& plan) {
  std::vector<Destination> destinations = unsaved_blocks(tree, plan);
  recall_early_copies(timestep, destinations);
  std::vector<UploadBatch> batches = make_batches(tree, destinations);
  require_wire(!batches.empty(), "plan");
  if (!links_) links_.emplace(plan.authority_pem(), 1 + limits_.threads / kWorkersPerLinkThread);
  while (workers_.size() < limits_.threads) workers_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  renew(timestep, plan);

  const std::scoped_lock lock(mutex_);
  for (const wire::IngestHolder& holder : plan.holders()) holders_[holder.id()] = holder;
  rounds_.insert_or_assign(timestep,
                           Round{{plan.dataset(), timestep}, tree, std::move(source), plan.grant(), batches.size()});
  for (UploadBatch& batch : batches) {
    std::vector<HolderId> targets;
    std::ranges::set_difference(batch.replicas, batch.have_it, std::back_inserter(targets));
    const BatchId id = queue_.add(targets, batch.bytes);
    jobs_[id] = {timestep, std::move(batch), targets};
  }
  room_.notify_one();
}

// Leaves one replica out of `have_it` even if all have it, since a job ends with an answer.
void BatchSender::recall_early_copies(uint32_t timestep, std::span<Destination> destinations) {
  const std::scoped_lock lock(mutex_);
  for (Destination& destination : destinations) {
    const auto early = early_copies_.find({timestep, destination.block});
    if (early == early_copies_.end()) continue;
    for (const HolderId holder : early->second) {
      const bool is_replica = std::ranges::count(destination.replicas, holder) > 0;
      if (is_replica && destination.have_it.size() + 1 < kCopies) destination.have_it.push_back(holder);
    }
  }
}

void BatchSender::note_early_copy(uint32_t timestep, BlockId block, HolderId holder) {
  const std::scoped_lock lock(mutex_);
  early_copies_[{timestep, block}].insert(holder);
}

void BatchSender::work(const std::stop_token& stop) {
  try {
    std::unique_lock lock(mutex_);
    std::optional<BatchId> batch;
    while (!stop.stop_requested() && room_.wait(lock, stop, [&] { return (batch = queue_.take()).has_value(); })) {
      room_.notify_one();  // There may be room for another.
      send(*batch, lock, stop);
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    error_ = std::current_exception();
    ended_.notify_one();
  }
}

// The job and its round stay where they are until its holders have answered.
void BatchSender::send(BatchId id, std::unique_lock<std::mutex>& lock, const std::stop_token& stop) {
  Job& job = jobs_.at(id);
  const Round& round = rounds_.at(job.timestep);
  lock.unlock();
  BlockBatch packed = pack_batch(*round.source, round.timestep, round.tree, job.batch);
  const Attachment voxels = Attachment::of(std::move(packed.voxels));
  for (const PackedBlock& block : packed.blocks) job.records.push_back(record_of(block, job.batch));
  lock.lock();
  if (!renewed_.wait(lock, stop, [&] { return Clock::now() < may_send_until_; })) return;
  packed.put.set_grant(round.grant);
  queue_.made(id, voxels.size());
  std::vector<HolderId> barred;
  for (const HolderId holder : job.targets) {
    if (revoked_.contains(holder)) {
      barred.push_back(holder);
      continue;
    }
    bytes_sent_ += voxels.size();
    links_->put(holders_.at(holder), packed.put, voxels,
                [this, id, holder](const std::optional<Fault>& failure) { note_answer(id, holder, failure); });
  }
  lock.unlock();
  for (const HolderId holder : barred)
    note_answer(id, holder, Fault(FaultKind::unavailable, "revoked", "it is revoked"));
  lock.lock();
}

void BatchSender::note_answer(BatchId id, HolderId holder, const std::optional<Fault>& failure) {
  const std::scoped_lock lock(mutex_);
  if (failure) {
    news_.failures.try_emplace(holder, holders_.at(holder).name() + ": " + failure->what());
    for (const BatchId dropped : queue_.drop_waiting(holder)) end_job(dropped);
  } else {
    jobs_.at(id).stored_on.push_back(holder);
  }
  if (queue_.answered(id, holder)) end_job(id);
  room_.notify_one();
}

void BatchSender::end_job(BatchId id) {
  Job job = std::move(jobs_.extract(id).mapped());
  for (wire::StoredBlock& record : job.records) {
    if (job.stored_on.size() < job.targets.size()) {
      early_copies_[{job.timestep, record.block()}].insert(job.stored_on.begin(), job.stored_on.end());
    } else {
      early_copies_.erase({job.timestep, record.block()});
      news_.stored[job.timestep].push_back(std::move(record));
    }
  }
  if (--rounds_.at(job.timestep).open_batches > 0) return;
  rounds_.erase(job.timestep);
  news_.ended.insert(job.timestep);
  ended_.notify_one();
}

BatchSender::News BatchSender::collect(Time until) {
  std::unique_lock lock(mutex_);
  ended_.wait_until(lock, until, [&] { return error_ || !news_.ended.empty(); });
  if (error_) std::rethrow_exception(error_);
  return std::exchange(news_, {});
}

void BatchSender::renew(uint32_t timestep, const wire::IngestPlan& terms) {
  const std::scoped_lock lock(mutex_);
  if (const auto round = rounds_.find(timestep); round != rounds_.end()) round->second.grant = terms.grant();
  revoked_ = {terms.revoked_holders().begin(), terms.revoked_holders().end()};
  may_send_until_ = Clock::now() + kTermsLifetime;
  renewed_.notify_all();
}

bool BatchSender::is_short_of_work() const {
  const std::scoped_lock lock(mutex_);
  return queue_.is_short();
}

uint64_t BatchSender::bytes_sent() const {
  const std::scoped_lock lock(mutex_);
  return bytes_sent_;
}

}  // namespace dlvr
