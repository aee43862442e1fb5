#include "gateway/api/data_service.h"

#include <fmt/format.h>

#include "catalog/records/facts_cache.h"
#include "catalog/records/recovering.h"
#include "common/net/result_by.h"
#include "common/protocol/combining.h"
#include "common/protocol/convert.h"
#include "common/protocol/frame_json.h"
#include "gateway/access/appending.h"
#include "gateway/access/datasets.h"
#include "gateway/access/deleting.h"
#include "gateway/access/retiring.h"
#include "gateway/access/tokens.h"
#include "gateway/blocks/box_reading.h"
#include "gateway/blocks/bulk_threads.h"
#include "gateway/blocks/derived_datasets.h"
#include "gateway/blocks/direct_ingest.h"
#include "gateway/blocks/reading.h"
#include "gateway/blocks/reading_back.h"
#include "gateway/blocks/saving.h"
#include "gateway/blocks/saving_trees.h"
#include "gateway/blocks/spare_finder.h"
#include "gateway/cluster/hidden_datasets.h"
#include "gateway/cluster/member_names.h"
#include "gateway/cluster/status.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recovery.h"
#include "gateway/recovery/site_list.h"
#include "gateway/reduce/copying.h"
#include "gateway/reduce/deriving.h"
#include "gateway/reduce/reducing.h"
#include "gateway/repair/absence_recorder.h"
#include "gateway/repair/block_examiner.h"
#include "gateway/repair/director.h"
#include "gateway/repair/drain.h"
#include "gateway/repair/drain_checks.h"
#include "gateway/repair/region_director.h"

namespace dlvr {
namespace {

// A frame is refused within 200 ms, so it waits only this long for a catalog that is silent.
constexpr Duration kFramePatience = std::chrono::milliseconds(130);
// This leaves the scheduler time to rank the view, and then to refuse it.
constexpr Duration kPlacesPatience = std::chrono::milliseconds(80);
constexpr Duration kCatchUpTick = std::chrono::milliseconds(5);
// With such a limit a frame can outwait an election of the catalog's leader, if enough members are there to vote.
constexpr int kPatientLimitMs = 5001;
constexpr Duration kLongestElection = std::chrono::seconds(3);
// How long the upload that completes a timestep waits for its summaries.
constexpr Duration kSummariesPatience = std::chrono::seconds(2);

NoTime no_time_for_catalog(FrameLimit frame) {
  if (frame.limit_ms == kMaxLimitMs) return NoTime(0);
  return NoTime(std::clamp(2 * frame.limit_ms, 2 * kPatientLimitMs, kMaxLimitMs));
}

void require_no_seams(const DatasetEntry& dataset, const BlockTable& table) {
  if (!table.has_seams(dataset.margins_of(table.key().timestep))) return;
  throw Fault(FaultKind::conflict, "margins_differ",
              "timestep: its blocks' margins are not exactly their neighbours' voxels, as when uploads of two volumes "
              "have met, or its pieces were rounded differently. Delete the dataset and load it again, or draw the "
              "dataset that `dlvr derive` makes of it.");
}

FactsCache::Room room_for_summaries(const NodeConfig& config) {
  return {static_cast<size_t>(config.gateway.summaries_mb) << 20, config.data_dir / "summaries-1",
          static_cast<uint64_t>(config.gateway.summaries_disk_mb) << 20};
}

}  // namespace

Time last_wait(Time arrived, int limit_ms) { return arrived + std::chrono::milliseconds(limit_ms + kGraceMs / 2); }

Fault places_from_memory() {
  return from_memory({FaultKind::unavailable, "no_live_copy", "some blocks have no live copy"});
}

struct DataService::Parts {
  Parts(Node& node, asio::thread_pool& workers)
      : context(node, workers, bulk_threads()),
        facts(node.loop(), workers, context.catalog, room_for_summaries(node.config())),
        memory(context),
        session(context, memory),
        lease(context, session),
        revocations(context, session),
        layouts(context),
        revocation_copies(context, session),
        tokens(context, lease, revocations, revocation_copies),
        recovery(context, revocations),
        attendance(context),
        director(context),
        regions(context) {}

  Async<DrainProgress> check_drain(std::string holder, Permit permit) {
    const DrainProgress progress = co_await advance_drain(context, revocations, holder, permit);
    if (!progress.done) co_return progress;
    co_await revocation_copies.spread();
    co_await context.await_memory();
    if (revocation_copies.are_kept()) co_return progress;
    co_return DrainProgress{.remark = "waiting until most holders, in three groups, have noted that it has left"};
  }

  bool is_complete(const BlockPath& path) const {
    const auto found = context.catalog.directory().datasets.find(path.dataset);
    if (found == context.catalog.directory().datasets.end()) return false;
    const BlockTable* block_table = context.catalog.replica().find({found->second->id, path.timestep});
    return block_table != nullptr && block_table->is_complete();
  }

  // A slow catalog must not make a saved block seem unsaved.
  Async<Listing<DatasetPtr>> fresh_dataset(const BlockPath& path) {
    Freshness freshness{};
    if (is_complete(path)) {
      freshness = co_await context.catalog.try_catch_up();
      co_await recovery.await_names();
    } else {
      freshness = co_await context.catalog.catch_up_unless_down();
      co_await recovery.await_first_pass();
    }
    co_await lease.require();
    DatasetPtr dataset = co_await find_same_dataset(context, path.dataset, path.dataset_id, path.timestep);
    co_return Listing<DatasetPtr>{std::move(dataset), freshness};
  }

  // Ties the path to the dataset that has its name now.
  Async<UploadShape> shape_of(BlockPath& path, FaultKind if_no_tree) {
    const Listing<DatasetPtr> found = co_await fresh_dataset(path);
    path.dataset_id = found.value->id;
    const BlockTree tree = co_await context.tree(found.value, path.timestep, if_no_tree);
    co_return UploadShape(found.value->description, tree, path.block, path.last.value_or(path.block));
  }

  uint32_t or_first_ready(std::optional<uint32_t> timestep, DatasetId dataset) const {
    if (timestep) return *timestep;
    const std::vector<uint32_t> ready = context.catalog.replica().ready_timesteps(dataset);
    return ready.empty() ? 0 : ready.front();
  }

  bool knows_first_ready(DatasetId dataset) const {
    const BlockTable* first = context.catalog.replica().find({dataset, 0});
    return context.catalog.replica().is_loaded(dataset) || (first != nullptr && first->is_complete());
  }

  // The furthest that a frame has to go for its timestep.
  enum class Source { memory, disk, catalog };
  Source source_of(const DatasetEntry& dataset, std::optional<uint32_t> timestep) const {
    const Replica& replica = context.catalog.replica();
    if (!timestep && !knows_first_ready(dataset.id)) return Source::catalog;
    const TimestepKey key{dataset.id, or_first_ready(timestep, dataset.id)};
    const BlockTable* block_table = replica.find(key);
    if (!block_table || !block_table->is_complete()) return replica.is_loaded(key) ? Source::memory : Source::catalog;
    if (facts.is_in_memory(*block_table)) return Source::memory;
    return facts.missing_bytes(*block_table) > 0 ? Source::catalog : Source::disk;
  }

  // After a stall, blocks may have left all the holders that the replica has for them. A patient frame makes do with
  // those after a quarter of its limit. Any other waits only while it can still be refused. Then it is, if the catalog
  // is answering, and otherwise it makes do.
  Async<> await_places(std::string name, std::optional<uint32_t> timestep, FrameLimit frame) {
    Catalog& catalog = context.catalog;
    const DatasetId dataset = context.known_dataset(name, timestep.value_or(0))->id;
    const bool may_refuse = frame.limit_ms < kPatientLimitMs && Clock::now() < frame.arrived + kFramePatience;
    const Time deadline = frame.after(may_refuse ? kPlacesPatience : std::chrono::milliseconds(frame.limit_ms) / 4);
    const auto give_up = [&] {
      if (may_refuse && context.etcd.heard() > frame.arrived) throw no_time_for_catalog(frame);
    };
    while (lease.is_catching_up() && Clock::now() < deadline) {
      const BlockTable* table = catalog.replica().find({dataset, or_first_ready(timestep, dataset)});
      const bool is_patient = frame.limit_ms >= kPatientLimitMs && table && table->is_complete();
      if (!is_patient && context.etcd.heard() < frame.arrived && Clock::now() > frame.arrived + kFramePatience / 3)
        co_return;
      co_await sleep_for(kCatchUpTick);
    }
    if (lease.is_catching_up()) give_up();
    const TimestepKey key{dataset, or_first_ready(timestep, dataset)};
    const BlockTable* known = catalog.replica().find(key);
    if (!known || !known->is_complete() || catalog.replica().is_loaded(key) || !catalog.is_up()) co_return;
    const std::function load = [&catalog, key](size_t) -> Async<bool> {
      try {
        co_await catalog.load(key);
      } catch (const Fault&) {
        co_return false;
      }
      co_return true;
    };
    if (!co_await result_by(deadline, load)) give_up();
  }

  // By the time that a refusal is due, the catalog must have begun to answer.
  Async<ReadyTimestep> known_timestep(std::string name, std::optional<uint32_t> timestep,
                                      std::optional<FrameLimit> frame) {
    co_await lease.require(frame ? frame->due : Time::max());
    if (frame) {
      co_await await_places(name, timestep, *frame);
      co_await lease.require(frame->due);
    }
    const DatasetPtr dataset = context.known_dataset(name, timestep.value_or(0));
    const Source source = source_of(*dataset, timestep);
    if (!frame || source == Source::memory) co_return co_await read_timestep(dataset, timestep);
    const std::function read = [this, dataset, timestep](size_t) { return read_timestep(dataset, timestep); };
    const Time verdict = frame->after(kFramePatience);
    bool can_outwait = source == Source::catalog && frame->limit_ms >= kPatientLimitMs &&
                       context.etcd.heard() + kLongestElection > frame->arrived;
    if (can_outwait) can_outwait = !co_await context.etcd.is_majority_silent(verdict);
    std::optional<ReadyTimestep> ready = co_await result_by(verdict, read);
    if (!ready &&
        (can_outwait || source_of(*dataset, timestep) != Source::catalog || context.etcd.heard() > frame->arrived)) {
      ready = co_await result_by(frame->after(std::chrono::milliseconds(frame->limit_ms)), read);
    }
    if (!ready) throw no_time_for_catalog(*frame);
    co_return std::move(*ready);
  }

  // Before a frame is told that its timestep is absent. While the catalog works, another gateway may have saved it.
  Async<Freshness> catch_up_for(FrameLimit frame) {
    const std::function catch_up = [this](size_t) { return context.catalog.catch_up_unless_down(); };
    const Time verdict = frame.after(kFramePatience);
    std::optional<Freshness> freshness = co_await result_by(frame.arrived + kFramePatience / 6, catch_up);
    if (freshness) co_return *freshness;
    // The suggested limit is a patient one, or a catalog that is always slow could never deny anything. Such a frame
    // gives the members their whole time to be heard, even if this gateway was late to see it.
    const bool is_patient = frame.limit_ms >= kPatientLimitMs;
    const Time heard_by = is_patient ? Clock::now() + kFramePatience * 5 / 6 : verdict;
    if (co_await context.etcd.is_majority_silent(heard_by)) co_return Freshness::from_memory;
    const Time deadline = is_patient ? frame.after(std::chrono::milliseconds(frame.limit_ms) / 2) : verdict;
    freshness = co_await result_by(deadline, catch_up);
    if (!freshness) throw no_time_for_catalog(frame);
    co_return *freshness;
  }

  // So that a frame can follow an upload at once, whatever the catalog does next.
  Async<> read_summaries_if_complete(TimestepKey key) {
    const BlockTable* block_table = context.catalog.replica().find(key);
    if (!block_table || !block_table->is_complete() || !facts.has_room_for(*block_table)) co_return;
    const std::function read = [this, block_table = *block_table](size_t) -> Async<bool> {
      co_await facts.prefetch(block_table);
      co_return true;
    };
    co_await result_by(Clock::now() + kSummariesPatience, read);
  }

  Async<ReadyTimestep> read_timestep(DatasetPtr dataset, std::optional<uint32_t> timestep) {
    if (!timestep) co_await context.block_table(dataset, 0);
    if (!timestep && !knows_first_ready(dataset->id)) co_await context.catalog.load(dataset->id);
    if (!timestep) context.require_ready_known(*dataset, /*needs_all=*/false);
    const BlockTable block_table = co_await context.block_table(dataset, or_first_ready(timestep, dataset->id));
    if (!block_table.has_tree()) {
      throw context.denial({FaultKind::conflict, "not_ready",
                            fmt::format(R"(timestep {} of "{}" has no tree yet, and so no blocks)",
                                        block_table.key().timestep, dataset->description.name)},
                           dataset);
    }
    if (!block_table.is_complete()) {
      throw context.denial(
          {FaultKind::conflict, "not_ready",
           fmt::format(R"(timestep {} of "{}": only {} of its {} blocks are saved)", block_table.key().timestep,
                       dataset->description.name, block_table.proven_count(), block_table.block_count())},
          dataset);
    }
    require_no_seams(*dataset, block_table);
    ReadyTimestep ready{.replicas = block_table.shared_replicas()};
    ready.facts = co_await facts.get(block_table);
    ready.newest_replicas = [this, key = ready.facts->key, content = ready.facts->content] {
      const BlockTable* newest = context.catalog.replica().find(key);
      return newest && newest->is_complete() && newest->content() == content ? newest->shared_replicas() : nullptr;
    };
    ready.is_from_memory = [this] { return !context.catalog.is_up() || lease.is_catching_up(); };
    ready.spares_of = [this, of = ready.facts](BlockId block) { return spares.spares_of(*of, block); };
    ready.seek_spares = [this, of = ready.facts](BlockId block) { return spares.seek(of, block); };
    co_return ready;
  }

  Context context;
  FactsCache facts;
  CatalogMemory memory;
  Session session;
  Lease lease;
  Revocations revocations;
  Layouts layouts;
  RevocationCopies revocation_copies;
  Tokens tokens;
  Recovery recovery;
  AbsenceRecorder attendance;
  Director director;
  DrainChecks drain_checks;
  RegionDirector regions;
  SpareFinder spares{context};
  BlockExaminer examiner{context};
};

DataService::DataService(Node& node, asio::thread_pool& workers, std::function<double()> link_bytes_per_s)
    : parts_(std::make_unique<Parts>(node, workers)) {
  parts_->context.link_bytes_per_s = std::move(link_bytes_per_s);
  node.add_health_check([this] { return parts_->lease.is_valid() ? "" : parts_->lease.trouble(); });
  node.add_health_check([this] { return parts_->recovery.is_hearing_names() ? "still listing the holders" : ""; });
  add_status_metrics(parts_->context);
  spawn(node.loop(), end_former_drains(parts_->context, parts_->revocations));
  node.metrics().gauge("dlvr_timesteps_in_memory", "Ready timesteps whose summaries are in memory.",
                       [this] { return parts_->facts.count_in_memory(); });
  node.metrics().gauge("dlvr_timesteps_on_disk", "Ready timesteps whose summaries are on this gateway's disk.",
                       [this] { return parts_->facts.count_on_disk(); });
}

DataService::~DataService() = default;

bool DataService::started() const { return parts_->lease.has_begun(); }

Async<void> DataService::require_lease() const { return parts_->lease.require(); }

Async<ReadyTimestep> DataService::ready_timestep(std::string name, std::optional<uint32_t> timestep,
                                                 std::optional<FrameLimit> frame) {
  try {
    co_return co_await parts_->known_timestep(name, timestep, frame);
  } catch (const Fault& fault) {
    if (fault.kind == FaultKind::unavailable) throw;
  }
  Async<Freshness> catching_up = frame ? parts_->catch_up_for(*frame) : parts_->context.catalog.catch_up_unless_down();
  const Freshness freshness = co_await std::move(catching_up);
  try {
    co_return co_await parts_->known_timestep(name, timestep, frame);
  } catch (const Fault& fault) {
    const bool is_denial = fault.reason.starts_with("no_such_") || fault.reason == "not_ready";
    if (is_denial && freshness == Freshness::from_memory) throw from_memory(fault);
    throw;
  }
}

Async<void> DataService::require_compared_margins(TimestepKey key, FrameLimit frame) {
  Context& context = parts_->context;
  const DatasetPtr dataset = context.catalog.directory().find(key.dataset);
  if (!dataset) throw Fault(FaultKind::not_found, "no_such_dataset", "the dataset has been deleted in the meantime");
  BlockTable table = co_await context.block_table(dataset, key.timestep);
  if (!table.unsummed_pages().empty()) {
    co_await parts_->examiner.hasten(key, frame.after(kFramePatience));
    if (const BlockTable* now = context.catalog.replica().find(key); now && now->is_complete()) table = *now;
  }
  if (table.unsummed_pages().empty()) co_return require_no_seams(*dataset, table);
  throw Fault(FaultKind::conflict, "margins_unchecked",
              fmt::format("timestep: an earlier release saved it in \"{}\", and holders must read all its blocks once "
                          "to compare their margins. Ask again when they have, or give \"unchecked_margins\": true to "
                          "draw it now. It then has seams if uploads of two volumes have met in it.",
                          dataset->description.name));
}

Async<Freshness> DataService::try_catch_up(std::optional<FrameLimit> frame) {
  Catalog& catalog = parts_->context.catalog;
  if (!frame) return catalog.try_catch_up();
  return catalog.try_catch_up(std::min<Duration>(kPlacesPatience, std::chrono::milliseconds(frame->limit_ms) / 10));
}

void DataService::require_combinable(const TimestepFacts& one, const TimestepFacts& other) const {
  const Directory& directory = parts_->context.catalog.directory();
  const DatasetPtr first = directory.find(one.key.dataset), second = directory.find(other.key.dataset);
  if (!first || !second)
    throw Fault(FaultKind::not_found, "no_such_dataset", "a dataset has been deleted in the meantime");
  dlvr::require_combinable({&first->description, &second->description}, std::array{one.key.timestep});
  require_same_leaves(first->description, one.tree, second->description, other.tree, one.key.timestep);
}

AwaitedSummaries DataService::fetch_summaries(const std::string& name, std::optional<uint32_t> timestep) {
  const Catalog& catalog = parts_->context.catalog;
  const auto dataset = catalog.directory().datasets.find(name);
  if (dataset == catalog.directory().datasets.end()) return {};
  const DatasetId id = dataset->second->id;
  const BlockTable* block_table = catalog.replica().find({id, parts_->or_first_ready(timestep, id)});
  if (block_table == nullptr || !block_table->is_complete()) return {};
  const size_t bytes = parts_->facts.missing_bytes(*block_table);
  if (bytes > 0) spawn(parts_->context.node.loop(), parts_->facts.prefetch(*block_table));
  return {bytes, parts_->facts.time_to_read(bytes)};
}

Async<DatasetState> DataService::create_dataset(Dataset description, Permit permit) {
  co_await parts_->context.catalog.catch_up();
  co_await parts_->recovery.await_first_pass();
  if (!parts_->context.catalog.directory().datasets.contains(description.name))
    co_await parts_->recovery.require_known_names();
  const DatasetPtr created = co_await dlvr::create_dataset(parts_->context, parts_->revocations, description, permit);
  co_return co_await state_of(parts_->context, created);
}

Async<std::pair<DatasetState, uint32_t>> DataService::append(std::string name, AppendRequest request, Filler filler,
                                                             Permit permit) {
  co_await parts_->context.catalog.catch_up();
  co_await parts_->recovery.await_first_pass();
  co_await parts_->recovery.require_back(name, 0);
  const DatasetPtr dataset = parts_->context.known_dataset(name, 0);
  if (filler == Filler::uploads) require_not_derived(dataset->description);
  co_await parts_->recovery.require_open(dataset);
  const auto grown = co_await append_timesteps(parts_->context, std::move(name), std::move(request), permit);
  DatasetState state = co_await state_of(parts_->context, grown.first);
  co_return std::pair(std::move(state), grown.second);
}

Async<DatasetState> DataService::dataset(BlockPath path) {
  co_await parts_->context.require_current();
  Listing<DatasetState> described = co_await describe(std::move(path));
  co_return std::move(described.value);
}

Async<std::optional<DatasetState>> DataService::find_dataset(std::string name) {
  try {
    const BlockPath path{std::move(name)};
    co_return co_await dataset(path);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::not_found && fault.reason != "not_recovered") throw;  // Creating it checks the name.
  }
  co_return std::nullopt;
}

Async<DatasetState> DataService::whole_dataset(BlockPath path) {
  co_await parts_->recovery.await_first_pass();
  const DatasetPtr found = co_await find_same_dataset(parts_->context, path.dataset, path.dataset_id, 0);
  co_await parts_->context.catalog.load(found->id);
  parts_->context.require_ready_known(*found, /*needs_all=*/true);
  co_return co_await dataset(std::move(path));
}

Async<Listing<DatasetState>> DataService::describe(BlockPath path) {
  const Listing<DatasetPtr> found = co_await parts_->fresh_dataset(path);
  DatasetState state = co_await state_of(parts_->context, found.value);
  const bool is_recovering = state.is_recovering;
  co_return Listing<DatasetState>{std::move(state), found.freshness, is_recovering};
}

Async<Listing<std::vector<DatasetState>>> DataService::datasets() {
  const Freshness freshness = co_await parts_->context.catalog.try_catch_up();
  co_await parts_->recovery.await_first_pass();
  co_await parts_->lease.require();
  parts_->context.require_known_names();
  const bool is_recovering = parts_->context.catalog.directory().recovering.has_value();
  auto by_name = parts_->context.catalog.directory().datasets;
  std::erase_if(by_name, [&](const auto& entry) {
    return parts_->context.catalog.directory().hidden.contains(entry.second->id);
  });
  std::vector<DatasetState> states;
  states.reserve(by_name.size());
  for (const auto& entry : by_name) states.push_back(co_await state_of(parts_->context, entry.second));
  co_return Listing<std::vector<DatasetState>>{std::move(states), freshness, is_recovering};
}

Async<void> DataService::delete_dataset(std::string name, Permit permit) {
  co_await parts_->context.catalog.catch_up();
  co_await parts_->recovery.require_back(name, 0);
  co_await parts_->recovery.require_stayers();
  co_await dlvr::delete_dataset(parts_->context, parts_->revocations, std::move(name), std::move(permit));
}

Async<Listing<std::vector<HiddenDataset>>> DataService::hidden_datasets() {
  const Freshness freshness = co_await parts_->context.catalog.try_catch_up();
  const bool is_recovering = parts_->context.catalog.directory().recovering.has_value();
  co_return Listing<std::vector<HiddenDataset>>{dlvr::hidden_datasets(parts_->context), freshness, is_recovering};
}

Async<void> DataService::delete_hidden(DatasetId id, Permit permit) {
  co_await parts_->context.catalog.catch_up();
  co_await dlvr::delete_hidden(parts_->context, parts_->revocations, id, std::move(permit));
}

Async<std::string> DataService::keep_hidden(DatasetId id, Permit permit) {
  co_await parts_->context.catalog.catch_up();
  co_await parts_->recovery.require_known_names();
  co_return co_await dlvr::keep_hidden(parts_->context, parts_->revocations, id, std::move(permit));
}

Async<Listing<SavedBlocks>> DataService::saved_blocks(BlockPath path, bool check_copies) {
  const Listing<DatasetPtr> found = co_await parts_->fresh_dataset(path);
  const BlockTable block_table = co_await parts_->context.block_table(found.value, path.timestep);
  SavedBlocks blocks;
  for (BlockId block = 0; block < block_table.block_count(); ++block) {
    if (is_saved(block_table.replicas()[block]) && !block_table.is_unproven(block)) blocks.saved.push_back(block);
  }
  const bool is_recovering = !block_table.is_complete() && is_closed(parts_->context.catalog.directory(), *found.value);
  if (check_copies) {
    const CheckedCopies found = co_await check_copies_of(parts_->context, block_table, blocks.saved);
    blocks.lacking_copies.assign(found.lacking.begin(), found.lacking.end());
    blocks.unchecked.assign(found.unchecked.begin(), found.unchecked.end());
  }
  co_return Listing<SavedBlocks>{std::move(blocks), found.freshness, is_recovering};
}

Async<BlockTree> DataService::tree_to_read(BlockPath& path, int tier) {
  const Listing<DatasetPtr> found = co_await parts_->fresh_dataset(path);
  path.dataset_id = found.value->id;
  require_tier(found.value->description, tier);
  co_return co_await parts_->context.tree(found.value, path.timestep, FaultKind::conflict);
}

Async<BlockTree> DataService::tree(BlockPath& path) {
  const Listing<DatasetPtr> found = co_await parts_->fresh_dataset(path);
  path.dataset_id = found.value->id;
  co_return co_await parts_->context.tree(found.value, path.timestep, FaultKind::not_found);
}

Async<void> DataService::save_tree(BlockPath path, std::string split, Permit permit) {
  Context& context = parts_->context;
  co_await context.catalog.catch_up();
  co_await parts_->recovery.require_back(path.dataset, path.timestep, path.dataset_id);
  const DatasetPtr dataset = co_await find_same_dataset(context, path.dataset, path.dataset_id, path.timestep);
  const auto parse = [&] { return BlockTree::parse(dataset->description.geometry, split); };
  const BlockTree tree = co_await run_on(context.workers, parse);
  require_not_derived(dataset->description);
  const UploadTarget target{dataset, path.timestep, std::move(permit)};
  co_await dlvr::save_tree(context, parts_->recovery, target, tree);
}

Async<size_t> DataService::transfer_bytes(BlockPath& path) {
  const UploadShape shape = co_await parts_->shape_of(path, FaultKind::not_found);
  co_return shape.bytes;
}

Async<size_t> DataService::expected_upload_bytes(BlockPath& path) {
  try {
    const UploadShape shape = co_await parts_->shape_of(path, FaultKind::conflict);
    co_return shape.bytes;
  } catch (const Fault& fault) {
    if (fault.reason != "not_recovered") throw;
  }
  co_await parts_->recovery.require_back(path.dataset, path.timestep, path.dataset_id);
  const DatasetPtr dataset = co_await find_same_dataset(parts_->context, path.dataset, path.dataset_id, path.timestep);
  co_await tree_to_fill(parts_->context, parts_->recovery, dataset, path.timestep);
  const UploadShape shape = co_await parts_->shape_of(path, FaultKind::conflict);
  co_return shape.bytes;
}

Async<void> DataService::save_block(BlockPath path, std::string upload, Permit permit) {
  co_await parts_->context.catalog.catch_up();
  co_await parts_->recovery.require_back(path.dataset, path.timestep, path.dataset_id);
  const DatasetPtr dataset = co_await find_same_dataset(parts_->context, path.dataset, path.dataset_id, path.timestep);
  const UploadTarget target{dataset, path.timestep, std::move(permit)};
  const BlockTree tree = co_await tree_to_fill(parts_->context, parts_->recovery, dataset, path.timestep);
  const UploadShape shape(dataset->description, tree, path.block, path.last.value_or(path.block));
  co_await require_uploadable(parts_->context, target, shape.blocks());
  co_await require_not_forgotten(parts_->context, parts_->recovery, target, shape.blocks());
  co_await save_blocks(parts_->context, parts_->layouts, target, shape, std::move(upload));
  co_await parts_->read_summaries_if_complete(target.key());
}

Async<std::string> DataService::read_block(BlockPath path) {
  co_await parts_->lease.require();
  const DatasetPtr dataset = co_await find_same_dataset(parts_->context, path.dataset, path.dataset_id, path.timestep);
  co_return co_await dlvr::read_block(parts_->context, dataset, path.timestep, path.block);
}

Async<std::string> DataService::read_box(BlockPath path, LevelBox box, std::function<void()> still_wanted) {
  co_await parts_->lease.require();
  const DatasetPtr dataset = co_await find_same_dataset(parts_->context, path.dataset, path.dataset_id, path.timestep);
  co_return co_await dlvr::read_box(parts_->context, dataset, path.timestep, box, std::move(still_wanted));
}

Async<std::string> DataService::reduce(const ReductionRequest& request, const ReductionHooks& hooks) {
  co_await parts_->recovery.await_names();
  if (request.timesteps.empty()) co_await parts_->recovery.await_first_pass();
  co_await parts_->lease.require();
  co_return co_await dlvr::reduce(parts_->context, request, hooks);
}

Async<void> DataService::derive(BlockPath path, const wire::Formula& formula, Permit permit,
                                std::function<Async<>(double)> tick) {
  const DatasetPtr dataset = co_await find_same_dataset(parts_->context, path.dataset, path.dataset_id, path.timestep);
  const UploadTarget target{dataset, path.timestep, std::move(permit)};
  co_await derive_timestep(parts_->context, parts_->recovery, parts_->layouts, target, formula, std::move(tick));
  co_await parts_->read_summaries_if_complete(target.key());
}

Async<size_t> DataService::copy(BlockPath from, BlockPath to, Permit permit, std::function<Async<>(double)> tick) {
  Context& context = parts_->context;
  const DatasetPtr source = co_await find_same_dataset(context, from.dataset, from.dataset_id, from.timestep);
  const DatasetPtr dataset = co_await find_same_dataset(context, to.dataset, to.dataset_id, to.timestep);
  const UploadTarget target{dataset, to.timestep, std::move(permit)};
  const BlockTable table = co_await context.block_table(source, from.timestep);
  if (!table.has_tree()) co_return 0;
  co_await dlvr::save_tree(context, parts_->recovery, target, table.tree());
  std::vector<BlockId> blocks;
  std::ranges::copy(table.saved_blocks(), std::back_inserter(blocks));
  co_await require_not_forgotten(context, parts_->recovery, target, std::move(blocks));
  const size_t left_out = co_await copy_timestep(context, parts_->layouts, source, target, std::move(tick));
  co_await parts_->read_summaries_if_complete(target.key());
  co_return left_out;
}

void DataService::require_wholly_known(DatasetId source) const {
  dlvr::require_wholly_known(parts_->context.catalog.directory(), source);
}

Async<Listing<std::vector<BlockHolder>>> DataService::block_holders(BlockPath path) {
  const Listing<DatasetPtr> found = co_await parts_->fresh_dataset(path);
  std::vector<BlockHolder> holders = co_await live_holders(parts_->context, found.value, path.timestep, path.block);
  co_return Listing<std::vector<BlockHolder>>{std::move(holders), found.freshness};
}

Async<std::string> DataService::plan_ingest(std::string body, Permit permit) {
  auto request = parse_wire<wire::IngestPlanRequest>(body, "body");
  wire::IngestPlan plan =
      co_await dlvr::plan_ingest(parts_->context, parts_->recovery, parts_->layouts, request, permit);
  if (const BlockTable* block_table = parts_->context.catalog.replica().find({plan.dataset(), request.timestep()})) {
    const RegionProgress progress = co_await parts_->regions.progress(*block_table);
    plan.set_regions_built(progress.built);
    plan.set_regions_wanted(progress.wanted);
  }
  co_return plan.SerializeAsString();
}

Async<std::string> DataService::commit_ingest(std::string body, Permit permit) {
  auto commit = parse_wire<wire::IngestCommit>(body, "body");
  const TimestepKey key{commit.dataset_id(), commit.timestep()};
  const wire::IngestReceipt receipt =
      co_await dlvr::commit_ingest(parts_->context, parts_->recovery, std::move(commit), permit);
  co_await parts_->read_summaries_if_complete(key);
  co_return receipt.SerializeAsString();
}

Async<Permit> DataService::authenticate(std::string token, CallKind kind, FindDeadline deadline) {
  return parts_->tokens.authenticate(std::move(token), kind, std::move(deadline));
}

Async<Listing<std::vector<User>>> DataService::users() {
  const Freshness freshness = co_await parts_->context.catalog.try_catch_up();
  co_await parts_->lease.require();
  co_return Listing<std::vector<User>>{parts_->tokens.users(), freshness};
}

Async<std::string> DataService::create_token(User user, Permit permit) {
  return parts_->tokens.create(std::move(user), std::move(permit));
}

Async<void> DataService::revoke_token(std::string user, Permit permit) {
  co_await parts_->tokens.revoke(std::move(user), std::move(permit));
}

Async<void> DataService::confirm(Permit permit, Time due) const {
  if (!permit.token_hash().empty()) co_await parts_->lease.require(due);
  permit.require();
}

std::vector<std::string> DataService::gateways() const {
  std::vector<std::string> urls = parts_->context.node.config().gateway.urls;
  for (const auto& [name, url] : parts_->context.catalog.directory().gateway_urls) {
    if (!url.empty() && std::ranges::find(urls, url) == urls.end()) urls.push_back(url);
  }
  return urls;
}

Async<ClusterStatus> DataService::status() {
  ClusterStatus status = co_await cluster_status(parts_->context);
  parts_->regions.report(status);
  co_await parts_->recovery.add_to(status);
  co_return status;
}

void DataService::start_recovery(Permit permit, RecoveryChoices choices) {
  parts_->recovery.start(std::move(permit), std::move(choices));
}
Async<void> DataService::take_site_list(SiteList site, Permit permit) {
  return dlvr::take_site_list(parts_->context, std::move(site), std::move(permit));
}
const RecoveryReport& DataService::recovery() const { return parts_->recovery.report(); }
Async<void> DataService::write_off_holders(std::vector<std::string> names, bool is_power_cut, Permit permit) {
  return dlvr::write_off_holders(parts_->context, std::move(names), is_power_cut, std::move(permit));
}

Async<void> DataService::drain(std::string holder, bool draining, Permit permit) {
  if (draining) require_successors(parts_->context, holder);
  co_await set_draining(parts_->context.catalog, std::move(holder), draining, std::move(permit));
}
Async<DrainProgress> DataService::check_drain(std::string holder, Permit permit) {
  Async<DrainProgress> check = parts_->check_drain(holder, std::move(permit));
  return parts_->drain_checks.answer(std::move(holder), std::move(check));
}
Async<bool> DataService::revoke_holder(std::string holder, Permit permit) {
  require_no_member(parts_->context, holder);
  co_await dlvr::revoke_holder(parts_->revocations, holder, std::move(permit));
  co_await parts_->revocation_copies.spread_to_most();
  co_return !parts_->context.catalog.directory().holders.at(holder).address().empty();
}
Async<void> DataService::write_off_gateway(std::string gateway, Permit permit) {
  return write_off_sessions(parts_->context.catalog, parts_->session, std::move(gateway), std::move(permit));
}
Async<void> DataService::retire_gateway(std::string gateway, Permit permit) {
  return dlvr::retire_gateway(parts_->context.catalog, parts_->revocations, std::move(gateway), std::move(permit));
}

}  // namespace dlvr
