#include "gateway/recovery/replaced_holders.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "gateway/placement/census.h"

namespace dlvr {
namespace {

constexpr Duration kTurn = std::chrono::seconds(2);

bool is_missed(const record::Holder& holder) { return holder.revoked() && !is_replaced(holder); }

Async<> note_replaced_holders(Context& context) {
  const uint64_t generation = context.catalog.directory().generation;
  std::set<HolderId> missed;
  for (const auto& [name, holder] : context.catalog.directory().holders) {
    if (is_missed(holder)) missed.insert(holder.id());
  }
  if (missed.empty()) co_return;
  // A recovery may yet find blocks on a holder. Not so if an earlier release, which noted none of this, revoked it.
  const std::vector<KeyRange> holders = {KeyRange::under(keys::kHolders)};
  const Snapshot snapshot = co_await context.catalog.etcd().read(holders);
  std::map<std::string, Revision> changed;
  for (const KeyValue& record : snapshot.ranges.at(0)) changed[record.key] = record.revision;
  const std::vector<BlockTable> block_tables = context.catalog.replica().all_block_tables();
  // A recovery leaves the places of lost copies vacant, so any of those may be such a holder's.
  if (std::ranges::any_of(block_tables, &BlockTable::has_vacancies)) co_return;
  const auto count = [&] { return count_holdings(block_tables); };
  auto holdings = co_await run_on(context.workers, count);
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    if (directory.is_lost || directory.generation != generation) return;
    for (auto [name, holder] : directory.holders) {
      if (!is_missed(holder) || !missed.contains(holder.id()) || holdings[holder.id()].copies > 0) continue;
      if (directory.recovering && changed[keys::kHolders + name] >= directory.format_since) continue;
      holder.set_replaced(true);
      if (txn.puts.size() < kMaxTxnOperations / 2)
        txn.puts.push_back({keys::kHolders + name, holder.SerializeAsString()});
    }
  };
  co_await context.catalog.edit(plan);
}

}  // namespace

Async<> keep_noting_replaced_holders(Context& context) {
  while (true) {
    co_await sleep_for(kTurn);
    const bool is_sound = context.has_reminded_catalog && !context.catalog.directory().is_lost;
    if (!context.directs() || !is_sound || !context.catalog.replica().unloaded().empty()) continue;
    try {
      co_await note_replaced_holders(context);
    } catch (const Fault& fault) {
      spdlog::debug("noting the holders that are replaced: {}", fault.what());
    }
  }
}

}  // namespace dlvr
