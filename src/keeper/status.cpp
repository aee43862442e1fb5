#include "keeper/status.h"

#include "placement/census.h"

namespace dlvr {
namespace {

// Of a holder's usual speed.
constexpr double kSlowShare = 1.0 / 3;

const char* state_of(const Roster::Member& member) {
  if (member.has_failed()) return "down";
  return !member.is_live() || member.link->load.speed() < kSlowShare * member.speed() ? "slow" : "up";
}

}  // namespace

Async<ClusterStatus> cluster_status(Context& context) {
  co_await context.catalog.try_catch_up();
  if (context.catalog.is_up()) co_await context.catalog.load_all();
  const std::vector<Ledger> ledgers = context.catalog.replica().all_ledgers();
  const auto count = [&] { return count_holdings(ledgers); };
  const std::map<HolderId, Holding> holdings = co_await run_on(context.workers, count);

  const Directory& directory = context.catalog.directory();
  const record::Repair& repair = directory.repair;
  ClusterStatus status{.catalog_up = context.catalog.is_up(),
                       .catalog_members = context.members.states(),
                       .datasets = directory.datasets.size(),
                       .repair = {directory.director, repair.blocks_short(), repair.blocks_unreadable(),
                                  repair.copies_to_make(), repair.seconds_left()}};
  for (const Ledger& ledger : ledgers) status.blocks += ledger.saved_count();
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
  metrics.gauge("dlvr_blocks_short", "Saved blocks with fewer than three live copies.",
                [&] { return catalog.directory().repair.blocks_short(); });
  metrics.gauge("dlvr_blocks_unreadable", "Saved blocks with no live copy.",
                [&] { return catalog.directory().repair.blocks_unreadable(); });
  metrics.gauge("dlvr_repair_seconds_left", "How long repair will take, at its present rate.",
                [&] { return catalog.directory().repair.seconds_left(); });
}

}  // namespace dlvr
