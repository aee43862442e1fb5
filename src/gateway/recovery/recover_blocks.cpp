#include "gateway/recovery/recover_blocks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/cluster/examining.h"
#include "gateway/recovery/found_blocks.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_datasets.h"
#include "gateway/recovery/recover_trees.h"

namespace dlvr {
namespace {

constexpr size_t kTimestepsAtOnce = 4;  // So that no holder idles while the slowest ends a timestep.
constexpr size_t kBlocksNamed = 10, kHoldersAtOnce = 64;
constexpr Duration kCallTimeout = std::chrono::seconds(60);
// A drain that is stuck raises fences for ever, and must not stop a recovery. If it ends just before the write after
// these, its heirs have the copies, and the audit that follows puts them on record.
constexpr int kFencedTries = 10;

class TimestepRecovery {
 public:
  TimestepRecovery(Context& context, DatasetPtr dataset, uint32_t timestep, HolderSurvey& survey,
                   RecoveryReport& report)
      : context_(context),
        dataset_(std::move(dataset)),
        key_{dataset_->id, timestep},
        survey_(survey),
        report_(report) {}

  Async<> run(const Permit& permit, bool is_asked) {
    const std::vector<HolderId>& holders = survey_.datasets.at(key_.dataset).timesteps.at(key_.timestep);
    std::vector<FoundCopy> copies = co_await list(holders);
    const BlockTable before = co_await context_.block_table(dataset_, key_.timestep);
    if (!before.has_tree()) co_return;  // Its dataset has been closed or deleted meanwhile.
    const auto choose = [&] {
      return choose_blocks(before, std::move(copies), survey_.superseded, survey_.refused, survey_.preferred);
    };
    FoundBlocks found = co_await run_on(context_.workers, choose);
    co_await mark_if_forgotten(found.rivals);
    note_rivals(found);
    may_lack_blocks_ = context_.catalog.directory().is_lost || is_sealed(context_.catalog.directory(), *dataset_);
    if (!found.disputed.empty() && !is_asked && !is_sealed(context_.catalog.directory(), *dataset_))
      survey_.put_off.insert(holders.begin(), holders.end());
    const auto is_cut_short = [standings = home_standings(), unseen = unseen_groups(context_, survey_, report_)](
                                  const FoundBlock& block) { return !may_have_been_saved(block, standings, unseen); };
    if (!may_lack_blocks_) std::erase_if(found.clear, is_cut_short);
    put_off_unproven(found.clear);

    co_await examine(before.tree(), found.clear);
    co_await record(std::move(found.clear), holders, permit);

    const BlockTable after = co_await context_.block_table(dataset_, key_.timestep);
    if (after.is_complete() || is_deleted()) co_return;
    report_.warnings.push_back(
        fmt::format("{}: {} of its {} blocks are saved", title(), after.proven_count(), after.block_count()));
  }

 private:
  // A drain ends by raising a fence and counting the leaver's copies on record. So a leaver that is recorded under
  // the fence is either counted, or the listings are made again, and then show its heirs.
  Async<> record(std::vector<FoundBlock> blocks, std::span<const HolderId> holders, const Permit& permit) {
    const auto is_draining = [&](HolderId id) { return context_.roster.find(id)->draining; };
    for (int tries = 0; !blocks.empty(); ++tries) {
      const uint64_t round = tries < kFencedTries ? context_.catalog.directory().fence.round() : UINT64_MAX;
      std::vector<FoundCopy> copies;
      if (std::ranges::any_of(holders, is_draining)) copies = co_await list(holders_that_are_up());
      const auto plan = [&, standings = home_standings()] {
        add_heirs(blocks, copies, standings);
        return changes_for(blocks, standings, round);
      };
      std::vector<BlockChange> changes = co_await run_on(context_.workers, plan);
      permit.require();
      co_await mark_if_forgotten(blocks);
      const std::vector<ChangeOutcome> outcomes =
          co_await context_.writer.write(dataset_, key_.timestep, std::move(changes));
      report_.blocks += std::ranges::count(outcomes, ChangeOutcome::done);
      std::vector<FoundBlock> fenced;
      for (size_t i = 0; i < outcomes.size(); ++i) {
        if (outcomes[i] == ChangeOutcome::fenced) fenced.push_back(std::move(blocks[i]));
      }
      blocks = std::move(fenced);
    }
  }

  std::vector<HolderId> holders_that_are_up() const {
    std::vector<HolderId> holders = holders_to_ask(context_.catalog.directory());
    std::erase_if(holders, [&](HolderId id) { return context_.roster.find(id)->has_failed(); });
    return holders;
  }

  std::vector<HomeStanding> home_standings() const {
    std::vector<HomeStanding> standings;
    for (const auto& [id, member] : context_.roster.members()) {
      standings.resize(id + 1);
      standings[id] = {member.group, member.draining, member.revoked};
    }
    return standings;
  }

  void note_rivals(const FoundBlocks& found) {
    std::set<std::string> sides;
    for (const FoundBlock& content : found.rivals) {
      if (content.has_receipt && !is_deleted()) survey_.rivals.insert(content.holders.begin(), content.holders.end());
      if (content.block == found.rivals.front().block) sides.insert(names_of(context_.roster, content.holders));
    }
    warn(found.disputed, sides.empty() ? "have only what failed uploads have left"
                                       : fmt::format("have rival contents, as on {}. All are kept, and none is served "
                                                     "until you choose: `dlvr recover --prefer HOLDER`",
                                                     fmt::join(sides, " and on ")));
  }

  // Without a receipt it may be what a refused upload has left, while the saved content is on absent holders.
  void put_off_unproven(std::vector<FoundBlock>& blocks) {
    const Directory& directory = context_.catalog.directory();
    const MissedHolders missed = missed_holders(directory, report_);
    std::set<std::string> absent = missed.names;
    absent.insert(missed.written_off.begin(), missed.written_off.end());
    std::set<int> groups = unseen_groups(context_, survey_, report_);
    for (const std::string& name : absent) {
      const record::Holder& holder = directory.holders.at(name);  // One that only the operator knows may be in any.
      groups.insert(holder.group().empty() ? -1 - static_cast<int>(holder.id())
                                           : context_.roster.find(holder.id())->group);
    }
    // After a loss any one holder may have the last copy of that, since the others can have old disks.
    const bool is_after_loss = directory.is_lost || is_sealed(directory, *dataset_);
    if (absent.empty() || (!is_after_loss && groups.size() < kCopies)) return;
    const bool must_wait = !missed.names.empty() && (directory.is_lost || !is_after_loss);
    const size_t count = std::erase_if(blocks, [&](const FoundBlock& block) {
      if (block.has_receipt || std::ranges::count(block.holders, survey_.preferred) > 0) return false;
      if (must_wait) survey_.put_off.insert(block.holders.begin(), block.holders.end());
      return true;
    });
    if (count == 0) return;
    report_.blocks_put_off += count;
    report_.warnings.push_back(
        fmt::format("{}: nothing proves that {} blocks were saved, so they come back only when these are started or "
                    "revoked: {}",
                    title(), count, fmt::join(absent, ", ")));
  }

  // A receipt for a block that is on no record proves a loss. Recording the block would take that sign away.
  Async<> mark_if_forgotten(std::span<const FoundBlock> blocks) {
    const std::function mark = [&](const Directory& directory, Txn& txn) {
      if (!directory.find(key_.dataset)) return;
      const BlockTable now = context_.catalog.replica().block_table(*dataset_, key_.timestep);
      const auto shows_loss = [&](const FoundBlock& block) {
        return block.has_receipt && !is_saved(now.replicas()[block.block]);
      };
      if (context_.catalog.replica().is_loaded(key_) && std::ranges::any_of(blocks, shows_loss))
        plan_sign(directory, *dataset_, txn);
    };
    if (std::ranges::none_of(blocks, &FoundBlock::has_receipt)) co_return;
    co_await context_.catalog.edit(mark);
    co_await settle_names(context_, survey_, report_);
  }

  bool is_deleted() const { return has_deletion(context_.catalog.directory(), key_.dataset); }

  std::string title() const { return fmt::format("{}, timestep {}", dataset_->description.name, key_.timestep); }

  void warn(std::span<const BlockId> blocks, std::string_view trouble) {
    if (blocks.empty() || is_deleted()) return;
    report_.warnings.push_back(fmt::format("{}: {} blocks ({}{}) {}", title(), blocks.size(),
                                           fmt::join(blocks.first(std::min(blocks.size(), kBlocksNamed)), ", "),
                                           blocks.size() > kBlocksNamed ? ", ..." : "", trouble));
  }

  Async<std::vector<FoundCopy>> list(std::vector<HolderId> holders) {
    std::vector<FoundCopy> copies;
    wire::TakeInventory request;
    *request.add_list() = to_wire(key_);
    const std::function list_one = [&](HolderId holder) -> Async<> {
      const wire::Inventory inventory = co_await context_.roster.take_inventory(holder, request);
      const std::set<BlockKey> receipts = co_await read_receipts(context_.roster, holder, key_);
      for (const BlockKey& key : from_wire(inventory.listed())) {
        const bool has_receipt = receipts.contains(key);
        if (has_receipt || !survey_.withdrawn.contains({holder, key}))
          copies.push_back({key.block, key.fingerprint, holder, has_receipt});
      }
    };
    co_await ask_each(context_, holders, holders.size(), list_one, report_);
    co_return copies;
  }

  // Takes out the blocks that holders cannot read, or disagree on.
  Async<> examine(BlockTree tree, std::vector<FoundBlock>& blocks) {
    std::vector<HeldBlock> held;
    held.reserve(blocks.size());
    for (const FoundBlock& block : blocks) held.push_back({{key_, block.block, block.fingerprint}, block.holders});
    const std::function on_failure = [this](HolderId holder) { note_absent(context_, holder, report_); };
    heard_ = co_await examine_blocks(context_.roster, tree, std::move(held), on_failure);
    std::vector<BlockId> unreadable, disputed;
    std::erase_if(blocks, [&](const FoundBlock& block) {
      if (heard_.verdict(block.block)) return false;
      (heard_.is_disputed(block.block) ? disputed : unreadable).push_back(block.block);
      survey_.unreadable.insert(block.holders.begin(), block.holders.end());
      return true;
    });
    warn(unreadable, "could not be read on any holder");
    warn(disputed, "have other voxels on each holder that could read them, so a holder has forged them");
  }

  std::vector<BlockChange> changes_for(std::span<const FoundBlock> blocks, std::span<const HomeStanding> standings,
                                       uint64_t fence_round) const {
    std::vector<BlockChange> changes;
    for (const FoundBlock& found : blocks) {
      const std::optional<PackedBlock> packed = heard_.verdict(found.block);
      DLVR_CHECK(packed);
      changes.push_back({.block = found.block,
                         .fingerprint = found.fingerprint,
                         .replicas = replicas_among(found.holders, standings),
                         .fence_round = fence_round,
                         .summary = packed->summary,
                         .hash = packed->hash,
                         .seams = packed->seams,
                         .is_unproven = !found.has_receipt && !may_lack_blocks_});
    }
    return changes;
  }

  Context& context_;
  const DatasetPtr dataset_;
  const TimestepKey key_;
  HolderSurvey& survey_;
  RecoveryReport& report_;
  bool may_lack_blocks_ = false;  // The catalog is known to have forgotten some.
  Testimonies heard_;
};

using HeldCopies = std::set<std::pair<HolderId, BlockKey>>;

// A holder lists no copy that it cannot read, but its receipt tells of it.
Async<> add_unreadable(Context& context, const HolderSurvey& survey, HeldCopies& copies, RecoveryReport& report) {
  const std::function ask = [&](HolderId holder) -> Async<> {
    const wire::ListUnreadable question;
    const auto reply = co_await context.roster.fetch<wire::ReceiptsKept>(holder, question, kCallTimeout);
    for (const BlockKey& key : from_wire(reply.message.blocks())) copies.emplace(holder, key);
  };
  std::vector<HolderId> holders = survey.answered;
  std::erase_if(holders, [&](HolderId id) { return is_absent(context, id, report); });
  co_await ask_each(context, holders, kHoldersAtOnce, ask, report);
}

void note_unreadable(const Replica& replica, const HeldCopies& copies, HolderSurvey& survey) {
  const Directory& directory = replica.directory();
  for (const auto& [holder, key] : copies) {
    const bool is_unsaved = standing_of(replica.find(key.of), holder, key) == CopyStanding::unsaved;
    if (is_unsaved && !directory.deleted.contains(key.of.dataset)) survey.unreadable.insert(holder);
  }
  for (const auto& [holder, dataset] : survey.unreadable_notes) {
    if (directory.is_lost && !directory.deleted.contains(dataset)) survey.unreadable.insert(holder);
  }
}

}  // namespace

Async<> recover_blocks(Context& context, const Permit& permit, HolderSurvey& survey, bool is_asked,
                       RecoveryReport& report) {
  co_await context.catalog.load_all();
  const Directory& directory = context.catalog.directory();
  for (const auto& [name, dataset] : directory.datasets) {
    for (const auto& [timestep, holders] : survey.datasets[dataset->id].timesteps) {
      if (timestep < dataset->description.timesteps || holders.empty()) continue;
      report.warnings.push_back(
          fmt::format("{}: holders have blocks of timestep {}, but no description that has it", name, timestep));
    }
  }
  co_await recover_trees(context, permit, survey, is_asked, report);
  const std::vector<TimestepKey> open = open_timesteps(context.catalog.replica(), survey);
  report.timesteps = open.size();
  const std::function recover = [&](size_t i) -> Async<> {
    const DatasetPtr dataset = directory.find(open[i].dataset);
    if (dataset && (is_asked || is_closed(directory, *dataset))) {
      TimestepRecovery recovery(context, dataset, open[i].timestep, survey, report);
      try {
        co_await recovery.run(permit, is_asked);
      } catch (const Fault& fault) {
        if (fault.reason != "no_such_dataset") throw;  // It has been deleted meanwhile.
      }
    }
    ++report.timesteps_done;
  };
  HeldCopies unreadable;  // A disk may fail or come back meanwhile.
  co_await add_unreadable(context, survey, unreadable, report);
  co_await for_each_index(open.size(), kTimestepsAtOnce, recover);
  if (!open.empty()) co_await add_unreadable(context, survey, unreadable, report);
  co_await context.catalog.load_all();
  note_unreadable(context.catalog.replica(), unreadable, survey);
}

Async<> ask_for_audits(Catalog& catalog) {
  const std::function touch = [](const Directory& /*directory*/, Txn& txn) { txn.puts.push_back({keys::kRecovered}); };
  co_await catalog.edit(touch);
}

}  // namespace dlvr
