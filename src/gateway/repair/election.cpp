#include "gateway/repair/election.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"

namespace dlvr {
namespace {

constexpr int64_t kLeaseSeconds = 4;
constexpr Duration kTurn = std::chrono::milliseconds(500);
constexpr int kTurnsToDepose = 20;

// Also takes the key over from an earlier run of this gateway, or from an attempt whose answer was lost. A late
// duplicate of the request can at worst bring back a lease that is about to end.
Async<std::optional<LeaseId>> take_office(Catalog& catalog, const std::string& name) {
  const Revision vacancy = catalog.directory().director_revision;
  const GrantedLease lease = co_await catalog.etcd().grant_lease(kLeaseSeconds);
  Txn txn{.unchanged = {{keys::kDirector, vacancy}}, .puts = {{keys::kDirector, name, lease.id}}};
  const std::optional<Revision> taken = co_await catalog.commit(std::move(txn));
  if (!taken) co_return std::nullopt;
  spdlog::info("this gateway now directs repair");
  co_return lease.id;
}

}  // namespace

Async<> stand_for_director(Catalog& catalog, std::string name, std::function<bool()> would_do_better) {
  while (!catalog.started()) co_await catalog.changed().wait();
  int turns_better = 0;
  for (std::optional<LeaseId> lease;;) {
    // A back-up has the lease too, and renewing it would keep the restored catalog without a director.
    while (catalog.was_replaced()) co_await sleep_for(kTurn);
    const std::string director = catalog.directory().director;
    turns_better = director != name && would_do_better() ? turns_better + 1 : 0;
    try {
      if (lease && director == name) {
        const bool renewed = co_await catalog.etcd().renew_lease(*lease);
        if (!renewed) lease.reset();
      } else if (director.empty() || director == name || turns_better > kTurnsToDepose) {
        lease.reset();
        lease = co_await take_office(catalog, name);
      }
    } catch (const Fault& fault) {
      spdlog::debug("standing for director: {}", fault.what());
    }
    co_await sleep_for(kTurn);
  }
}

}  // namespace dlvr
