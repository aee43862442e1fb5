#include "keeper/recalls.h"

#include <spdlog/spdlog.h>

#include "base/secret.h"
#include "catalog/keys.h"
#include "keeper/lease.h"
#include "keeper/witnesses.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 300ms;  // Gateways that are well have all answered before the holders are troubled.
constexpr Duration kLeasesRunOut = Lease::kTerm * 102 / 100;  // Even on a clock that is 2% slow.
constexpr Duration kSettlePatience = 3 * Lease::kTerm;
constexpr Duration kSignatureLifetime = 24h * 3650;
constexpr size_t kRecallsAtOnce = 64;

bool has_heard(const std::string& gateway, const record::Recall& recall) {
  return std::ranges::count(recall.heard_by(), gateway) > 0;
}

// A gateway that is being retired counts until it is known to have stopped serving.
bool all_have_heard(const Directory& directory, const record::Recall& recall) {
  const auto listed_has_heard = [&](const auto& gateway) { return has_heard(gateway.first, recall); };
  const auto retired_has_heard = [&](const auto& pending) {
    return !pending.second.has_gateway() || has_heard(pending.second.gateway(), recall);
  };
  return std::ranges::all_of(directory.gateway_urls, listed_has_heard) &&
         std::ranges::all_of(directory.recalls, retired_has_heard);
}

std::string prefix_of(const std::string& subject) { return subject + "/"; }

}  // namespace

Recalls::Recalls(Context& context) : context_(context) {
  spawn(context.node.loop(), keep_acknowledging());
  spawn(context.node.loop(), keep_spreading());
}

Async<> Recalls::withdraw(std::string subject, Plan plan) {
  const std::function with_recall = [&](const Directory& directory, Txn& txn) {
    std::optional<record::Recall> recall = plan(directory, txn);
    if (!recall) return;
    recall->set_id(random_id());
    acknowledge(directory, fmt::format("{}{:016x}", prefix_of(subject), recall->id()), *recall, txn);
  };
  co_await context_.catalog.edit(with_recall);
  co_await settled(subject);
}

bool Recalls::is_pending(const std::string& subject) const {
  const auto& recalls = context_.catalog.directory().recalls;
  const auto first = recalls.lower_bound(prefix_of(subject));
  return first != recalls.end() && first->first.starts_with(prefix_of(subject));
}

Async<> Recalls::settled(std::string subject) {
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

void Recalls::acknowledge(const Directory& directory, const std::string& key, record::Recall recall, Txn& txn) const {
  recall.add_heard_by(context_.node.config().name);
  if (all_have_heard(directory, recall)) {
    txn.deletes.push_back({keys::kRecalls + key});
  } else {
    txn.puts.push_back({keys::kRecalls + key, recall.SerializeAsString()});
  }
}

Async<> Recalls::keep_acknowledging() {
  Catalog& catalog = context_.catalog;
  const auto is_heard = [this](const auto& entry) { return has_heard(context_.node.config().name, entry.second); };
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const auto unheard = std::ranges::find_if_not(directory.recalls, is_heard);
    if (unheard != directory.recalls.end()) acknowledge(directory, unheard->first, unheard->second, txn);
  };
  while (true) {
    while (std::ranges::all_of(catalog.directory().recalls, is_heard)) co_await catalog.changed().wait();
    try {
      co_await catalog.edit(plan);
      continue;
    } catch (const Fault& fault) {
      spdlog::debug("acknowledging a recall: {}", fault.what());
    }
    co_await sleep_for(kTurn);
  }
}

Async<> Recalls::keep_spreading() {
  Catalog& catalog = context_.catalog;
  while (true) {
    while (catalog.directory().recalls.empty()) co_await catalog.changed().wait();
    co_await sleep_for(kTurn);
    auto recalls = catalog.directory().recalls;
    while (recalls.size() > kRecallsAtOnce) recalls.erase(recalls.begin());
    try {
      if (!recalls.empty() && catalog.is_up()) co_await spread(std::move(recalls));
    } catch (const Fault& fault) {
      spdlog::debug("spreading recalls: {}", fault.what());
    }
  }
}

Async<> Recalls::spread(std::map<std::string, record::Recall> recalls) {
  wire::TradeRecalls request;
  for (const auto& [key, recall] : recalls) {
    wire::SignedRecall& posted = *request.add_post();
    posted.set_id(recall.id());
    posted.set_grant(sign_grant(context_.node.endpoint().credentials(), recall, kSignatureLifetime));
  }
  const Time began = Clock::now();
  const std::function counts = [began](const wire::RecentRecalls& answer) {
    return answer.kept_for_s() > to_seconds(Clock::now() - began + kLeasesRunOut);
  };
  const bool is_settled = co_await ask_witnesses(context_, std::move(request), Quorum::majority, Lease::kTerm, counts);
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    for (const auto& [key, recall] : recalls) {
      if (directory.recalls.contains(key)) txn.deletes.push_back({keys::kRecalls + key});
    }
  };
  if (is_settled) co_await context_.catalog.edit(plan);
}

}  // namespace dlvr
