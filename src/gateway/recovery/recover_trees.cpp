#include "gateway/recovery/recover_trees.h"

#include <fmt/format.h>

#include "catalog/records/deletions.h"
#include "catalog/records/recovering.h"
#include "gateway/cluster/tree_notes.h"
#include "gateway/recovery/recover_datasets.h"

namespace dlvr {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(60);

using HoldersByDigest = std::map<uint64_t, std::vector<HolderId>>;

class TreeRecovery {
 public:
  TreeRecovery(Context& context, DatasetPtr dataset, uint32_t timestep, HolderSurvey& survey, RecoveryReport& report)
      : context_(context),
        dataset_(std::move(dataset)),
        key_{dataset_->id, timestep},
        survey_(survey),
        report_(report) {}

  Async<> run(const Permit& permit) {
    if (!is_recorded()) co_await record(permit);
    const auto found = survey_.datasets[key_.dataset].timesteps.find(key_.timestep);
    if (found == survey_.datasets[key_.dataset].timesteps.end()) co_return;
    if (!is_recorded()) {
      survey_.datasets[key_.dataset].timesteps.erase(found);
      co_return;
    }
    for (const auto& [digest, holders] : holders_of_leaves()) {
      if (digest == context_.catalog.replica().digest_of(key_)) continue;
      warn(fmt::format("{} have leaves of another tree than the one on record. Those are kept, but not served",
                       names_of(context_.roster, holders)));
      for (const HolderId holder : holders) std::erase(found->second, holder);
    }
  }

 private:
  bool is_recorded() const { return context_.catalog.replica().trees().contains(key_); }

  HoldersByDigest holders_of_leaves() const {
    HoldersByDigest all;
    const auto& timesteps = survey_.datasets[key_.dataset].timesteps;
    if (!timesteps.contains(key_.timestep)) return all;
    for (const HolderId holder : timesteps.at(key_.timestep)) {
      const auto cut = survey_.cut_from.find({key_, holder});
      all[cut == survey_.cut_from.end() ? 0 : cut->second].push_back(holder);
    }
    return all;
  }

  // A tree with leaves beats one without. There are several only if the catalog has gone back before, unnoticed.
  HoldersByDigest candidates() const {
    HoldersByDigest all = holders_of_leaves();
    if (all.empty()) {
      for (auto at = survey_.trees.lower_bound({key_}); at != survey_.trees.end() && at->first.of == key_; ++at)
        all[at->first.digest] = at->second;
    }
    const auto is_preferred = [&](const auto& entry) {
      return std::ranges::count(entry.second, survey_.preferred) > 0;
    };
    if (std::ranges::any_of(all, is_preferred)) std::erase_if(all, std::not_fn(is_preferred));
    return all;
  }

  Async<> record(const Permit& permit) {
    const HoldersByDigest all = candidates();
    if (all.size() > 1) note_rivals(all);
    if (all.size() != 1) co_return;
    const std::optional<BlockTree> tree = co_await read(all.begin()->first, all.begin()->second);
    if (!tree) {
      survey_.unreadable.insert(all.begin()->second.begin(), all.begin()->second.end());
      co_return warn("its tree could not be read on any holder");
    }
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      if (!directory.find(key_.dataset) || is_recorded()) return;
      plan_tree(context_, key_, *tree, txn);
      plan_sign(directory, *dataset_, txn);
    };
    co_await context_.catalog.edit(plan);
    co_await settle_names(context_, survey_, report_);
  }

  void note_rivals(const HoldersByDigest& all) {
    std::set<std::string> sides;
    for (const auto& [digest, holders] : all) {
      sides.insert(names_of(context_.roster, holders));
      survey_.rivals.insert(holders.begin(), holders.end());
    }
    warn(
        fmt::format("it has rival trees, as on {}. All are kept, and none is served until you choose: `dlvr recover "
                    "--prefer HOLDER`",
                    fmt::join(sides, " and on ")));
  }

  Async<std::optional<BlockTree>> read(uint64_t digest, std::vector<HolderId> claimants) {
    const Geometry& geometry = dataset_->description.geometry;
    if (digest == 0) co_return BlockTree(geometry);
    wire::ReadTree question;
    *question.mutable_key() = to_wire(TreeKey{key_, digest});
    std::set<HolderId> holders(claimants.begin(), claimants.end());
    if (const auto noted = survey_.trees.find({key_, digest}); noted != survey_.trees.end())
      holders.insert(noted->second.begin(), noted->second.end());
    for (const HolderId holder : holders) {
      try {
        const auto reply = co_await context_.roster.fetch<wire::TreeNote>(holder, question, kCallTimeout);
        require_wire(BlockTree::digest_of(reply.message.splits()) == digest, "tree");
        const auto unpack = [&] { return std::optional(BlockTree::unpack(geometry, reply.message.splits())); };
        co_return co_await run_on(context_.workers, unpack);
      } catch (const Fault& fault) {
        if (fault.kind == FaultKind::unavailable) note_absent(context_, holder, report_);
      }
    }
    co_return std::nullopt;
  }

  void warn(const std::string& trouble) {
    if (has_deletion(context_.catalog.directory(), key_.dataset)) return;
    report_.warnings.push_back(fmt::format("{}, timestep {}: {}", dataset_->description.name, key_.timestep, trouble));
  }

  Context& context_;
  const DatasetPtr dataset_;
  const TimestepKey key_;
  HolderSurvey& survey_;
  RecoveryReport& report_;
};

bool has_timestep(const DatasetPtr& dataset, uint32_t timestep) {
  return dataset && dataset->description.refined && timestep < dataset->description.timesteps;
}

}  // namespace

bool has_forgotten_trees(const Replica& replica, const HolderSurvey& survey) {
  return std::ranges::any_of(std::views::keys(survey.trees), [&](const TreeKey& tree) {
    return !replica.trees().contains(tree.of) &&
           has_timestep(replica.directory().find(tree.of.dataset), tree.of.timestep);
  });
}

Async<> recover_trees(Context& context, const Permit& permit, HolderSurvey& survey, bool is_asked,
                      RecoveryReport& report) {
  std::set<TimestepKey> found;
  for (const auto& [tree, holders] : survey.trees) found.insert(tree.of);
  for (const auto& [name, dataset] : context.catalog.directory().datasets) {
    if (!dataset->description.refined || !survey.datasets.contains(dataset->id)) continue;
    for (const auto& [timestep, holders] : survey.datasets.at(dataset->id).timesteps)
      found.emplace(dataset->id, timestep);
  }
  for (const TimestepKey& key : found) {
    const DatasetPtr dataset = context.catalog.directory().find(key.dataset);
    if (!has_timestep(dataset, key.timestep) || !(is_asked || is_closed(context.catalog.directory(), *dataset)))
      continue;
    TreeRecovery recovery(context, dataset, key.timestep, survey, report);
    co_await recovery.run(permit);
  }
}

}  // namespace dlvr
