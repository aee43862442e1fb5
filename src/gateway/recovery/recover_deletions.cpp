#include "gateway/recovery/recover_deletions.h"

#include <ranges>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/net/grant.h"
#include "gateway/access/datasets.h"
#include "gateway/recovery/deletion_verdict.h"
#include "gateway/recovery/missing_holders.h"

namespace dlvr {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(60);

Async<bool> has_signed_note(Context& context, HolderId holder, DatasetId dataset, const DatasetStamp& stamp,
                            RecoveryReport& report) {
  wire::ReadDatasetNote request;
  request.set_id(dataset);
  try {
    const auto reply = co_await context.roster.call<wire::DatasetNote>(holder, request, Lane::bulk, kCallTimeout);
    GrantChecker proofs(context.node.endpoint(), GrantChecker::Of::proofs);
    const auto deletion = proofs.open<record::Deletion>(reply.message.proof());
    co_return deletion.dataset() == dataset&& from_wire(deletion.stamp()) == stamp;
  } catch (const Fault& fault) {
    if (fault.kind == FaultKind::unavailable) note_absent(context, holder, report);
    co_return false;
  }
}

// Gives the deletion's stamp if it holds. Checks signatures only until it does.
Async<std::optional<DatasetStamp>> prove_deletion(Context& context, DatasetId dataset,
                                                  const HolderSurvey::OfDataset& found, const DatasetStamp& stamp,
                                                  RecoveryReport& report) {
  std::vector<HolderId> ids;
  std::vector<DeletionWitness> witnesses;
  for (const auto& [name, holder] : context.catalog.directory().holders) {
    if (is_replaced(holder) || holder.address().empty()) continue;
    const HolderId id = ids.emplace_back(holder.id());
    DeletionWitness& witness = witnesses.emplace_back(context.roster.find(id)->group);
    if (found.deleted.contains(id)) witness.stamp = found.deleted.at(id);
  }
  for (size_t i = 0; i < ids.size() && judge_deletion(witnesses, stamp) == DeletionVerdict::unproven; ++i) {
    const std::optional<DatasetStamp> claimed = witnesses[i].stamp;
    if (claimed && claimed->covers(stamp))
      witnesses[i].is_signed = co_await has_signed_note(context, ids[i], dataset, *claimed, report);
  }
  if (judge_deletion(witnesses, stamp) != DeletionVerdict::holds) co_return std::nullopt;
  co_return proven_stamp(witnesses, stamp);
}

}  // namespace

Async<> note_forgotten_deletions(Catalog& catalog, const HolderSurvey& survey) {
  const auto has_forgotten = [&](const Directory& directory) {
    return !directory.is_lost &&
           std::ranges::any_of(std::views::values(directory.datasets), [&](const DatasetPtr& dataset) {
             const auto found = survey.datasets.find(dataset->id);
             return found != survey.datasets.end() && !found->second.deleted.empty() &&
                    !directory.kept.contains(dataset->id);
           });
  };
  const std::function mark = [&](const Directory& directory, Txn& txn) {
    if (has_forgotten(directory)) plan_loss(txn);
  };
  if (has_forgotten(catalog.directory())) co_await catalog.edit(mark);
}

Async<> recover_deletions(Context& context, Revocations& revocations, const Permit& permit, const HolderSurvey& survey,
                          RecoveryReport& report) {
  for (const auto& [id, found] : survey.datasets) {
    const Directory& now = context.catalog.directory();
    DatasetStamp stamp = found.merged_stamp();
    const bool is_known = now.deleted.contains(id) && now.deleted.at(id).covers(stamp);
    if (found.deleted.empty() || is_known) continue;
    const DatasetPtr dataset = now.find(id);
    if (dataset) stamp.merge(dataset->stamp);
    const std::optional<DatasetStamp> proven = co_await prove_deletion(context, id, found, stamp, report);
    if (!proven) continue;
    const record::Deletion deletion = deletion_of(id, *proven);
    const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      return plan_deletion(directory, deletion, txn);
    };
    const std::string name = dataset ? dataset->description.name : "";
    co_await revocations.withdraw("dataset/" + name, plan);
    if (dataset && now.deleted.contains(id)) report.deleted.push_back(name);
  }
}

Async<> keep_undeleted(Context& context, HolderSurvey& survey, const RecoveryReport& report) {
  const bool awaits_some = !missed_holders(context.catalog.directory(), report).names.empty();
  for (const auto& [id, found] : survey.datasets) {
    const DatasetPtr dataset = found.deleted.empty() ? nullptr : context.catalog.directory().find(id);
    if (!dataset) continue;
    const bool is_covered = std::ranges::any_of(
        std::views::values(found.deleted), [&](const DatasetStamp& claimed) { return claimed.covers(dataset->stamp); });
    // An absent holder may yet prove the deletion.
    if (is_covered && awaits_some) {
      for (const auto& [holder, stamp] : found.deleted) survey.put_off.insert(holder);
    }
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      const DatasetPtr latest = directory.find(dataset->id);
      if (!latest) return;
      if (!directory.kept.contains(latest->id)) txn.puts.push_back({keys::of(keys::kKept, latest->id)});
      if (latest->stamp != dataset->stamp || !is_covered || !report.absent_holders.empty()) return;
      DatasetEntry edited = *latest;
      stamp(edited, directory);
      txn.puts.push_back({keys::kDatasets + edited.description.name, edited.encode()});
    };
    co_await context.catalog.edit(plan);
  }
}

Async<> report_kept(Catalog& catalog, RecoveryReport& report) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    for (const auto& [id, is_told] : directory.kept) {
      const DatasetPtr dataset = directory.find(id);
      if (is_told || !dataset || txn.puts.size() == kMaxTxnOperations / 2) continue;
      if (std::ranges::count(report.kept, dataset->description.name) == 0)
        report.kept.push_back(dataset->description.name);
      if (!directory.recovering) txn.puts.push_back({keys::of(keys::kKept, id), "told"});
    }
  };
  co_await catalog.edit(plan);
}

}  // namespace dlvr
