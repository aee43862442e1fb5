#include "gateway/cluster/status.h"

#include <cmath>

#include "common/net/time_slice.h"
#include "gateway/cluster/certificates.h"
#include "gateway/cluster/hidden_datasets.h"
#include "gateway/placement/census.h"

namespace dlvr {
namespace {

bool is_full(const Roster::Member& member) {
  constexpr double kLeastFreeShare = 0.05;
  if (!member.room_bytes || member.draining || member.has_failed()) return false;
  // Its room for blocks includes what its regions take.
  const double room = static_cast<double>(*member.room_bytes);
  return room <= kLeastFreeShare * (room + static_cast<double>(member.used_bytes - member.region_bytes));
}

// Of a holder's usual speed.
constexpr double kSlowShare = 1.0 / 3;

constexpr Duration kCountInterval = std::chrono::seconds(2);

const char* state_of(const Roster::Member& member) {
  if (member.has_failed()) return "down";
  return !member.is_live() || member.link->load.speed() < kSlowShare * member.speed() ? "slow" : "up";
}

bool is_hidden(const Context& context, const BlockTable& block_table) {
  return context.catalog.directory().hidden.contains(block_table.key().dataset);
}

std::map<std::string, DatasetStatus> datasets_by_name(const Context& context) {
  std::map<DatasetId, uint64_t> disk_bytes = disk_bytes_by_dataset(context.roster);
  std::map<std::string, DatasetStatus> all;
  for (const auto& [name, dataset] : context.catalog.directory().datasets) {
    if (context.catalog.directory().hidden.contains(dataset->id)) continue;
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

// What this gateway can count without the director.
struct OwnShortage : Shortage {
  std::set<HolderId> down;  // When it counted.
};

Async<OwnShortage> own_shortage(Context& context) {
  std::vector<Availability> holders;
  std::set<HolderId> failed;
  const Time now = Clock::now();
  for (const auto& [id, member] : context.roster.members()) {
    const bool down = member.has_failed(), part_time = member.is_part_time();
    if (!down && !part_time) continue;
    if (down) failed.insert(id);
    holders.resize(id + 1);
    holders[id] = {down, part_time,
                   down && part_time && !member.has_failed_since(now - member.grace(context.grace_periods()))};
  }
  std::vector<BlockTable> block_tables = context.catalog.replica().all_block_tables();
  std::erase_if(block_tables, [&](const BlockTable& table) { return is_hidden(context, table); });
  if (holders.empty() && std::ranges::none_of(block_tables, &BlockTable::has_vacancies)) co_return OwnShortage();
  const auto count = [&] { return OwnShortage{count_shortage(block_tables, holders), failed}; };
  co_return co_await run_on(context.workers, count);
}

Async<> count_forever(Context& context, std::shared_ptr<OwnShortage> shortage) {
  while (true) {
    co_await sleep_for(kCountInterval);
    *shortage = co_await own_shortage(context);
  }
}

// Whether each holder has been counted as this gateway finds it now: as down, or by an audit of its present run.
bool allows_for_all_holders(const Roster& roster, const record::Repair& repair, const OwnShortage& own) {
  return std::ranges::all_of(std::views::values(roster.members()), [&](const Roster::Member& member) {
    return member.has_failed() ? own.down.contains(member.id())
                               : std::ranges::binary_search(repair.audited_runs(), member.run.mark());
  });
}

RepairStatus with_directors_report(const Context& context, const OwnShortage& own) {
  const Catalog& catalog = context.catalog;
  const Directory& directory = catalog.directory();
  const record::Repair& repair = directory.repair;
  const uint64_t blocks_short = std::max(repair.blocks_short(), own.blocks_short);
  // Only the director knows what live holders have lost.
  const uint64_t in_need =
      std::max(repair.blocks_short() - repair.blocks_short_for_now(), own.blocks_short - own.blocks_short_for_now);
  return {.director = directory.director,
          .blocks_short = blocks_short,
          .blocks_unreadable = std::max(repair.blocks_unreadable(), own.blocks_unreadable),
          .copies_to_make = repair.copies_to_make(),
          .copies_to_move = repair.copies_to_move(),
          .copies_made = repair.copies_made(),
          .seconds_left = repair.seconds_left(),
          .copies_unrecorded = repair.copies_unrecorded(),
          .copies_stuck = repair.copies_stuck(),
          .blocks_short_for_now = blocks_short - in_need,
          .blocks_without_steady_copy = own.blocks_without_steady_copy,
          .current = catalog.is_up() && !directory.recovering && has_fresh_report(directory) &&
                     repair.holders_unchecked() == 0 && repair.recovered_revision() == directory.recovered_revision &&
                     allows_for_all_holders(context.roster, repair, own)};
}

}  // namespace

bool has_fresh_report(const Directory& directory) {
  return !directory.director.empty() && directory.repair.director() == directory.director &&
         directory.repair_revision > directory.director_revision;
}

Async<RepairStatus> repair_status(Context& context) {
  const OwnShortage own = co_await own_shortage(context);
  co_return with_directors_report(context, own);
}

Async<ClusterStatus> cluster_status(Context& context) {
  const Time asked = context.members.ask_again();
  const Freshness freshness = co_await context.catalog.try_catch_up();
  co_await context.members.await_answers(asked);
  const bool is_current = freshness == Freshness::current;
  if (context.catalog.is_up()) co_await context.catalog.load_all();
  const std::vector<BlockTable> block_tables = context.catalog.replica().all_block_tables();
  const bool has_all_blocks = context.catalog.replica().unloaded().empty();
  const auto count = [&] { return count_holdings(block_tables); };
  const std::map<HolderId, Holding> holdings = co_await run_on(context.workers, count);
  const OwnShortage own = co_await own_shortage(context);

  TimeSlice slice;
  std::map<std::string, int64_t> expiries = certificate_expiries(context);
  co_await slice.yield_if_spent();

  RepairStatus repair = with_directors_report(context, own);
  repair.current &= is_current;
  const Directory& directory = context.catalog.directory();
  ClusterStatus status{.catalog_up = is_current && context.catalog.is_up(),
                       .catalog_members = context.members.states(),
                       .catalog_seats = context.members.seats(),
                       .hidden_datasets = hidden_datasets(context).size(),
                       .blocks_counted = has_all_blocks,
                       .repair = repair};
  for (const BlockTable& block_table : block_tables)
    status.blocks += is_hidden(context, block_table) ? 0 : block_table.saved_count();
  status.catalog_room = {context.room.used_bytes(), context.room.limit_bytes(), context.room.is_full()};
  status.datasets_by_name = datasets_by_name(context);
  status.datasets = status.datasets_by_name.size();
  status.policy = policy_of(context.node.config());
  status.certificates_expire = std::move(expiries);
  status.gateways_by_name = directory.gateway_urls;
  for (const auto& [name, url] : directory.gateway_urls) {
    if (!url.empty()) status.gateways.push_back(url);
  }
  for (const auto& [id, member] : context.roster.members()) {
    const FleetMember& link = *member.link;
    status.holders.push_back({link.name, link.group, link.address, state_of(member), member.draining, member.revoked,
                              link.load.speed(), member.speed(), member.room_bytes.value_or(0), member.used_bytes,
                              holdings.contains(id) ? holdings.at(id).copies : 0, member.is_part_time(),
                              to_seconds(member.grace(context.grace_periods())), is_full(member)});
  }
  co_await slice.yield_if_spent();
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
  metrics.gauge("dlvr_holders_full", "Holders that have used 95% of their room.",
                [&] { return std::ranges::count_if(std::views::values(context.roster.members()), is_full); });
  watch_certificates(context);
  const auto own = std::make_shared<OwnShortage>();
  spawn(context.node.loop(), count_forever(context, own));
  // A figure that may be out of date is never 0.
  const auto of_repair = [&context, own](auto field) {
    return [&context, own, field] {
      const RepairStatus repair = with_directors_report(context, *own);
      return repair.current || repair.*field > 0 ? static_cast<double>(repair.*field) : std::nan("");
    };
  };
  metrics.gauge("dlvr_blocks_short", "Saved blocks with fewer than three live copies.",
                of_repair(&RepairStatus::blocks_short));
  metrics.gauge("dlvr_blocks_short_for_now", "Of those, the ones that only wait for part-time holders.",
                [&context, own] {
                  const RepairStatus repair = with_directors_report(context, *own);
                  // It is subtracted from an alert, so it must not excuse what has yet to be checked.
                  if (!repair.current) return repair.blocks_short > repair.blocks_short_for_now ? 0 : std::nan("");
                  return static_cast<double>(repair.blocks_short_for_now);
                });
  metrics.gauge("dlvr_blocks_without_steady_copy", "Saved blocks that only part-time holders have.",
                of_repair(&RepairStatus::blocks_without_steady_copy));
  metrics.gauge("dlvr_blocks_unreadable", "Saved blocks with no live copy.",
                of_repair(&RepairStatus::blocks_unreadable));
  metrics.gauge("dlvr_copies_stuck", "Copies that are to be made, but that no holder can take.",
                of_repair(&RepairStatus::copies_stuck));
  metrics.gauge("dlvr_copies_unrecorded", "Copies on holders whose blocks the catalog lacks.",
                of_repair(&RepairStatus::copies_unrecorded));
  metrics.gauge("dlvr_repair_seconds_left", "How long repair, drains or filling will take, at its present rate.",
                of_repair(&RepairStatus::seconds_left));
}

}  // namespace dlvr
