#include "gateway/recovery/recover_blocks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstring>

#include "catalog/records/keys.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/recovery/found_blocks.h"
#include "gateway/recovery/missing_holders.h"

namespace dlvr {
namespace {

constexpr size_t kTimestepsAtOnce = 4;  // So that no holder idles while the slowest ends a timestep.
constexpr uint64_t kBytesForEachCall = 64 << 20;
constexpr size_t kBlocksNamed = 10;
constexpr Duration kReceiptsTimeout = std::chrono::seconds(60);

class TimestepRecovery {
 public:
  TimestepRecovery(Context& context, DatasetPtr dataset, uint32_t timestep, RecoveryReport& report)
      : context_(context),
        dataset_(std::move(dataset)),
        geometry_(dataset_->description.geometry),
        key_{dataset_->id, timestep},
        report_(report) {}

  Async<> run(const Permit& permit, const std::vector<HolderId>& holders, const std::set<BlockKey>& superseded,
              size_t fewest_groups) {
    const std::function list_one = [&](size_t i) { return list(holders[i]); };
    co_await for_each_index(holders.size(), holders.size(), list_one);
    if (fewest_groups < kCopies) require_few_absent(context_, report_);
    const BlockTable before = co_await context_.block_table(dataset_, key_.timestep);
    const auto choose = [&] { return choose_blocks(before, std::move(copies_), superseded); };
    FoundBlocks found = co_await run_on(context_.workers, choose);
    warn(found.disputed, "were uploaded with different contents, and nothing tells which was saved");
    disputed_ = found.disputed.size();
    std::erase_if(found.clear, [&](const FoundBlock& block) {
      return !block.has_receipt && groups_with(block) < fewest_groups && !is_with_unheard(block);
    });
    put_off_unproven(found.clear);

    std::vector<Wanted> wanted;
    wanted.reserve(found.clear.size());
    for (const FoundBlock& block : found.clear) wanted.push_back({&block, block.holders});
    while (!wanted.empty()) wanted = co_await summarize_round(std::move(wanted));
    warn(unreadable_, "could not be read on any holder");

    const std::vector<Candidate> candidates = candidates_beside(holders);
    std::set<HolderId> draining;
    for (const HolderId holder : holders) {
      if (context_.roster.find(holder)->draining) draining.insert(holder);
    }
    const auto place = [&] { return changes_for(found.clear, candidates, draining); };
    std::vector<BlockChange> changes = co_await run_on(context_.workers, place);
    permit.require();
    co_await mark_if_forgotten(found.clear);
    const std::vector<ChangeOutcome> outcomes =
        co_await context_.writer.write(dataset_, key_.timestep, std::move(changes));
    report_.blocks += std::ranges::count(outcomes, ChangeOutcome::done);

    const BlockTable after = co_await context_.block_table(dataset_, key_.timestep);
    if (after.is_complete() || is_deleted()) co_return;
    report_.warnings.push_back(
        fmt::format("{}: {} of its {} blocks are saved", title(), after.saved_count(), geometry_.block_count()));
  }

  size_t disputed() const { return disputed_; }

 private:
  struct Wanted {
    const FoundBlock* found;
    std::vector<HolderId> untried;
  };

  // A refused upload can leave three copies in two groups.
  size_t groups_with(const FoundBlock& block) const {
    std::set<int> groups;
    for (const HolderId holder : block.holders) groups.insert(context_.roster.find(holder)->group);
    return groups.size();
  }

  bool is_with_unheard(const FoundBlock& block) const {
    const Directory& directory = context_.catalog.directory();
    const auto& unheard = directory.unheard.holders();
    return dataset_->created <= directory.unheard.since() &&
           std::ranges::find_first_of(block.holders, unheard) != block.holders.end();
  }

  // Without a receipt it may be what a refused upload has left, while the saved content is on an absent holder.
  void put_off_unproven(std::vector<FoundBlock>& blocks) {
    const Directory& directory = context_.catalog.directory();
    const std::vector<HolderId> unheard = unheard_holders(directory, key_.dataset);
    std::set<std::string> awaited = absent_in_use(directory, report_);
    std::erase_if(awaited,
                  [&](auto& name) { return std::ranges::count(unheard, directory.holders.at(name).id()) == 0; });
    if (awaited.empty()) return;
    const size_t count = std::erase_if(blocks, [](const FoundBlock& block) { return !block.has_receipt; });
    if (count == 0) return;
    report_.blocks_put_off += count;
    report_.warnings.push_back(fmt::format(
        "{}: nothing proves that {} blocks were saved, so they come back only when these are started or drained: {}",
        title(), count, fmt::join(awaited, ", ")));
  }

  // A receipt for a block that is on no record proves a loss. Recording the block would take that sign away.
  Async<> mark_if_forgotten(std::span<const FoundBlock> blocks) {
    const std::function mark = [&](const Directory& directory, Txn& txn) {
      if (!directory.find(key_.dataset) || dataset_->created <= directory.forgetful_revision) return;
      const BlockTable now = context_.catalog.replica().block_table(*dataset_, key_.timestep);
      const auto shows_loss = [&](const FoundBlock& block) {
        return block.has_receipt && summaries_.contains(block.block) && !is_saved(now.replicas()[block.block]) &&
               !is_with_unheard(block);
      };
      if (context_.catalog.replica().is_loaded(key_) && std::ranges::any_of(blocks, shows_loss))
        txn.puts = {{keys::kForgetful}, {keys::kUnsure}};
    };
    if (std::ranges::any_of(blocks, &FoundBlock::has_receipt)) co_await context_.catalog.edit(mark);
  }

  bool is_deleted() const { return context_.catalog.directory().deleted.contains(key_.dataset); }

  std::string title() const { return fmt::format("{}, timestep {}", dataset_->description.name, key_.timestep); }

  void warn(std::span<const BlockId> blocks, const char* trouble) {
    if (blocks.empty() || is_deleted()) return;
    report_.warnings.push_back(fmt::format("{}: {} blocks ({}{}) {}. Upload them again", title(), blocks.size(),
                                           fmt::join(blocks.first(std::min(blocks.size(), kBlocksNamed)), ", "),
                                           blocks.size() > kBlocksNamed ? ", ..." : "", trouble));
  }

  Async<> list(HolderId holder) {
    wire::TakeInventory request;
    *request.add_list() = to_wire(key_);
    wire::ReadReceipts question;
    *question.mutable_of() = to_wire(key_);
    try {
      const wire::Inventory inventory = co_await context_.roster.take_inventory(holder, request);
      const auto kept = co_await context_.roster.fetch<wire::ReceiptsKept>(holder, question, kReceiptsTimeout);
      const std::vector<BlockKey> keys = from_wire(kept.message.blocks());
      const std::set<BlockKey> receipts(keys.begin(), keys.end());
      for (const BlockKey& key : from_wire(inventory.listed())) {
        copies_.push_back({key.block, key.fingerprint, holder, receipts.contains(key)});
      }
    } catch (const Fault&) {
      note_absent(context_, holder, report_);
    }
  }

  // Asks one more holder of each block, the one that would end soonest. Gives the blocks that are worth another round.
  Async<std::vector<Wanted>> summarize_round(std::vector<Wanted> wanted) {
    std::map<HolderId, std::vector<BlockKey>> by_holder;
    const auto end_of = [&](HolderId holder) {
      return static_cast<double>(by_holder[holder].size() + 1) / context_.roster.find(holder)->speed();
    };
    for (Wanted& block : wanted) {
      const auto holder = std::ranges::min_element(block.untried, {}, end_of);
      by_holder[*holder].push_back({key_, block.found->block, block.found->fingerprint});
      block.untried.erase(holder);
    }
    const std::vector<std::pair<HolderId, std::vector<BlockKey>>> shares(by_holder.begin(), by_holder.end());
    const std::function ask = [&](size_t i) { return summarize_on(shares[i].first, shares[i].second); };
    co_await for_each_index(shares.size(), shares.size(), ask);
    std::erase_if(wanted, [&](const Wanted& block) {
      if (summaries_.contains(block.found->block)) return true;
      if (block.untried.empty()) unreadable_.push_back(block.found->block);
      return block.untried.empty();
    });
    co_return wanted;
  }

  Async<> summarize_on(HolderId holder, std::span<const BlockKey> blocks) {
    const uint64_t bytes = block_bytes(geometry_);
    try {
      while (!blocks.empty()) {
        const size_t count = std::clamp<size_t>(kBytesForEachCall / bytes, 1, blocks.size());
        wire::SummarizeBlocks request;
        *request.mutable_geometry() = to_wire(geometry_);
        for (const BlockKey& key : blocks.first(count)) add_key(*request.mutable_blocks(), key);
        const auto reply = co_await context_.roster.call<wire::BlockSummaries>(holder, request, Lane::bulk,
                                                                               transfer_time(count * bytes));
        keep(reply.message, blocks.first(count));
        blocks = blocks.subspan(count);
      }
    } catch (const Fault&) {
      note_absent(context_, holder, report_);
    }
  }

  void keep(const wire::BlockSummaries& answer, std::span<const BlockKey> asked) {
    require_wire(answer.blocks_size() == answer.summaries_size(), "list of summaries");
    for (int i = 0; i < answer.blocks_size(); ++i) {
      require_wire(std::ranges::binary_search(asked, answer.blocks(i), {}, &BlockKey::block), "block");
      require_wire(answer.summaries(i).size() == sizeof(Summary), "summary");
      std::memcpy(static_cast<void*>(&summaries_[answer.blocks(i)]), answer.summaries(i).data(), sizeof(Summary));
    }
  }

  // Those that could take a copy, and these, whatever their state. A record needs three groups, so if they have fewer,
  // holders that are down or full stand in. An audit finds out whether those have the block.
  std::vector<Candidate> candidates_beside(const std::vector<HolderId>& holders) const {
    std::vector<Candidate> candidates = context_.roster.candidates(block_bytes(geometry_));
    for (const HolderId id : holders) {
      const Roster::Member& member = *context_.roster.find(id);
      if (std::ranges::count(candidates, id, &Candidate::id) == 0)
        candidates.push_back({id, member.group, member.speed()});
    }
    for (const bool draining : {false, true}) {
      if (spans_three_groups(candidates)) break;
      const std::vector<Candidate> present = candidates;
      for (const auto& [id, member] : context_.roster.members()) {
        if (member.draining == draining && std::ranges::count(present, member.group, &Candidate::group) == 0)
          candidates.push_back({id, member.group, member.speed()});
      }
    }
    return candidates;
  }

  // No fence applies, since every holder is audited afterwards.
  std::vector<BlockChange> changes_for(std::span<const FoundBlock> blocks, std::span<const Candidate> candidates,
                                       const std::set<HolderId>& draining) const {
    const Cubes cubes(geometry_, dataset_->cluster_edge);
    std::vector<BlockChange> changes;
    for (const FoundBlock& found : blocks) {
      const auto summary = summaries_.find(found.block);
      if (summary == summaries_.end()) continue;
      const std::optional<Replicas> replicas =
          replicas_for(found, candidates, draining, seed_of(key_, cubes.of(found.block)));
      if (!replicas) throw too_few_holders();
      changes.push_back({found.block, found.fingerprint, *replicas, UINT64_MAX, summary->second});
    }
    return changes;
  }

  Context& context_;
  const DatasetPtr dataset_;
  const Geometry geometry_;
  const TimestepKey key_;
  RecoveryReport& report_;
  std::vector<FoundCopy> copies_;
  std::map<BlockId, Summary> summaries_;
  std::vector<BlockId> unreadable_;
  size_t disputed_ = 0;
};

}  // namespace

Async<size_t> recover_blocks(Context& context, const Permit& permit, const HolderSurvey& survey, size_t fewest_groups,
                             RecoveryReport& report) {
  co_await context.catalog.load_all();
  std::vector<std::pair<DatasetPtr, uint32_t>> open;
  for (const auto& [id, found] : survey.datasets) {
    const DatasetPtr dataset = context.catalog.directory().find(id);
    for (const auto& [timestep, holders] : found.timesteps) {
      const BlockTable* block_table = context.catalog.replica().find({id, timestep});
      if (!dataset) continue;
      if (timestep < dataset->description.timesteps) {
        if (block_table == nullptr || !block_table->is_complete()) open.emplace_back(dataset, timestep);
      } else if (!holders.empty()) {
        report.warnings.push_back(fmt::format("{}: holders have blocks of timestep {}, but no description that has it",
                                              dataset->description.name, timestep));
      }
    }
  }
  report.timesteps = open.size();
  size_t disputed = 0;
  const std::function recover = [&](size_t i) -> Async<> {
    const auto& [dataset, timestep] = open[i];
    TimestepRecovery recovery(context, dataset, timestep, report);
    try {
      co_await recovery.run(permit, survey.datasets.at(dataset->id).timesteps.at(timestep), survey.superseded,
                            fewest_groups);
    } catch (const Fault& fault) {
      if (fault.reason != "no_such_dataset") throw;  // It has been deleted meanwhile.
    }
    ++report.timesteps_done;
    disputed += recovery.disputed();
  };
  co_await for_each_index(open.size(), kTimestepsAtOnce, recover);
  co_return disputed;
}

Async<> ask_for_audits(Catalog& catalog) {
  const std::function touch = [](const Directory& /*directory*/, Txn& txn) { txn.puts.push_back({keys::kRecovered}); };
  co_await catalog.edit(touch);
}

}  // namespace dlvr
