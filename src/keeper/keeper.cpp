#include "keeper/keeper.h"

#include <fmt/format.h>

#include "catalog/facts_cache.h"
#include "keeper/datasets.h"
#include "keeper/direct_ingest.h"
#include "keeper/director.h"
#include "keeper/reading.h"
#include "keeper/region_director.h"
#include "keeper/retiring.h"
#include "keeper/saving.h"
#include "keeper/status.h"
#include "keeper/tokens.h"
#include "protocol/convert.h"

namespace dlvr {
namespace {

// A frame is refused within 200 ms, so it waits only this long to learn of a timestep that has just been saved.
constexpr Duration kFramePatience = std::chrono::milliseconds(130);

}  // namespace

struct Keeper::Parts {
  Parts(Node& node, asio::thread_pool& workers)
      : context(node, workers),
        facts(node.loop(), workers, context.catalog, node.config().gateway.summaries_mb << 20),
        lease(context),
        recalls(context),
        layouts(context),
        tokens(context, lease, recalls),
        director(context),
        regions(context) {}

  // For calls that can afford to ask the catalog every time.
  Async<> refresh() {
    co_await context.catalog.try_catch_up();
    co_await lease.require();
  }

  Async<DatasetPtr> fresh_dataset(const BlockPath& path) {
    co_await refresh();
    co_return co_await context.find_dataset(path.dataset, path.timestep);
  }

  uint32_t or_first_ready(std::optional<uint32_t> timestep, DatasetId dataset) const {
    if (timestep) return *timestep;
    const std::vector<uint32_t> ready = context.catalog.replica().ready_timesteps(dataset);
    return ready.empty() ? 0 : ready.front();
  }

  Async<ReadyTimestep> known_timestep(std::string name, std::optional<uint32_t> timestep) {
    co_await lease.require();
    const DatasetPtr dataset = context.known_dataset(name, timestep.value_or(0));
    if (!timestep && !context.catalog.replica().is_loaded(dataset->id)) co_await context.catalog.load_all();
    const Ledger ledger = co_await context.ledger(dataset, or_first_ready(timestep, dataset->id));
    if (!ledger.is_complete()) {
      throw Fault(FaultKind::conflict, "not_ready",
                  fmt::format("timestep: only {} of its {} blocks are saved", ledger.saved_count(),
                              ledger.geometry().block_count()));
    }
    ReadyTimestep ready{.homes = ledger.shared_homes()};
    ready.facts = co_await facts.get(ledger);
    co_return ready;
  }

  Context context;
  FactsCache facts;
  Lease lease;
  Recalls recalls;
  Layouts layouts;
  Tokens tokens;
  Director director;
  RegionDirector regions;
};

Keeper::Keeper(Node& node, asio::thread_pool& workers) : parts_(std::make_unique<Parts>(node, workers)) {
  node.add_health_check([this] {
    if (!started()) return "this gateway has not joined the catalog yet, or has been retired";
    return parts_->lease.is_valid() ? "" : Lease::kLapsedMessage;
  });
  add_status_metrics(parts_->context);
  node.metrics().gauge("dlvr_timesteps_in_memory", "Ready timesteps that frames can use without the catalog.",
                       [this] { return parts_->facts.size(); });
}

Keeper::~Keeper() = default;

bool Keeper::started() const { return parts_->lease.has_begun(); }

Async<void> Keeper::require_lease() const { return parts_->lease.require(); }

Async<ReadyTimestep> Keeper::ready_timestep(std::string name, std::optional<uint32_t> timestep) {
  try {
    co_return co_await parts_->known_timestep(name, timestep);
  } catch (const Fault& fault) {
    if (fault.kind == FaultKind::unavailable) throw;
  }
  co_await parts_->context.catalog.try_catch_up(kFramePatience);
  co_return co_await parts_->known_timestep(name, timestep);
}

size_t Keeper::fetch_summaries(const std::string& name, std::optional<uint32_t> timestep) {
  const Catalog& catalog = parts_->context.catalog;
  const auto dataset = catalog.directory().datasets.find(name);
  if (dataset == catalog.directory().datasets.end()) return 0;
  const DatasetId id = dataset->second->id;
  const Ledger* ledger = catalog.replica().find({id, parts_->or_first_ready(timestep, id)});
  if (ledger == nullptr || !ledger->is_complete()) return 0;
  const size_t bytes = parts_->facts.missing_bytes(*ledger);
  if (bytes > 0) spawn(parts_->context.node.loop(), parts_->facts.prefetch(*ledger));
  return bytes;
}

Async<DatasetState> Keeper::create_dataset(Dataset description) {
  co_await dlvr::create_dataset(parts_->context, parts_->recalls, description);
  const DatasetPtr created = co_await parts_->context.find_dataset(description.name);
  co_return co_await state_of(parts_->context, created);
}

Async<DatasetState> Keeper::dataset(std::string name) {
  co_await parts_->refresh();
  const DatasetPtr found = co_await parts_->context.find_dataset(name);
  co_return co_await state_of(parts_->context, found);
}

Async<std::vector<DatasetState>> Keeper::datasets() {
  co_await parts_->refresh();
  const auto by_name = parts_->context.catalog.directory().datasets;
  std::vector<DatasetState> states;
  states.reserve(by_name.size());
  for (const auto& entry : by_name) states.push_back(co_await state_of(parts_->context, entry.second));
  co_return states;
}

Async<void> Keeper::delete_dataset(std::string name) {
  return dlvr::delete_dataset(parts_->context, parts_->recalls, std::move(name));
}

Async<std::vector<BlockId>> Keeper::saved_blocks(std::string dataset, uint32_t timestep) {
  const BlockPath path{std::move(dataset), timestep};
  const DatasetPtr found = co_await parts_->fresh_dataset(path);
  const Ledger ledger = co_await parts_->context.ledger(found, timestep);
  std::vector<BlockId> saved;
  for (BlockId block = 0; block < ledger.geometry().block_count(); ++block) {
    if (is_saved(ledger.homes()[block])) saved.push_back(block);
  }
  co_return saved;
}

Async<size_t> Keeper::upload_bytes(BlockPath path) {
  const DatasetPtr dataset = co_await parts_->fresh_dataset(path);
  co_return dlvr::upload_bytes(dataset->description.geometry, path.block, path.last.value_or(path.block));
}

Async<void> Keeper::save_block(BlockPath path, std::string upload) {
  co_await parts_->context.catalog.catch_up();
  const DatasetPtr dataset = co_await parts_->context.find_dataset(path.dataset, path.timestep);
  co_await save_blocks(parts_->context, parts_->layouts, dataset, path.timestep, path.block,
                       path.last.value_or(path.block), std::move(upload));
}

Async<std::string> Keeper::read_block(BlockPath path) {
  const DatasetPtr dataset = co_await parts_->fresh_dataset(path);
  co_return co_await dlvr::read_block(parts_->context, dataset, path.timestep, path.block);
}

Async<std::vector<BlockHolder>> Keeper::block_holders(BlockPath path) {
  const DatasetPtr dataset = co_await parts_->fresh_dataset(path);
  co_return co_await live_holders(parts_->context, dataset, path.timestep, path.block);
}

Async<std::string> Keeper::plan_ingest(std::string body) {
  auto request = parse_wire<wire::IngestPlanRequest>(body, "body");
  wire::IngestPlan plan = co_await dlvr::plan_ingest(parts_->context, parts_->layouts, request);
  if (const Ledger* ledger = parts_->context.catalog.replica().find({plan.dataset(), request.timestep()})) {
    const RegionProgress progress = parts_->regions.progress(*ledger);
    plan.set_regions_built(progress.built);
    plan.set_regions_wanted(progress.wanted);
  }
  co_return plan.SerializeAsString();
}

Async<std::string> Keeper::commit_ingest(std::string body) {
  auto commit = parse_wire<wire::IngestCommit>(body, "body");
  const wire::IngestReceipt receipt = co_await dlvr::commit_ingest(parts_->context, std::move(commit));
  co_return receipt.SerializeAsString();
}

Async<User> Keeper::authenticate(std::string token) { return parts_->tokens.authenticate(std::move(token)); }
Async<std::string> Keeper::create_token(User user) { return parts_->tokens.create(std::move(user)); }
Async<void> Keeper::revoke_token(std::string user) { return parts_->tokens.revoke(std::move(user)); }
Async<std::vector<User>> Keeper::users() { return parts_->tokens.users(); }
Async<std::optional<User>> Keeper::user_of(std::string token) const { return parts_->tokens.user_of(std::move(token)); }

std::vector<std::string> Keeper::gateways() const {
  std::vector<std::string> urls = parts_->context.node.config().gateway.urls;
  for (const auto& [name, url] : parts_->context.catalog.directory().gateway_urls) {
    if (!url.empty() && std::ranges::find(urls, url) == urls.end()) urls.push_back(url);
  }
  return urls;
}

Async<ClusterStatus> Keeper::status() {
  ClusterStatus status = co_await cluster_status(parts_->context);
  status.regions = parts_->regions.status();
  co_return status;
}

Async<void> Keeper::drain(std::string holder, bool draining) {
  return set_draining(parts_->context.catalog, std::move(holder), draining);
}
Async<void> Keeper::revoke_holder(std::string holder) {
  return dlvr::revoke_holder(parts_->recalls, std::move(holder));
}
Async<void> Keeper::retire_gateway(std::string gateway) {
  return dlvr::retire_gateway(parts_->context.catalog, parts_->recalls, std::move(gateway));
}

}  // namespace dlvr
