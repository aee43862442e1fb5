#include "gateway/recovery/inspector.h"

#include <spdlog/spdlog.h>

#include "catalog/records/recovering.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_trees.h"
#include "gateway/recovery/survey.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 5s, kLookAgain = 100ms, kPauseAfterFailure = 2s;

Async<bool> has_more_than_catalog(Context& context, HolderId holder) {
  HolderSurvey survey;
  co_await survey_holder(context.roster, holder, survey);
  const Replica& replica = context.catalog.replica();
  const auto is_unrecorded = [&](const BlockKey& key) {
    return standing_of(replica.find(key.of), holder, key) == CopyStanding::unsaved &&
           replica.directory().find(key.of.dataset);
  };
  std::vector<BlockKey> unrecorded;
  for (const TimestepKey& timestep : open_timesteps(replica, survey)) {
    const std::set<BlockKey> receipts = co_await read_receipts(context.roster, holder, timestep);
    std::ranges::copy_if(receipts, std::back_inserter(unrecorded), is_unrecorded);
  }
  const auto has_more = [&] {
    return has_newer_datasets(replica.directory(), survey) || has_forgotten_trees(replica, survey) ||
           std::ranges::any_of(unrecorded, is_unrecorded);
  };
  if (!has_more()) co_return false;
  co_await context.catalog.catch_up();
  co_await context.catalog.load_all();  // Catching up may have read only the directory again.
  co_return has_more();
}

}  // namespace

Inspector::Inspector(Context& context) : context_(context) {
  context.node.fleet().on_connect([this](const FleetMember& member) { start(member.id); });
  context.node.fleet().on_liveness([this](const FleetMember& member) {
    // One that has only stalled is back on the same connection.
    if (member.connection && was_written_off(context_.catalog.directory(), member.id)) start(member.id);
  });
}

Async<> Inspector::await_idle() const {
  const auto is_awaited = [this, deadline = Clock::now() + kPatience](const auto& entry) {
    return Clock::now() < std::min(deadline, entry.second.awaited_until) &&
           !context_.roster.find(entry.first)->has_failed();
  };
  while (std::ranges::any_of(running_, is_awaited)) co_await sleep_for(kLookAgain / 10);
}

void Inspector::start(HolderId holder) {
  if (running_.insert_or_assign(holder, Inspection()).second) spawn(context_.node.loop(), keep_trying(holder));
}

Async<> Inspector::keep_trying(HolderId holder) {
  const Roster::Member& member = *context_.roster.find(holder);
  const auto is_possible = [&] {
    return !member.has_failed() && context_.catalog.is_up() && context_.has_reminded_catalog;
  };
  for (Inspection& inspection = running_.at(holder); inspection.is_wanted && member.link->connection;) {
    if (!is_possible()) {
      co_await sleep_for(kLookAgain);
      continue;
    }
    inspection = {.is_wanted = false, .awaited_until = std::min(inspection.awaited_until, Clock::now() + kPatience)};
    try {
      co_await inspect(holder);
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("comparing a holder with the catalog: {}", fault.what());
    }
    inspection.is_wanted = true;
    if (is_possible()) {
      co_await sleep_for(kPauseAfterFailure);
    } else {
      inspection = {};
    }
  }
  running_.erase(holder);
}

Async<> Inspector::inspect(HolderId holder) {
  const std::function load = [this] { return context_.catalog.load_all(); };
  co_await loading_.run_or_join(0, load);
  bool has_more = co_await has_more_than_catalog(context_, holder);
  if (!has_more) has_more = co_await knows_forgotten_holder(context_, holder);
  if (!has_more && !was_written_off(context_.catalog.directory(), holder)) co_return;
  to_report_.insert(holder);
  std::set<HolderId> reported;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    reported = to_report_.contains(holder) ? to_report_ : std::set<HolderId>();
    if (!reported.empty()) plan_listing(directory, reported, txn);
  };
  co_await context_.catalog.edit(plan);
  for (const HolderId done : reported) to_report_.erase(done);
}

}  // namespace dlvr
