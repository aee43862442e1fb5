#include "gateway/recovery/recovery.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/secret.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_blocks.h"
#include "gateway/recovery/recover_datasets.h"

namespace dlvr {
namespace {

// Holders that a catalog has forgotten join it within this time (holder/store/joiner.h). One that is late loses
// nothing, but repair would copy its blocks needlessly.
constexpr Duration kJoinsEndAfter = std::chrono::seconds(4);

}  // namespace

Recovery::Recovery(Context& context, Revocations& revocations) : context_(context), revocations_(revocations) {
  context.catalog.on_edition([this] {
    const size_t holders = context_.catalog.directory().holders.size();
    if (std::exchange(holders_, holders) != holders) holders_changed_ = Clock::now();
  });
}

void Recovery::start(Permit permit) {
  if (report_.state == "running") return;
  report_ = {.id = fmt::format("{:016x}", random_id()), .state = "running"};
  spawn(context_.node.loop(), run(std::move(permit)));
}

Async<> Recovery::run(Permit permit) {
  const std::function ask_for_audits = [](const Directory& /*directory*/, Txn& txn) {
    txn.puts.push_back({keys::kRecovered});
  };
  try {
    co_await recover(permit);
  } catch (const Fault& fault) {
    report_.failure = fault.what();
  }
  try {
    if (report_.timesteps > 0 || report_.failure.empty()) co_await context_.catalog.edit(ask_for_audits);
  } catch (const Fault& fault) {
    report_.failure = fault.what();
  }
  report_.state = report_.failure.empty() ? "done" : "failed";
  spdlog::info("recovery has recorded {} datasets and {} blocks. {}", report_.datasets.size(), report_.blocks,
               report_.failure);
}

Async<> Recovery::await_holders() {
  while (Clock::now() < holders_changed_ + kJoinsEndAfter) {
    co_await sleep_for(holders_changed_ + kJoinsEndAfter - Clock::now());
  }
}

Async<> Recovery::recover(const Permit& permit) {
  co_await context_.catalog.catch_up();
  co_await await_holders();
  co_await record_forgotten_holders(context_, permit);
  HolderSurvey survey = co_await survey_holders(context_, report_);
  if (report_.holders == 0) throw Fault(FaultKind::unavailable, "too_few_holders", "no holder answers");
  require_few_absent(context_, report_);
  co_await recover_datasets(context_, revocations_, permit, survey, report_);
  co_await recover_blocks(context_, permit, survey, report_);
}

}  // namespace dlvr
