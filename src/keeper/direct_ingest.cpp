#include "keeper/direct_ingest.h"

#include <cstring>
#include <numeric>

#include "keeper/recording.h"
#include "protocol/convert.h"

namespace dlvr {
namespace {

constexpr int kMaxCommitBlocks = 4096;

std::vector<BlockId> blocks_asked_for(const wire::IngestPlanRequest& request, const Geometry& geometry) {
  require_wire(std::cmp_less_equal(request.blocks_size(), geometry.block_count()), "too many blocks");
  for (const BlockId block : request.blocks()) require_block(geometry, block);
  if (!request.blocks().empty()) return {request.blocks().begin(), request.blocks().end()};
  std::vector<BlockId> all(geometry.block_count());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

wire::IngestPlan place(const std::vector<BlockId>& blocks, const Ledger& ledger, const Layout& layout,
                       const std::vector<Candidate>& usable) {
  const Cubes cubes(ledger.geometry(), ledger.cluster_edge());
  std::map<CubeId, std::optional<Homes>> chosen;
  wire::IngestPlan plan;
  for (const BlockId block : blocks) {
    wire::BlockPlacement& placement = *plan.add_blocks();
    placement.set_block(block);
    Homes homes = ledger.homes()[block];
    if (is_saved(homes)) {
      placement.set_saved(true);
      placement.set_fingerprint(ledger.fingerprints()[block]);
    } else {
      const CubeId cube = cubes.of(block);
      std::optional<Homes>& choice = chosen[cube];
      if (!choice) choice = usable_homes(layout.wished_homes(ledger, cubes, cube), usable, seed_of(ledger.key(), cube));
      if (!choice) throw too_few_holders();
      homes = *choice;
    }
    placement.mutable_homes()->Add(homes.begin(), homes.end());
  }
  return plan;
}

void describe_holders(const Roster& roster, wire::IngestPlan& plan) {
  std::vector<bool> named(UINT16_MAX + 1);
  for (const wire::BlockPlacement& placement : plan.blocks()) {
    for (const uint32_t home : placement.homes()) named[home] = true;
  }
  for (const auto& [id, member] : roster.members()) {
    if (!named[id]) continue;
    wire::IngestHolder& holder = *plan.add_holders();
    holder.set_id(id);
    holder.set_name(member.link->name);
    holder.set_group(member.link->group);
    holder.set_address(member.link->address);
  }
}

BlockChange checked_change(const wire::StoredBlock& stored, const Geometry& geometry, const Roster& roster) {
  require_block(geometry, stored.block());
  require_wire(stored.summary().size() == sizeof(Summary), "a summary of another size");
  require_wire(stored.homes_size() == kCopies, "a block needs three homes");
  BlockChange change{.block = stored.block(), .fingerprint = stored.fingerprint(), .summary = Summary()};
  std::memcpy(static_cast<void*>(&*change.summary), stored.summary().data(), sizeof(Summary));
  std::set<int> groups;
  for (int place = 0; place < kCopies; ++place) {
    const Roster::Member* member = stored.homes(place) <= UINT16_MAX ? roster.find(stored.homes(place)) : nullptr;
    require_wire(member != nullptr && groups.insert(member->group).second, "homes must be holders in three groups");
    change.homes[place] = member->id();
  }
  return change;
}

}  // namespace

Async<wire::IngestPlan> plan_ingest(Context& context, Layouts& layouts, wire::IngestPlanRequest request) {
  co_await context.catalog.catch_up();
  const DatasetPtr dataset = co_await context.find_dataset(request.dataset(), request.timestep());
  const Geometry& geometry = dataset->description.geometry;
  const std::vector<BlockId> blocks = blocks_asked_for(request, geometry);
  const std::shared_ptr<const Layout> layout = co_await layouts.get(dataset, request.timestep());
  const Ledger ledger = co_await context.ledger(dataset, request.timestep());

  std::vector<Candidate> usable;
  if (!ledger.is_complete()) usable = co_await context.roster.await_candidates(block_bytes(geometry));
  const std::set<uint32_t> avoid(request.avoid().begin(), request.avoid().end());
  std::erase_if(usable, [&](const Candidate& holder) { return avoid.contains(holder.id); });
  const auto work = [&] { return place(blocks, ledger, *layout, usable); };
  wire::IngestPlan plan = co_await run_on(context.workers, work);

  describe_holders(context.roster, plan);
  plan.set_dataset(dataset->id);
  plan.set_grant(context.grant(ledger.key(), wire::StorageGrant::PUT));
  plan.set_grant_lifetime_s(static_cast<uint32_t>(to_seconds(Context::kGrantLifetime)));
  plan.set_authority_pem(context.node.endpoint().credentials().authority);
  plan.set_cluster_edge(dataset->cluster_edge);
  co_return plan;
}

Async<wire::IngestReceipt> commit_ingest(Context& context, wire::IngestCommit commit) {
  if (commit.blocks_size() > kMaxCommitBlocks) {
    throw Fault(FaultKind::too_large, "too_large", "blocks: at most " + std::to_string(kMaxCommitBlocks) + " a commit");
  }
  co_await context.catalog.catch_up();
  const DatasetPtr dataset = co_await context.find_dataset(commit.dataset(), commit.timestep());
  if (dataset->id != commit.dataset_id()) throw no_such_dataset(commit.dataset());

  std::vector<BlockChange> changes;
  std::set<BlockId> seen;
  for (const wire::StoredBlock& stored : commit.blocks()) {
    require_wire(seen.insert(stored.block()).second, "a block is listed twice");
    changes.push_back(checked_change(stored, dataset->description.geometry, context.roster));
  }
  const std::vector<Recorded> results = co_await confirm_and_record(context, dataset, commit.timestep(), changes);
  wire::IngestReceipt receipt;
  for (size_t i = 0; i < changes.size(); ++i) {
    if (results[i].conflict) receipt.add_conflicts(changes[i].block);
    if (results[i].unconfirmed.empty()) continue;
    wire::UnconfirmedBlock& unconfirmed = *receipt.add_unconfirmed();
    unconfirmed.set_block(changes[i].block);
    unconfirmed.mutable_holders()->Add(results[i].unconfirmed.begin(), results[i].unconfirmed.end());
  }
  co_return receipt;
}

}  // namespace dlvr
