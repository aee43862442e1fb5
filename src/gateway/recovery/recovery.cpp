#include "gateway/recovery/recovery.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/secret.h"
#include "gateway/recovery/forgotten_blocks.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_blocks.h"
#include "gateway/recovery/recover_datasets.h"

namespace dlvr {
namespace {

// Holders that a catalog has forgotten join it within this time (holder/store/joiner.h). One that is late loses
// nothing, but repair would copy its blocks needlessly.
constexpr Duration kJoinsEndAfter = std::chrono::seconds(4);
constexpr Duration kUnsureTurn = std::chrono::seconds(1), kPauseAfterFailure = std::chrono::seconds(5);

}  // namespace

Recovery::Recovery(Context& context, Revocations& revocations) : context_(context), revocations_(revocations) {
  context.catalog.on_edition([this] {
    const size_t holders = context_.catalog.directory().holders.size();
    if (std::exchange(holders_, holders) != holders) holders_changed_ = Clock::now();
  });
  spawn(context.node.loop(), run_when_unsure());
}

void Recovery::start(Permit permit) {
  if (report_.state == "running") return;
  report_ = {.id = fmt::format("{:016x}", random_id()), .state = "running"};
  spawn(context_.node.loop(), run(std::move(permit), Occasion::asked, 1, report_));
}

Async<> Recovery::run_when_unsure() {
  for (Revision looked_at = 0;;) {
    co_await sleep_for(kUnsureTurn);
    if (!context_.directs()) continue;
    try {
      co_await doubt_if_unheard_is_up();
      const Revision now = context_.catalog.replica().revision();
      if (now != looked_at) co_await run_if_unsure();
      looked_at = now;
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("comparing the catalog with the holders: {}", fault.what());
    }
    co_await sleep_for(kPauseAfterFailure);
  }
}

Async<> Recovery::doubt_if_unheard_is_up() {
  const Directory& directory = context_.catalog.directory();
  std::set<HolderId> up;
  for (const HolderId holder : directory.unheard.holders()) {
    const Roster::Member& member = *context_.roster.find(holder);
    if (member.link->connection && !member.has_failed()) up.insert(holder);
  }
  const std::function doubt = [](const Directory& /*directory*/, Txn& txn) { txn.puts.push_back({keys::kUnsure}); };
  if (directory.forgetful_revision == 0 && !std::ranges::includes(returned_, up)) co_await context_.catalog.edit(doubt);
  returned_ = std::move(up);
}

Async<> Recovery::run_if_unsure() {
  const Revision asked = context_.catalog.directory().unsure_revision;
  if (asked == 0) co_return;
  const auto count_up = [this] {
    return std::ranges::count_if(context_.roster.members(),
                                 [](const auto& entry) { return !entry.second.has_failed() || entry.second.released; });
  };
  const int64_t up = count_up();
  if (asked == unfinished_.first && up <= unfinished_.second) co_return;
  spdlog::warn("the catalog may have lost writes, so it is compared with the holders");
  RecoveryReport report;
  const size_t fewest_groups = fewest_groups_to_recover(context_.catalog.directory());
  co_await run(Permit::of_cluster(), Occasion::unsure, fewest_groups, report);
  // Then no other run would get further, until a holder has come back or has been drained.
  const bool lacks_holders = are_too_many_down(context_.roster);
  const bool has_stopped_for_them = lacks_holders && fewest_groups < kCopies;
  if (!report.failure.empty() && !has_stopped_for_them)
    throw Fault(FaultKind::unavailable, "not_recovered", report.failure);
  if (!lacks_holders) require_few_absent(context_, report);
  for (const std::string& warning : report.warnings) spdlog::info("recovery: {}", warning);
  if (lacks_holders || report.blocks_put_off > 0) {
    unfinished_ = {asked, std::min(up, count_up())};
    co_return;
  }
  if (context_.catalog.directory().forgetful_revision != 0) co_return;  // It has found a loss, so it runs again.
  Txn done{.unchanged = {{keys::kUnsure, asked}}, .deletes = {{keys::kUnsure}}};
  co_await context_.catalog.commit(std::move(done));
}

Async<> Recovery::run(Permit permit, Occasion occasion, size_t fewest_groups, RecoveryReport& report) {
  const Revision unheard_before = context_.catalog.directory().unheard_revision;
  // A run that has left out copies that should come back strikes off no holder.
  const std::function note_heard = [&](const Directory& directory, Txn& txn) {
    if (report.blocks_put_off > 0) {
      if (directory.unsure_revision == 0) txn.puts.push_back({keys::kUnsure});  // The director carries on.
    } else if (fewest_groups == 1 ||
               (directory.forgetful_revision == 0 && directory.unheard_revision == unheard_before)) {
      plan_heard(directory, report, txn);
    }
  };
  try {
    co_await recover(permit, occasion, fewest_groups, report);
  } catch (const Fault& fault) {
    report.failure = fault.what();
  }
  try {
    if (report.timesteps > 0 || report.failure.empty()) co_await ask_for_audits(context_.catalog);
    if (report.failure.empty()) co_await context_.catalog.edit(note_heard);
  } catch (const Fault& fault) {
    report.failure = fault.what();
  }
  if (report.failure.empty()) report.awaited_holders = awaited_holders(context_.catalog.directory());
  report.state = report.failure.empty() ? "done" : "failed";
  spdlog::info("recovery has recorded {} datasets and {} blocks. {}", report.datasets.size(), report.blocks,
               report.failure);
}

Async<> Recovery::await_holders() {
  while (Clock::now() < holders_changed_ + kJoinsEndAfter) {
    co_await sleep_for(holders_changed_ + kJoinsEndAfter - Clock::now());
  }
}

Async<> Recovery::recover(const Permit& permit, Occasion occasion, size_t fewest_groups, RecoveryReport& report) {
  co_await context_.catalog.catch_up();
  co_await await_holders();
  co_await record_forgotten_holders(context_, permit);
  HolderSurvey survey = co_await survey_holders(context_, report);
  if (report.holders == 0) throw Fault(FaultKind::unavailable, "too_few_holders", "no holder answers");
  // Otherwise it takes only blocks with a receipt or with copies in three groups, as an upload's search does.
  if (fewest_groups < kCopies) require_few_absent(context_, report);
  co_await recover_datasets(context_, revocations_, permit, survey, report);
  if (occasion == Occasion::asked) co_await give_names_back(context_, revocations_, permit, report);
  co_await recover_blocks(context_, permit, survey, fewest_groups, report);
  if (fewest_groups < kCopies) require_few_absent(context_, report);
}

}  // namespace dlvr
