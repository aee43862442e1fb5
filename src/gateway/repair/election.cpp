#include "gateway/repair/election.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"

namespace dlvr {
namespace {

constexpr int64_t kLeaseSeconds = 4;
constexpr Duration kTurn = std::chrono::milliseconds(500);
constexpr int kTurnsToDepose = 20, kTurnsToLook = 4;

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

// The end of a lease is the one change that leaves the beacon alone, so no probe finds a watch that has missed it.
Async<> look_for_vacancy(Catalog& catalog) {
  const std::vector<KeyRange> office = {{keys::kDirector}};
  const Snapshot snapshot = co_await catalog.etcd().read(office);
  const Revision known = catalog.replica().revision();
  const bool is_news = snapshot.ranges.at(0).empty() && !catalog.directory().director.empty();
  if (is_news && known < snapshot.revision) co_await catalog.reach(known + 1);
}

}  // namespace

Async<> stand_for_director(Catalog& catalog, std::string name, std::function<bool()> would_do_better,
                           std::chrono::sys_seconds keys_end) {
  while (!catalog.started()) co_await catalog.changed().wait();
  int turns = 0, turns_better = 0;
  for (std::optional<LeaseId> lease; std::chrono::system_clock::now() < keys_end;) {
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
      } else if (++turns % kTurnsToLook == 0) {
        co_await look_for_vacancy(catalog);
      }
    } catch (const Fault& fault) {
      spdlog::debug("standing for director: {}", fault.what());
    }
    co_await sleep_for(kTurn);
  }
  spdlog::error("this gateway's certificate has expired, so it leaves repair to another: run `dlvr keys renew`");
}

}  // namespace dlvr
