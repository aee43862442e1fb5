#include "gateway/cluster/tree_notes.h"

#include <spdlog/spdlog.h>

#include "catalog/records/families.h"
#include "catalog/records/keys.h"
#include "common/protocol/copy.h"
#include "gateway/placement/cubes.h"

namespace dlvr {
namespace {

constexpr int kNotesForEachCall = 32;

void add_note(wire::KeepTrees& request, const TimestepKey& timestep, const PackedTree& tree) {
  wire::TreeNote& note = *request.add_notes();
  *note.mutable_of() = to_wire(timestep);
  note.set_splits(std::string(tree.packed()));
}

// They are all of one dataset.
Async<> send(Context& context, HolderId holder, wire::KeepTrees request) {
  const bool is_described = co_await context.notes.describe(holder, request.notes(0).of().dataset());
  if (!is_described) throw Fault(FaultKind::unavailable, "holder_down", "the holder lacks the dataset's description");
  const Duration timeout = transfer_time(request.ByteSizeLong());
  co_await context.roster.call<wire::Stored>(holder, std::move(request), Lane::bulk, timeout);
}

// Calls to holders share it, and may outlast the rest.
struct Spreading {
  static Async<> tell(std::shared_ptr<Spreading> self, Context& context, HolderId holder) {
    try {
      co_await context.notes.introduce(holder);
      co_await send(context, holder, self->request);
      self->groups.insert(context.roster.find(holder)->group);
    } catch (const Fault& fault) {
      spdlog::debug("holder {} did not take a tree: {}", holder, fault.what());
    }
    --self->unanswered;
    self->answered.notify_all();
  }

  wire::KeepTrees request;
  std::set<int> groups;
  size_t unanswered = 0;
  Signal answered;
};

}  // namespace

void plan_tree(const Context& context, const TimestepKey& timestep, const BlockTree& tree, Txn& txn) {
  const Replica& replica = context.catalog.replica();
  const size_t holders =
      std::ranges::count(replica.directory().holders, false, [](auto& h) { return h.second.draining(); });
  const auto configured = static_cast<int>(context.node.config().policy.cluster_edge);
  RecordedTree recorded{tree, configured > 0 ? configured : automatic_cluster_edge(tree, holders)};
  const Families families(replica.directory());
  for (const DatasetId member : families.members_with(timestep.dataset)) {
    const auto like = replica.trees().find({member, timestep.timestep});
    if (like != replica.trees().end() && like->second.tree.is(tree)) recorded.cluster_edge = like->second.cluster_edge;
  }
  const std::string key = keys::of(keys::kReplicas, timestep);
  txn.unchanged.emplace_back(key, 0);
  txn.puts.push_back({key, recorded.encode()});
}

Async<> spread_tree(Context& context, TimestepKey timestep, BlockTree tree) {
  const auto spreading = std::make_shared<Spreading>();
  add_note(spreading->request, timestep, tree);
  for (const auto& [id, member] : context.roster.members()) {
    if (member.has_failed() || member.draining) continue;
    ++spreading->unanswered;
    spawn(context.node.loop(), Spreading::tell(spreading, context, id));
  }
  while (spreading->groups.size() < kCopies && spreading->unanswered > 0) co_await spreading->answered.wait();
  if (spreading->groups.size() >= kCopies) co_return;
  throw Fault(FaultKind::unavailable, too_few_holders().reason,
              "the tree is on record, but holders in three groups do not have it yet: repeat the call");
}

Async<> give_lacking_trees(Context& context, HolderId holder, const wire::Inventory& inventory) {
  const Replica& replica = context.catalog.replica();
  if (replica.trees().empty()) co_return;
  std::set<TreeKey> noted;
  std::set<TimestepKey> held;
  for (const wire::TreeKey& key : inventory.trees()) noted.insert(from_wire(key));
  for (const wire::TimestepDigest& digest : inventory.digests()) held.insert(from_wire(digest.of()));

  std::vector<wire::KeepTrees> requests;
  for (const auto& [timestep, recorded] : replica.trees()) {
    if (noted.contains({timestep, recorded.tree.digest()}) || (replica.find(timestep) && !held.contains(timestep)))
      continue;
    if (requests.empty() || requests.back().notes_size() == kNotesForEachCall ||
        requests.back().notes(0).of().dataset() != timestep.dataset)
      requests.emplace_back();
    add_note(requests.back(), timestep, recorded.tree);
  }
  for (wire::KeepTrees& request : requests) {
    try {
      co_await send(context, holder, std::move(request));
    } catch (const Fault& fault) {
      spdlog::debug("holder {} did not take its trees: {}", holder, fault.what());
      if (context.roster.find(holder)->has_failed()) co_return;
    }
  }
}

}  // namespace dlvr
