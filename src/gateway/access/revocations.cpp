#include "gateway/access/revocations.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/secret.h"
#include "gateway/access/holder_quorum.h"
#include "gateway/access/lease.h"
#include "gateway/access/timely_edit.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 300ms;  // Gateways that are well have all answered before the holders are troubled.
constexpr Duration kLeasesRunOut = Lease::kTerm * 102 / 100;  // Even on a clock that is 2% slow.
constexpr Duration kSettlePatience = 3 * Lease::kTerm;
constexpr Duration kSignatureLifetime = 24h * 3650;
constexpr size_t kRevocationsAtOnce = 64;

bool has_heard(const std::string& gateway, const record::Revocation& revocation) {
  return std::ranges::count(revocation.heard_by(), gateway) > 0;
}

// A gateway that is being retired counts until it is known to have stopped serving.
bool all_have_heard(const Directory& directory, const record::Revocation& revocation) {
  const auto listed_has_heard = [&](const auto& gateway) { return has_heard(gateway.first, revocation); };
  const auto retired_has_heard = [&](const auto& pending) {
    return !pending.second.has_gateway() || has_heard(pending.second.gateway(), revocation);
  };
  return std::ranges::all_of(directory.gateway_urls, listed_has_heard) &&
         std::ranges::all_of(directory.revocations, retired_has_heard);
}

std::string prefix_of(const std::string& subject) { return subject + "/"; }

}  // namespace

Revocations::Revocations(Context& context) : context_(context) {
  spawn(context.node.loop(), keep_acknowledging());
  spawn(context.node.loop(), keep_spreading());
}

Async<> Revocations::withdraw(std::string subject, Plan plan) {
  const std::function with_revocation = [&](const Directory& directory, Txn& txn) {
    std::optional<record::Revocation> revocation = plan(directory, txn);
    if (!revocation) return;
    revocation->set_id(random_id());
    acknowledge(directory, fmt::format("{}{:016x}", prefix_of(subject), revocation->id()), *revocation, txn);
  };
  co_await edit_in_time(context_.catalog, with_revocation);
  co_await settled(subject);
}

bool Revocations::is_pending(const std::string& subject) const {
  const auto& revocations = context_.catalog.directory().revocations;
  const auto first = revocations.lower_bound(prefix_of(subject));
  return first != revocations.end() && first->first.starts_with(prefix_of(subject));
}

Async<> Revocations::settled(std::string subject) {
  const Time deadline = Clock::now() + kSettlePatience;
  while (is_pending(subject)) {
    if (Clock::now() >= deadline) {
      throw Fault(FaultKind::unavailable, "unsettled",
                  subject +
                      " has been removed from the catalog, but a gateway that cannot be reached may not know "
                      "that yet, and too few holders are up to tell it: try again later");
    }
    co_await context_.catalog.changed().wait(deadline);
  }
}

void Revocations::acknowledge(const Directory& directory, const std::string& key, record::Revocation revocation,
                              Txn& txn) const {
  revocation.add_heard_by(context_.node.config().name);
  if (all_have_heard(directory, revocation)) {
    txn.deletes.push_back({keys::kRevocations + key});
  } else {
    txn.puts.push_back({keys::kRevocations + key, revocation.SerializeAsString()});
  }
}

Async<> Revocations::keep_acknowledging() {
  Catalog& catalog = context_.catalog;
  const auto is_heard = [this](const auto& entry) { return has_heard(context_.node.config().name, entry.second); };
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const auto unheard = std::ranges::find_if_not(directory.revocations, is_heard);
    if (unheard != directory.revocations.end()) acknowledge(directory, unheard->first, unheard->second, txn);
  };
  while (true) {
    while (std::ranges::all_of(catalog.directory().revocations, is_heard)) co_await catalog.changed().wait();
    try {
      co_await catalog.edit(plan);
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("acknowledging a recall: {}", fault.what());
    }
    co_await sleep_for(kTurn);
  }
}

Async<> Revocations::keep_spreading() {
  Catalog& catalog = context_.catalog;
  while (true) {
    while (catalog.directory().revocations.empty()) co_await catalog.changed().wait();
    co_await sleep_for(kTurn);
    auto revocations = catalog.directory().revocations;
    while (revocations.size() > kRevocationsAtOnce) revocations.erase(revocations.begin());
    try {
      if (!revocations.empty() && catalog.is_up()) co_await spread(std::move(revocations));
    } catch (const Fault& fault) {
      spdlog::debug("spreading recalls: {}", fault.what());
    }
  }
}

Async<> Revocations::spread(std::map<std::string, record::Revocation> revocations) {
  wire::TradeRevocations request;
  for (const auto& [key, revocation] : revocations) {
    wire::SignedRevocation& posted = *request.add_post();
    posted.set_id(revocation.id());
    posted.set_grant(sign_grant(context_.node.endpoint().credentials(), revocation, kSignatureLifetime));
  }
  const Time began = Clock::now();
  const std::function counts = [began](const wire::RecentRevocations& answer) {
    return answer.kept_for_s() > to_seconds(Clock::now() - began + kLeasesRunOut);
  };
  const bool is_settled =
      co_await ask_holder_quorum(context_, std::move(request), Quorum::majority, Lease::kTerm, counts);
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    for (const auto& [key, revocation] : revocations) {
      if (directory.revocations.contains(key)) txn.deletes.push_back({keys::kRevocations + key});
    }
  };
  if (is_settled) co_await context_.catalog.edit(plan);
}

}  // namespace dlvr
