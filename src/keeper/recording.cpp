#include "keeper/recording.h"

#include <numeric>

#include "net/parallel.h"
#include "store/copy.h"

namespace dlvr {
namespace {

constexpr Duration kFencedTimeout = std::chrono::seconds(30);

// Notes in `results` which holders do not confirm the changes with these indices.
Async<> confirm(Context& context, const DatasetEntry& dataset, uint32_t timestep,
                const std::vector<BlockChange>& changes, const std::vector<size_t>& indices,
                std::vector<Recorded>& results) {
  std::map<HolderId, std::vector<size_t>> by_holder;
  for (const size_t index : indices) {
    for (const HolderId holder : changes[index].homes) {
      if (!is_home(changes[index].from, holder)) by_holder[holder].push_back(index);
    }
  }
  const std::vector<std::pair<HolderId, std::vector<size_t>>> questions(by_holder.begin(), by_holder.end());
  const std::function ask = [&](size_t question) -> Async<> {
    const auto& [holder, asked] = questions[question];
    wire::BlockSet blocks;
    for (const size_t i : asked) add_key(blocks, {{dataset.id, timestep}, changes[i].block, changes[i].fingerprint});
    const std::set<BlockId> lacking = co_await context.roster.lacking(holder, dataset.description.geometry, blocks);
    for (const size_t i : asked) {
      if (lacking.contains(changes[i].block)) results[i].unconfirmed.push_back(holder);
    }
  };
  co_await for_each_index(questions.size(), questions.size(), ask);
}

}  // namespace

Async<std::vector<Recorded>> confirm_and_record(Context& context, DatasetPtr dataset, uint32_t timestep,
                                                std::vector<BlockChange> changes,
                                                std::optional<uint64_t> confirmed_in) {
  std::vector<Recorded> results(changes.size());
  std::vector<size_t> open(changes.size());
  std::iota(open.begin(), open.end(), 0);
  const Time deadline = Clock::now() + kFencedTimeout;
  for (int attempt = 0; !open.empty(); ++attempt) {
    if (attempt > 0) co_await back_off(attempt, deadline);
    const uint64_t round = confirmed_in.value_or(context.catalog.directory().fence.round());
    if (!confirmed_in) co_await confirm(context, *dataset, timestep, changes, open, results);
    confirmed_in.reset();
    std::erase_if(open, [&](size_t index) { return !results[index].unconfirmed.empty(); });

    std::vector<BlockChange> confirmed;
    for (const size_t index : open) confirmed.emplace_back(changes[index]).fence_round = round;
    const std::vector<ChangeOutcome> outcomes = co_await context.writer.write(dataset, timestep, std::move(confirmed));
    std::vector<size_t> fenced;
    for (size_t i = 0; i < open.size(); ++i) {
      results[open[i]].conflict = outcomes[i] == ChangeOutcome::conflict;
      if (outcomes[i] == ChangeOutcome::fenced) fenced.push_back(open[i]);
    }
    open = std::move(fenced);
  }
  co_return results;
}

}  // namespace dlvr
