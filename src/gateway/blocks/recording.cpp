#include "gateway/blocks/recording.h"

#include <numeric>

#include "catalog/records/recovering.h"
#include "common/net/parallel.h"
#include "common/protocol/copy.h"
#include "gateway/blocks/outcomes.h"

namespace dlvr {
namespace {

constexpr Duration kFencedTimeout = std::chrono::seconds(30), kClosedPatience = std::chrono::seconds(10);

using Indices = std::vector<size_t>;
// Fills in the results with these indices, and gives those to try again.
using Attempt = std::function<Async<Indices>(Indices open, std::vector<Recorded>& results)>;

Indices indices_below(size_t count) {
  Indices all(count);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

Async<std::vector<Recorded>> try_until_settled(size_t count, const Attempt& attempt) {
  std::vector<Recorded> results(count);
  Indices open = indices_below(count);
  const Time deadline = Clock::now() + kFencedTimeout;
  for (int failures = 0; !open.empty(); ++failures) {
    if (failures > 0) co_await back_off(failures, deadline);
    open = co_await attempt(open, results);
  }
  co_return results;
}

// Notes in `results` which holders do not confirm the changes with these indices. A move asks only its new replicas.
Async<> confirm(Context& context, const DatasetEntry& dataset, uint32_t timestep, bool is_upload,
                const std::vector<BlockChange>& changes, const Indices& indices, std::vector<Recorded>& results) {
  std::map<HolderId, Indices> by_holder;
  for (const size_t index : indices) {
    for (const HolderId holder : changes[index].replicas) {
      if (is_upload || !is_home(changes[index].from, holder)) by_holder[holder].push_back(index);
    }
  }
  const std::vector<std::pair<HolderId, Indices>> questions(by_holder.begin(), by_holder.end());
  const BlockTree tree = context.catalog.replica().block_table(dataset, timestep).tree();
  const std::function ask = [&](size_t question) -> Async<> {
    const auto& [holder, asked] = questions[question];
    wire::BlockSet blocks;
    for (const size_t i : asked) add_key(blocks, {{dataset.id, timestep}, changes[i].block, changes[i].fingerprint});
    if (is_upload) co_await context.notes.introduce(holder);
    const bool is_described = co_await context.notes.describe(holder, dataset.id);
    const std::set<BlockId> lacking = co_await context.roster.lacking(holder, tree, blocks);
    for (const size_t i : asked) {
      if (!is_described || lacking.contains(changes[i].block)) results[i].unconfirmed.push_back(holder);
    }
  };
  co_await for_each_index(questions.size(), questions.size(), ask);
}

void refuse_draining(const Roster& roster, const std::vector<BlockChange>& changes, const Indices& indices,
                     HolderId adopted, std::vector<Recorded>& results) {
  for (const size_t index : indices) {
    for (const HolderId holder : changes[index].replicas) {
      const Roster::Member* member = roster.find(holder);
      if (member && member->draining && holder != adopted && !is_home(changes[index].from, holder))
        results[index].unconfirmed.push_back(holder);
    }
  }
}

// See WriteHooks.
Async<uint64_t> confirm_again(Context& context, DatasetPtr dataset, uint32_t timestep, bool is_upload,
                              std::vector<BlockChange> changes, HolderId adopted) {
  const uint64_t round = context.catalog.directory().fence.round();
  std::vector<Recorded> results(changes.size());
  const Indices all = indices_below(changes.size());
  co_await confirm(context, *dataset, timestep, is_upload, changes, all, results);
  refuse_draining(context.roster, changes, all, adopted, results);
  co_return std::ranges::all_of(results, &Recorded::done) ? round : 0;
}

// For an upload that had begun before the catalog began to recover.
Async<> await_opening(Catalog& catalog, const DatasetEntry& dataset) {
  for (const Time deadline = Clock::now() + kClosedPatience; is_closed(catalog.directory(), dataset);) {
    if (Clock::now() >= deadline) throw closed_meanwhile();
    co_await catalog.changed().wait(deadline);
  }
  require_unsealed(catalog.directory(), dataset);
}

// `upload` is null for repair.
Async<std::vector<Recorded>> record_changes(Context& context, DatasetPtr dataset, uint32_t timestep,
                                            const UploadTarget* upload, std::vector<BlockChange> changes,
                                            std::optional<uint64_t> confirmed_in, HolderId adopted) {
  const Attempt attempt = [&](Indices open, std::vector<Recorded>& results) -> Async<Indices> {
    const uint64_t round = confirmed_in.value_or(context.catalog.directory().fence.round());
    if (!confirmed_in) co_await confirm(context, *dataset, timestep, upload != nullptr, changes, open, results);
    confirmed_in.reset();
    refuse_draining(context.roster, changes, open, adopted, results);
    std::erase_if(open, [&](size_t index) { return !results[index].unconfirmed.empty(); });
    if (changes.front().is_joint && open.size() < changes.size()) {
      for (const size_t index : open) results[index].skipped = true;
      co_return Indices();
    }
    if (upload) co_await context.await_memory();
    if (upload) upload->require_standing(context.catalog.directory());

    std::vector<BlockChange> confirmed;
    for (const size_t index : open) confirmed.emplace_back(changes[index]).fence_round = round;
    WriteHooks hooks;
    hooks.confirm_again =
        std::bind_front(confirm_again, std::ref(context), dataset, timestep, upload != nullptr, confirmed, adopted);
    if (upload) {
      hooks.require_wanted = [target = *upload, &context] { target.require_standing(context.catalog.directory()); };
      hooks.on_commit = upload->permit.terms().on_commit;
    }
    const std::vector<ChangeOutcome> outcomes =
        co_await context.writer.write(dataset, timestep, std::move(confirmed), std::move(hooks));
    if (std::ranges::count(outcomes, ChangeOutcome::closed) > 0) co_await await_opening(context.catalog, *dataset);
    Indices fenced;
    for (size_t i = 0; i < open.size(); ++i) {
      results[open[i]].conflict = outcomes[i] == ChangeOutcome::conflict;
      results[open[i]].skipped = outcomes[i] == ChangeOutcome::skipped;
      if (outcomes[i] == ChangeOutcome::fenced || outcomes[i] == ChangeOutcome::closed) fenced.push_back(open[i]);
    }
    co_return fenced;
  };
  std::vector<Recorded> results = co_await try_until_settled(changes.size(), attempt);
  std::vector<BlockChange> losers, saved;
  for (size_t i = 0; i < changes.size(); ++i) {
    if (results[i].conflict && changes[i].summary) losers.push_back(changes[i]);
    if (results[i].done()) saved.push_back(changes[i]);
  }
  co_await give_receipts(context, TimestepKey(dataset->id, timestep), std::move(saved));
  co_await mark_superseded(context, TimestepKey(dataset->id, timestep), std::move(losers));
  co_return results;
}

bool is_saved_alike(const BlockTable& block_table, const BlockChange& change) {
  return is_saved(block_table.replicas()[change.block]) &&
         block_table.fingerprints()[change.block] == change.fingerprint;
}

}  // namespace

Async<std::vector<Recorded>> confirm_and_record(Context& context, DatasetPtr dataset, uint32_t timestep,
                                                std::vector<BlockChange> changes, std::optional<uint64_t> confirmed_in,
                                                HolderId adopted) {
  return record_changes(context, std::move(dataset), timestep, nullptr, std::move(changes), confirmed_in, adopted);
}

Async<std::vector<Recorded>> record_upload(Context& context, UploadTarget target, std::vector<BlockChange> changes) {
  const Attempt attempt = [&](Indices open, std::vector<Recorded>& results) -> Async<Indices> {
    const BlockTable before = co_await context.block_table(target.dataset, target.timestep);
    std::vector<BlockChange> tried;
    for (const size_t index : open) {
      BlockChange& change = tried.emplace_back(changes[index]);
      change.is_upload = true;
      if (!is_saved_alike(before, change)) continue;
      change.from = before.replicas()[change.block];
      change.summary.reset();
      if (std::ranges::is_permutation(change.replicas, change.from)) change.replicas = change.from;
    }
    const std::vector<Recorded> outcomes =
        co_await record_changes(context, target.dataset, target.timestep, &target, tried, std::nullopt, kNoHolder);
    Indices moved_meanwhile;
    for (size_t i = 0; i < open.size(); ++i) {
      results[open[i]] = outcomes[i];
      if (outcomes[i].conflict && is_saved(tried[i].from)) moved_meanwhile.push_back(open[i]);
    }
    co_return moved_meanwhile;
  };
  co_return co_await try_until_settled(changes.size(), attempt);
}

}  // namespace dlvr
