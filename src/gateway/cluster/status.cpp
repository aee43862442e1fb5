#include "gateway/cluster/status.h"

#include "gateway/cluster/certificates.h"
#include "gateway/placement/census.h"

namespace dlvr {
namespace {

// Of a holder's usual speed.
constexpr double kSlowShare = 1.0 / 3;

const char* state_of(const Roster::Member& member) {
  if (member.has_failed()) return "down";
  return !member.is_live() || member.link->load.speed() < kSlowShare * member.speed() ? "slow" : "up";
}

std::map<std::string, DatasetStatus> datasets_by_name(const Context& context) {
  std::map<DatasetId, uint64_t> disk_bytes;
  for (const auto& [id, member] : context.roster.members()) {
    for (const auto& [dataset, bytes] : member.dataset_bytes) disk_bytes[dataset] += member.has_failed() ? 0 : bytes;
  }
  std::map<std::string, DatasetStatus> all;
  for (const auto& [name, dataset] : context.catalog.directory().datasets) {
    const auto ready = static_cast<uint32_t>(context.catalog.replica().ready_timesteps(dataset->id).size());
    all[name] = {static_cast<uint32_t>(dataset->description.timesteps), ready, disk_bytes[dataset->id]};
  }
  return all;
}

nlohmann::json policy_of(const NodeConfig& config) {
  constexpr std::string_view kTable = "policy.";
  nlohmann::json policy;
  for_each_key(config, [&](std::string_view key, const auto& value) {
    if (key.starts_with(kTable)) policy[std::string(key.substr(kTable.size()))] = value;
  });
  return policy;
}

}  // namespace

Async<ClusterStatus> cluster_status(Context& context) {
  co_await context.catalog.try_catch_up();
  if (context.catalog.is_up()) co_await context.catalog.load_all();
  const std::vector<BlockTable> block_tables = context.catalog.replica().all_block_tables();
  const auto count = [&] { return count_holdings(block_tables); };
  const std::map<HolderId, Holding> holdings = co_await run_on(context.workers, count);

  const Directory& directory = context.catalog.directory();
  const record::Repair& repair = directory.repair;
  ClusterStatus status{.catalog_up = context.catalog.is_up(),
                       .catalog_members = context.members.states(),
                       .datasets = directory.datasets.size(),
                       .repair = {directory.director, repair.blocks_short(), repair.blocks_unreadable(),
                                  repair.copies_to_make(), repair.seconds_left(), repair.copies_unrecorded()}};
  for (const BlockTable& block_table : block_tables) status.blocks += block_table.saved_count();
  status.catalog_room = {context.room.used_bytes(), context.room.limit_bytes(), context.room.is_full()};
  status.datasets_by_name = datasets_by_name(context);
  status.policy = policy_of(context.node.config());
  status.certificates_expire = certificate_expiries(context);
  status.gateways_by_name = directory.gateway_urls;
  for (const auto& [name, url] : directory.gateway_urls) {
    if (!url.empty()) status.gateways.push_back(url);
  }
  for (const auto& [id, member] : context.roster.members()) {
    const FleetMember& link = *member.link;
    status.holders.push_back({link.name, link.group, link.address, state_of(member), member.draining, link.load.speed(),
                              member.speed(), member.room_bytes.value_or(0), member.used_bytes,
                              holdings.contains(id) ? holdings.at(id).copies : 0});
  }
  co_return status;
}

void add_status_metrics(Context& context) {
  Metrics& metrics = context.node.metrics();
  const Catalog& catalog = context.catalog;
  metrics.gauge("dlvr_catalog_up", "Whether this gateway reaches the catalog.", [&] { return catalog.is_up(); });
  metrics.gauge("dlvr_catalog_members_up", "The catalog's members that answer this gateway, and vote.",
                [&] { return context.members.count_up(); });
  metrics.gauge("dlvr_catalog_used_bytes", "The catalog's records and their history.",
                [&] { return context.room.used_bytes(); });
  metrics.gauge("dlvr_catalog_limit_bytes", "The use at which uploads are refused.",
                [&] { return context.room.limit_bytes(); });
  watch_certificates(context);
  metrics.gauge("dlvr_blocks_short", "Saved blocks with fewer than three live copies.",
                [&] { return catalog.directory().repair.blocks_short(); });
  metrics.gauge("dlvr_blocks_unreadable", "Saved blocks with no live copy.",
                [&] { return catalog.directory().repair.blocks_unreadable(); });
  metrics.gauge("dlvr_copies_unrecorded", "Copies on holders whose blocks the catalog lacks.",
                [&] { return catalog.directory().repair.copies_unrecorded(); });
  metrics.gauge("dlvr_repair_seconds_left", "How long repair will take, at its present rate.",
                [&] { return catalog.directory().repair.seconds_left(); });
}

}  // namespace dlvr
