#include "gateway/blocks/direct_ingest.h"

#include <cstring>

#include "common/protocol/convert.h"
#include "common/protocol/lost_tokens.h"
#include "gateway/blocks/derived_datasets.h"
#include "gateway/blocks/reading_back.h"
#include "gateway/blocks/recording.h"

namespace dlvr {
namespace {

constexpr int kMaxCommitBlocks = 4096;

std::vector<BlockId> blocks_asked_for(const wire::IngestPlanRequest& request, const BlockTree& tree) {
  require_wire(std::cmp_less_equal(request.blocks_size(), tree.leaf_count()), "too many blocks");
  for (const BlockId block : request.blocks()) require_block(tree, block);
  return {request.blocks().begin(), request.blocks().end()};
}

wire::IngestPlan place(const std::vector<BlockId>& blocks, const std::set<BlockId>& lacking,
                       const BlockTable& block_table, const Layout& layout, const std::vector<Candidate>& usable) {
  const Cubes cubes(block_table.tree(), block_table.cluster_edge());
  std::map<std::pair<CubeId, Replicas>, std::optional<Replicas>> chosen;
  wire::IngestPlan plan;
  for (const BlockId block : blocks) {
    wire::BlockPlacement& placement = *plan.add_blocks();
    placement.set_block(block);
    Replicas replicas = block_table.replicas()[block];
    if (is_saved(replicas)) {
      placement.set_saved(true);
      placement.set_fingerprint(block_table.fingerprints()[block]);
      placement.set_lacks_copies(lacking.contains(block));
    }
    if (!placement.saved() || placement.lacks_copies()) {
      const CubeId cube = cubes.of(block);
      std::optional<Replicas>& choice = chosen[{cube, replicas}];
      if (!choice) {
        const Replicas preferred = placement.saved() ? replicas : layout.preferred_replicas(block_table, cubes, cube);
        choice = usable_replicas(preferred, usable, seed_of(block_table.key(), cube));
      }
      if (!choice) throw too_few_holders();
      replicas = *choice;
    }
    placement.mutable_replicas()->Add(replicas.begin(), replicas.end());
  }
  return plan;
}

void describe_holders(const Roster& roster, Detours& detours, wire::IngestPlan& plan) {
  std::vector<bool> named(UINT16_MAX + 1);
  for (const wire::BlockPlacement& placement : plan.blocks()) {
    for (const uint32_t home : placement.replicas()) named[home] = true;
  }
  for (const auto& [id, member] : roster.members()) {
    if (!named[id]) continue;
    wire::IngestHolder& holder = *plan.add_holders();
    holder.set_id(id);
    holder.set_name(member.link->name);
    holder.set_group(member.link->group);
    holder.set_address(member.link->address);
    if (auto detour = detours.with_last_resort(id)) *holder.mutable_detour() = std::move(*detour);
  }
}

BlockChange checked_change(const wire::StoredBlock& stored, const Roster& roster) {
  require_wire(stored.summary().size() == sizeof(Summary), "a summary of another size");
  require_wire(stored.replicas_size() == kCopies, "a block needs three homes");
  BlockChange change{.block = stored.block(), .fingerprint = stored.fingerprint(), .summary = Summary()};
  std::memcpy(static_cast<void*>(&*change.summary), stored.summary().data(), sizeof(Summary));
  change.hash = voxel_hash_from_wire(stored.hash());
  if (stored.seams().has_digest()) change.seams = from_wire(stored.seams());  // Otherwise holders are asked for them.
  std::set<int> groups;
  for (int place = 0; place < kCopies; ++place) {
    const Roster::Member* member = stored.replicas(place) <= UINT16_MAX ? roster.find(stored.replicas(place)) : nullptr;
    require_wire(member != nullptr && groups.insert(member->group).second, "homes must be holders in three groups");
    change.replicas[place] = member->id();
  }
  return change;
}

Async<wire::IngestPlan> place_blocks(Context& context, Layouts& layouts, const UploadTarget& target,
                                     const wire::IngestPlanRequest& request, const std::vector<BlockId>& blocks) {
  const std::shared_ptr<const Layout> layout = co_await layouts.get(target.dataset, target.timestep);
  const BlockTable block_table = co_await context.block_table(target.dataset, target.timestep);
  std::set<BlockId> lacking;
  if (!request.trusts_copies()) lacking = co_await lacking_copies(context, block_table, blocks);

  std::vector<Candidate> usable;
  if (!block_table.is_complete() || !lacking.empty()) {
    usable = co_await context.roster.await_candidates(block_bytes(block_table.tree()));
  }
  const std::set<uint32_t> avoid(request.avoid().begin(), request.avoid().end());
  std::erase_if(usable, [&](const Candidate& holder) { return avoid.contains(holder.id); });
  const auto work = [&] { return place(blocks, lacking, block_table, *layout, usable); };
  wire::IngestPlan plan = co_await run_on(context.workers, work);
  describe_holders(context.roster, context.node.detours(), plan);
  co_return plan;
}

}  // namespace

Async<wire::IngestPlan> plan_ingest(Context& context, Recovery& recovery, Layouts& layouts,
                                    wire::IngestPlanRequest request, Permit permit) {
  if (request.dataset_id() == 0) {
    throw Fault(FaultKind::bad_input, "bad_input", "this `dlvr` is older than the cluster. Upgrade the command.");
  }
  co_await context.catalog.catch_up();
  co_await recovery.require_back(request.dataset(), request.timestep(), request.dataset_id());
  const DatasetPtr dataset =
      co_await find_same_dataset(context, request.dataset(), request.dataset_id(), request.timestep());
  const UploadTarget target{dataset, request.timestep(), std::move(permit)};
  const BlockTree tree = co_await tree_to_fill(context, recovery, dataset, target.timestep);
  const std::vector<BlockId> blocks = blocks_asked_for(request, tree);
  co_await require_uploadable(context, target, blocks);
  co_await require_not_forgotten(context, recovery, target, blocks);
  if (!request.blocks().empty()) co_await have_margins_judged_exactly(context, target);
  wire::IngestPlan plan;
  if (!request.blocks().empty()) plan = co_await place_blocks(context, layouts, target, request, blocks);
  plan.set_dataset(dataset->id);
  target.permit.require();
  plan.set_grant(context.grant(target.key(), wire::StorageGrant::PUT, digest_of_lost_token(target.permit.hash())));
  plan.set_grant_lifetime_s(static_cast<uint32_t>(to_seconds(Context::kGrantLifetime)));
  plan.set_authority_pem(context.node.endpoint().credentials().authority);
  plan.set_cluster_edge(dataset->cluster_edge);
  for (const auto& [key, holder] : context.catalog.directory().holders) {
    if (holder.revoked()) plan.add_revoked_holders(holder.id());
  }
  co_return plan;
}

Async<wire::IngestReceipt> commit_ingest(Context& context, Recovery& recovery, wire::IngestCommit commit,
                                         Permit permit) {
  if (commit.blocks_size() > kMaxCommitBlocks) {
    throw Fault(FaultKind::too_large, "too_large", "blocks: at most " + std::to_string(kMaxCommitBlocks) + " a commit");
  }
  co_await context.catalog.catch_up();
  co_await recovery.require_back(commit.dataset(), commit.timestep(), commit.dataset_id());
  const DatasetPtr dataset =
      co_await find_same_dataset(context, commit.dataset(), commit.dataset_id(), commit.timestep());
  const UploadTarget target{dataset, commit.timestep(), std::move(permit)};

  const BlockTree tree = co_await tree_to_fill(context, recovery, dataset, target.timestep);
  std::set<BlockId> seen;
  for (const wire::StoredBlock& stored : commit.blocks()) {
    require_block(tree, stored.block());
    require_wire(seen.insert(stored.block()).second, "a block is listed twice");
  }
  co_await require_uploadable(context, target, std::vector(seen.begin(), seen.end()));
  co_await require_not_forgotten(context, recovery, target, std::vector(seen.begin(), seen.end()));
  // Only now, since a catalog that was lost since the plan numbers its holders anew, and the refusal must name the
  // loss.
  std::vector<BlockChange> changes;
  for (const wire::StoredBlock& stored : commit.blocks()) changes.push_back(checked_change(stored, context.roster));
  const std::vector<Recorded> results = co_await record_upload(context, target, changes);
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
