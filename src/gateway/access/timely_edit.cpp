#include "gateway/access/timely_edit.h"

#include "catalog/records/keys.h"
#include "common/net/async.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds kShortestLife = 5s;
constexpr size_t kSlowestBytesPerSecond = 50'000;
constexpr Duration kExpiryLag = 1s;  // etcd looks for expired leases twice a second.
constexpr int kAttempts = 2;

// Returns once what was sent under the lease can no longer take effect, and the replica shows whether it has.
Async<> outwait(Catalog& catalog, GrantedLease lease, Time leased_at) {
  std::string trouble = "the catalog keeps changing its leader";  // Each new one prolongs every lease.
  try {
    for (int attempt = 0; attempt < kAttempts; ++attempt) {
      co_await sleep_for(leased_at + std::chrono::seconds(lease.seconds) + kExpiryLag - Clock::now());
      const bool has_lived = co_await catalog.etcd().renew_lease(lease.id);
      leased_at = Clock::now();
      if (!has_lived) co_return co_await catalog.catch_up();
    }
  } catch (const Fault& fault) {
    trouble = fault.what();
  }
  throw Fault(FaultKind::unavailable, "outcome_unknown", "this change may or may not have been made: " + trouble);
}

int64_t seconds_to_arrive(const Txn& txn) {
  size_t bytes = 0;
  for (const Txn::Put& put : txn.puts) bytes += put.value.size();
  return (kShortestLife + std::chrono::seconds(bytes / kSlowestBytesPerSecond)).count();
}

}  // namespace

// etcd refuses a whole transaction that puts a key under a lease that has ended.
Async<> edit_in_time(Catalog& catalog, std::function<void(const Directory&, Txn&)> plan) {
  const Time last_chance = Clock::now() + kLongestChange / 2;  // A later attempt would end with its outcome unknown.
  co_await catalog.catch_up();
  for (int attempt = 0;; ++attempt) {
    Txn wanted;
    plan(catalog.directory(), wanted);
    if (wanted.puts.empty() && wanted.deletes.empty()) co_return;
    if (attempt == kAttempts || (attempt > 0 && Clock::now() > last_chance)) {
      throw Fault(FaultKind::unavailable, "catalog_busy", "the catalog is too slow, and nothing has been changed");
    }
    const GrantedLease lease = co_await catalog.etcd().grant_lease(seconds_to_arrive(wanted));
    const Time leased_at = Clock::now();
    bool was_sent = false;
    const std::function under_lease = [&](const Directory& directory, Txn& txn) {
      plan(directory, txn);
      if (txn.puts.empty() && txn.deletes.empty()) return;
      txn.puts.push_back({keys::kInTime, "", lease.id});
      was_sent = true;
    };
    try {
      co_await catalog.edit(under_lease);
      co_return;
    } catch (const Fault& fault) {
      if (!was_sent || fault.kind != FaultKind::unavailable) throw;
    }
    co_await outwait(catalog, lease, leased_at);
  }
}

}  // namespace dlvr
