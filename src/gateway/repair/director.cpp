#include "gateway/repair/director.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/blocks/recording.h"
#include "gateway/cluster/status.h"
#include "gateway/repair/copy_order.h"
#include "gateway/repair/election.h"
#include "gateway/repair/holder_views.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleTurn = 1s;
constexpr Duration kBusyTurn = 20ms;
constexpr int kRestsForEachPlan = 4;  // So that planning takes at most a fifth of a core.
constexpr Duration kLongestRest = 3s;
constexpr Duration kPauseAfterFailure = 2s;
constexpr Duration kFirstRest = 2 * kPauseAfterFailure, kLongestRestAfterFailure = 30s, kFailureMemory = 10min;
constexpr Duration kLongestSilence = 3s;
constexpr Duration kPublishInterval = 500ms;

// Not by their liveness, which a gateway that hears nobody holds against nobody.
uint32_t holders_reached(const Roster& roster) {
  return std::ranges::count_if(roster.members(), [now = Clock::now()](const auto& entry) {
    const ConnectionPtr& connection = entry.second.link->connection;
    return connection && now - connection->last_heard() < kLongestSilence;
  });
}

}  // namespace

Director::Director(Context& context)
    : context_(context),
      auditor_(context, [this] { note_news(); }),
      copied_bytes_(context.node.metrics().counter("dlvr_repair_bytes_total", "Bytes that repair has had copied.")),
      failed_targets_(kFirstRest, kLongestRestAfterFailure),
      failed_cubes_(kFirstRest, kLongestRestAfterFailure) {
  context.node.fleet().on_connect([this](const FleetMember& member) { failed_targets_.forget(member.id); });
  const std::string certificate = read_text(CredentialFiles::of_cluster(context.node.config().keys_dir).certificate);
  const std::chrono::sys_seconds keys_end{std::chrono::seconds(certificate_expiry(certificate))};
  spawn(
      context.node.loop(),
      stand_for_director(context.catalog, context.node.config().name, [this] { return would_do_better(); }, keys_end));
  spawn(context.node.loop(), run());
}

Async<> Director::run() {
  while (true) {
    const Time began = Clock::now();
    has_news_ = false;
    if (context_.directs() && context_.catalog.replica().unloaded().empty()) co_await take_turn();
    co_await sleep_for(kBusyTurn + std::min(kLongestRest, (Clock::now() - began) * kRestsForEachPlan));
    if (!has_news_) co_await news_.wait(began + kIdleTurn);
  }
}

void Director::note_news() {
  has_news_ = true;
  news_.notify_all();
}

bool Director::would_do_better() const {
  const Directory& directory = context_.catalog.directory();
  if (!context_.catalog.is_up() || !context_.catalog.replica().unloaded().empty()) return false;
  return has_fresh_report(directory) && holders_reached(context_.roster) > directory.repair.holders_reached();
}

void Director::take_over() {
  const Directory& directory = context_.catalog.directory();
  if (std::exchange(office_, directory.director_revision) == directory.director_revision) return;
  filling_ = {directory.repair.filling().begin(), directory.repair.filling().end()};
  absences_.take_over(directory.repair);
  progress_ = CopyProgress(directory.repair.copies_made());
}

RepairView Director::view() const {
  RepairView view = view_cluster(context_, absences_, auditor_.findings());
  view.seed = random_id();
  const Time now = Clock::now();
  for (size_t id = 0; id < view.holders.size(); ++id) {
    view.holders[id].shunned = failed_targets_.is_resting(id, now);
    view.holders[id].settled &= auditor_.has_checked(id);  // Or it may be sent what it has.
  }
  return view;
}

Async<std::map<CubeKey, FailedCube>> Director::failed_cubes() {
  TimeSlice slice;
  const Time now = Clock::now();
  failed_cubes_.forget_rested_before(now - kFailureMemory);
  std::map<CubeKey, FailedCube> failed;
  for (auto next = last_targets_.begin(); next != last_targets_.end();) {
    const auto [cube, target] = *next++;
    if (failed_cubes_.remembers(cube)) {
      failed[cube] = {failed_cubes_.is_resting(cube, now), target};
    } else {
      last_targets_.erase(cube);
    }
    co_await slice.yield_if_spent();
  }
  co_return failed;
}

Async<> Director::take_turn() {
  take_over();
  std::map<CubeKey, FailedCube> failed = co_await failed_cubes();
  // A job that ends before the view is taken only seems to run on.
  TimeSlice slice;
  CopyQueue::Snapshot jobs = queue_.take_snapshot();
  co_await slice.yield_if_spent();
  RepairView now = view();
  now.failed = std::move(failed);
  const uint32_t unchecked = auditor_.holders_unchecked();
  const std::vector<uint32_t> audited_runs = auditor_.audited_runs();
  const Revision recovered = context_.catalog.directory().recovered_revision;
  const auto make_plan = [&] {
    now.running = std::exchange(jobs, {}).running();
    return plan_copies(now, filling_);
  };
  CopyPlan plan = co_await run_on(context_.workers, make_plan);
  destroy_on(context_.workers, std::move(now));
  destroy_on(context_.workers, queue_.replace(std::move(plan.backlog)));
  slice = {};
  for (size_t number = 0; number < queue_.backlog_size(); ++number) {
    if (const auto job = queue_.try_begin(number)) spawn(context_.node.loop(), run_job(*job));
    co_await slice.yield_if_spent();
  }
  progress_.note_left(plan.bytes_left, queue_.running().size(), Clock::now());
  record::Repair repair = report(plan);
  repair.set_holders_unchecked(unchecked);
  repair.mutable_audited_runs()->Add(audited_runs.begin(), audited_runs.end());
  repair.set_recovered_revision(recovered);
  spawn(context_.node.loop(), publish(std::move(repair)));
}

Async<> Director::run_job(CopyQueue::Running job) {
  std::vector<BlockId> copied;
  try {
    copied = co_await copy(job);
  } catch (const Fault& fault) {
    spdlog::info("copying to {}: {}", context_.roster.find(job->target)->link->name, fault.what());
  }
  auditor_.note_copied(*job, copied);
  const uint64_t bytes = job->bytes * copied.size() / job->blocks.size();
  progress_.note_copied(copied.size(), bytes);
  if (job->moves_bytes()) copied_bytes_.add(static_cast<double>(bytes));
  if (const CubeKey cube(job->of, job->cube); copied.size() == job->blocks.size()) {
    failed_targets_.forget(job->target);
    failed_cubes_.forget(cube);
  } else {
    if (context_.catalog.is_up()) failed_cubes_.note_failure(cube, Clock::now());
    last_targets_[cube] = job->target;
    auditor_.check_soon(job->target);
    for (const HolderId source : job->sources) auditor_.check_soon(source);
    co_await sleep_for(kPauseAfterFailure);
  }
  queue_.end(job);
  note_news();
}

// Gives the blocks that the target now has, on record.
Async<std::vector<BlockId>> Director::copy(CopyQueue::Running job) {
  const DatasetPtr dataset = context_.catalog.directory().find(job->of.dataset);
  const uint64_t round = context_.catalog.directory().fence.round();
  const Time began = Clock::now();
  std::vector<BlockChange> changes;
  try {
    changes = co_await fetch(*job, dataset);
  } catch (const Fault&) {
    release(job, std::nullopt);
    throw;
  }
  release(job, Clock::now() - began);
  const HolderId adopted = job->adopts_draining ? job->target : kNoHolder;
  const std::vector<Recorded> results =
      co_await confirm_and_record(context_, dataset, job->of.timestep, changes, round, adopted);
  std::vector<BlockId> copied;
  for (size_t i = 0; i < changes.size(); ++i) {
    if (results[i].done()) copied.push_back(changes[i].block);
  }
  co_return copied;
}

// Gives the changes for the blocks that the target now has.
Async<std::vector<BlockChange>> Director::fetch(const CopyJob& job, const DatasetPtr& dataset) {
  const BlockTable* block_table = dataset ? context_.catalog.replica().find(job.of) : nullptr;
  if (!block_table) throw Fault(FaultKind::not_found, "no_such_dataset", "the dataset has been deleted");
  wire::FetchBlocks order;
  *order.mutable_geometry() = to_wire(block_table->tree());
  order.set_grant(context_.grant(job.of, wire::StorageGrant::READ));
  wire::SourcedBlocks& wanted = *order.add_wanted();
  for (const HolderId source : job.sources) *wanted.add_sources() = context_.roster.source(source);
  std::vector<BlockChange> changes;
  for (const BlockId block : job.blocks) {
    const BlockKey key = block_table->key_of(block);
    add_wanted(order, block_table, key);
    changes.push_back({.block = block, .fingerprint = key.fingerprint, .replicas = job.replicas, .from = job.replicas});
    changes.back().replicas[job.place] = job.target;
  }
  // The target may have to wait out each source in turn.
  const Duration timeout = transfer_time(job.bytes) * std::ssize(job.sources);
  try {
    const bool is_described = co_await context_.notes.describe(job.target, dataset->id);
    if (!is_described) throw Fault(FaultKind::unavailable, "holder_down", "the holder lacks the dataset's description");
    const auto reply = co_await context_.roster.call<wire::Lacking>(job.target, std::move(order), Lane::bulk, timeout);
    std::erase_if(changes, [&](auto& change) { return std::ranges::count(reply.message.blocks(), change.block) > 0; });
  } catch (const Fault& fault) {
    if (fault.reason == "disk_full") context_.roster.note_room(job.target, 0);
    failed_targets_.note_failure(job.target, Clock::now());
    throw;
  }
  co_return changes;
}

// While nothing can be recorded, nothing more is copied.
void Director::release(CopyQueue::Running job, std::optional<Duration> took) {
  if (!context_.directs()) destroy_on(context_.workers, queue_.replace({}));
  for (const CopyQueue::Running next : queue_.release(job, took)) spawn(context_.node.loop(), run_job(next));
}

record::Repair Director::report(const CopyPlan& plan) const {
  record::Repair repair;
  repair.set_blocks_short(plan.blocks_short);
  repair.set_blocks_short_for_now(plan.blocks_short_for_now);
  repair.set_blocks_unreadable(plan.blocks_unreadable);
  repair.set_copies_to_make(plan.copies_to_make);
  repair.set_copies_stuck(plan.copies_stuck);
  repair.set_director(context_.node.config().name);
  repair.set_holders_reached(holders_reached(context_.roster));
  repair.mutable_filling()->Add(filling_.begin(), filling_.end());
  absences_.add_to(repair, context_.roster);
  repair.set_copies_unrecorded(auditor_.copies_unrecorded());
  repair.set_copies_to_move(plan.copies_to_move);
  repair.set_copies_made(progress_.copies_made());
  repair.set_seconds_left(progress_.seconds_left());
  return repair;
}

Async<> Director::publish(record::Repair repair) {
  const Directory& directory = context_.catalog.directory();
  const std::string bytes = repair.SerializeAsString();
  const bool is_news = !has_fresh_report(directory) || bytes != directory.repair.SerializeAsString();
  if (Clock::now() < next_publication_ || !is_news || !context_.directs()) co_return;
  next_publication_ = Clock::now() + kPublishInterval;
  Txn txn{.unchanged = {{keys::kRepair, directory.repair_revision}}, .puts = {{keys::kRepair, bytes}}};
  co_await context_.catalog.commit(std::move(txn));
}

}  // namespace dlvr
