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
  if (!links_) links_.emplace(plan.authority_pem(), 1 + limits_.threads / kWorkersPerLinkThread, limits_.link_mbit_s);
  while (workers_.size() < limits_.threads) workers_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  renew(timestep, plan);

  const std::scoped_lock lock(mutex_);
  for (const wire::IngestHolder& holder : plan.holders()) {
    holders_[holder.id()] = holder;
    routes_.set_dialable(holder.id(), !holder.has_detour() || holder.detour().is_last_resort());
  }
  rounds_.insert_or_assign(timestep,
                           Round{{plan.dataset(), timestep}, tree, std::move(source), plan.grant(), batches.size()});
  for (UploadBatch& batch : batches) {
    std::vector<HolderId> targets;
    std::ranges::set_difference(batch.replicas, batch.have_it, std::back_inserter(targets));
    const BatchId id = queue_.add(targets, batch.bytes);
    // A round of one batch, such as a timestep's last block, leaves the link idle, and is done sooner straight.
    jobs_[id] = {
        .timestep = timestep, .batch = std::move(batch), .targets = targets, .may_be_passed = batches.size() > 1};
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
  job.records.clear();
  for (const PackedBlock& block : packed.blocks) job.records.push_back(record_of(block, job.batch));
  job.bytes = voxels.size();
  job.order = packed.order_to_take();
  lock.lock();
  if (!renewed_.wait(lock, stop, [&] { return Clock::now() < may_send_until_; })) return;
  packed.put.set_grant(round.grant);
  queue_.made(id, voxels.size());

  std::vector<HolderId> allowed, barred;
  for (const HolderId holder : job.targets) {
    if (std::ranges::count(job.stored_on, holder) == 0)
      (revoked_.contains(holder) ? barred : allowed).push_back(holder);
  }
  const bool is_passed = job.may_be_passed && job.bytes >= kLeastBytesToPass;
  job.route = is_passed ? routes_.choose(allowed, job.bytes, Clock::now()) : BatchRoute{.direct = allowed};
  job.open_puts = job.route.direct.size();
  packed.put.set_wants_pass(!job.route.takers.empty());
  for (const HolderId holder : job.route.direct) {
    traffic_.sent_bytes += job.bytes;
    links_->put(holders_.at(holder), packed.put, voxels, std::bind_front(&BatchSender::note_put, this, id, holder));
  }
  for (const HolderId holder : barred) {
    note_failure(holder, "it is revoked");
    end_call(id, holder);
  }
}

void BatchSender::note_put(BatchId id, HolderId holder, const HolderLinks::Answer& answer) {
  const std::scoped_lock lock(mutex_);
  Job& job = jobs_.at(id);
  if (--job.open_puts == 0) queue_.sent(id);
  if (holder == job.route.direct.front()) pass_on(id, std::get_if<wire::Stored>(&answer));
  note_answer(id, holder, answer);
}

// If the giver has failed, the blocks need another round anyway, and so the takers wait for that.
void BatchSender::pass_on(BatchId id, const wire::Stored* stored) {
  Job& job = jobs_.at(id);
  const HolderId giver = job.route.direct.front();
  job.order.set_grant(rounds_.at(job.timestep).grant);
  job.order.set_giver(giver);
  if (stored) job.order.set_pass(stored->pass());
  for (const HolderId taker : job.route.takers) {
    if (revoked_.contains(taker)) note_failure(taker, "it is revoked");
    if (stored && !revoked_.contains(taker)) {
      links_->take(holders_.at(taker), job.order, job.bytes, std::bind_front(&BatchSender::note_take, this, id, taker));
    } else {
      routes_.end_pass(giver, job.bytes);
      end_call(id, taker);
    }
  }
}

void BatchSender::note_take(BatchId id, HolderId taker, const HolderLinks::Answer& answer) {
  const std::scoped_lock lock(mutex_);
  Job& job = jobs_.at(id);
  const HolderId giver = job.route.direct.front();
  routes_.end_pass(giver, job.bytes);
  const Fault* const failure = std::get_if<Fault>(&answer);
  if (failure && failure->reason == "no_source") {
    routes_.note_outcome(giver, taker, false, Clock::now());
    job.missed.push_back(taker);
    return end_call(id, taker);
  }
  if (!failure) {
    routes_.note_outcome(giver, taker, true, Clock::now());
    traffic_.passed_bytes += job.bytes;
  }
  note_answer(id, taker, answer);
}

void BatchSender::note_answer(BatchId id, HolderId holder, const HolderLinks::Answer& answer) {
  if (const Fault* const failure = std::get_if<Fault>(&answer)) {
    note_failure(holder, failure->what());
  } else {
    jobs_.at(id).stored_on.push_back(holder);
  }
  end_call(id, holder);
}

void BatchSender::note_failure(HolderId holder, std::string_view reason) {
  news_.failures.try_emplace(holder, holders_.at(holder).name() + ": " + std::string(reason));
  for (const BatchId dropped : queue_.drop_waiting(holder)) end_job(dropped);
}

void BatchSender::end_call(BatchId id, HolderId holder) {
  if (queue_.answered(id, holder)) end_job(id);
  room_.notify_one();
}

void BatchSender::end_job(BatchId id) {
  Job job = std::move(jobs_.extract(id).mapped());
  if (!job.missed.empty() && job.stored_on.size() + job.missed.size() == job.targets.size()) {
    job.may_be_passed = false;
    const BatchId again = queue_.add(std::exchange(job.missed, {}), job.batch.bytes, /*is_overdue=*/true);
    jobs_[again] = std::move(job);
    return;
  }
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

BatchSender::Traffic BatchSender::traffic() const {
  const std::scoped_lock lock(mutex_);
  return traffic_;
}

}  // namespace dlvr
