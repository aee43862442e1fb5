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

// etcd refuses a whole transaction that puts a key under a lease that has ended.
class TimelyEdit {
 public:
  TimelyEdit(Catalog& catalog, std::function<void(const Directory&, Txn&)> plan)
      : catalog_(catalog), plan_(std::move(plan)) {}

  Async<> run() {
    co_await catalog_.catch_up();
    for (int attempt = 0; is_needed(); ++attempt) {
      if (attempt == kAttempts) {
        throw Fault(FaultKind::unavailable, "catalog_busy", "the catalog is too slow, and nothing has been changed");
      }
      try {
        co_await send();
        co_return;
      } catch (const Fault& fault) {
        if (!was_sent_ || fault.kind != FaultKind::unavailable) throw;
      }
      co_await outwait();
    }
  }

 private:
  // Returns once what was sent can no longer take effect, and the replica shows whether it has.
  Async<> outwait() {
    std::string trouble = "the catalog keeps changing its leader";  // Each new one prolongs every lease.
    try {
      for (int attempt = 0; attempt < kAttempts; ++attempt) {
        co_await sleep_for(leased_at_ + life_ + kExpiryLag - Clock::now());
        const bool has_lived = co_await catalog_.etcd().renew_lease(lease_);
        leased_at_ = Clock::now();
        if (!has_lived) co_return co_await catalog_.catch_up();
      }
    } catch (const Fault& fault) {
      trouble = fault.what();
    }
    throw Fault(FaultKind::unavailable, "outcome_unknown", "this change may or may not have been made: " + trouble);
  }

  bool is_needed() {
    Txn txn;
    plan_(catalog_.directory(), txn);
    size_t bytes = 0;
    for (const Txn::Put& put : txn.puts) bytes += put.value.size();
    life_ = kShortestLife + std::chrono::seconds(bytes / kSlowestBytesPerSecond);
    return !txn.puts.empty() || !txn.deletes.empty();
  }

  Async<> send() {
    was_sent_ = false;
    const GrantedLease granted = co_await catalog_.etcd().grant_lease(life_.count());
    lease_ = granted.id;
    life_ = std::chrono::seconds(granted.seconds);
    leased_at_ = Clock::now();
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      plan_(directory, txn);
      if (txn.puts.empty() && txn.deletes.empty()) return;
      txn.puts.push_back({keys::kInTime, "", lease_});
      was_sent_ = true;
    };
    co_await catalog_.edit(plan);
  }

  Catalog& catalog_;
  std::function<void(const Directory&, Txn&)> plan_;
  std::chrono::seconds life_{};
  LeaseId lease_ = 0;
  Time leased_at_;
  bool was_sent_ = false;  // Under this lease.
};

}  // namespace

Async<> edit_in_time(Catalog& catalog, std::function<void(const Directory&, Txn&)> plan) {
  TimelyEdit edit(catalog, std::move(plan));
  co_await edit.run();
}

}  // namespace dlvr
