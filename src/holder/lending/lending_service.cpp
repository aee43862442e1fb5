#include "holder/lending/lending_service.h"

#include "common/base/fault.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A ticket lasts for one to two of these, and an unused loan for two to three.
constexpr Duration kPeriod = 30s;

// Past these, a borrower is turned away, and tries another lender.
constexpr size_t kMostBorrowersWaiting = 32, kMostUnsentBytes = 8 << 20;

}  // namespace

LendingService::LendingService(Node& node, BorrowedTiles& borrowed, FindTiles own, std::function<void()> pace)
    : borrowed_(borrowed), own_(std::move(own)), pace_(std::move(pace)) {
  node.router().serve<wire::Borrow, wire::Loan>(Role::holder, std::bind_front(&LendingService::serve, this));
  node.endpoint().on_accept([this](const ConnectionPtr& connection) {
    if (connection->peer().role != Role::gateway) return;
    connection->on_close([this, entry = gateways_.insert(connection).first] { gateways_.erase(entry); });
    wire::Lending message = borrowed_.list();
    message.set_key(tickets_.key());
    connection->send(message);
  });
  Metrics& metrics = node.metrics();
  metrics.gauge("dlvr_holder_lent_bytes", "Tiles lent to other holders since the start.",
                [this] { return lent_bytes_; });
  metrics.gauge("dlvr_holder_borrowed_bytes", "Other holders' tiles in memory.",
                [this] { return borrowed_.used_bytes(); });
  spawn(node.loop(), age_forever());
}

Async<Parcel<wire::Loan>> LendingService::serve(Incoming<wire::Borrow> call) {
  wire::LoanTerms terms;
  tickets_.open(call.message.ticket(), call.from->peer().name, terms);
  const auto entry = waiting_.try_emplace(call.from.get()).first;
  ++entry->second;
  const std::shared_ptr<void> leave(nullptr, [&](void*) {
    if (--entry->second == 0) waiting_.erase(entry);
  });
  if (waiting_.size() > kMostBorrowersWaiting || entry->second > kMostCallsOfOneBorrower ||
      call.from->unsent_bytes(Lane::bulk) > kMostUnsentBytes) {
    throw Fault(FaultKind::over_limit, "busy", "the lender is behind");
  }
  const FindTiles find = [this](const BrickKey& key, const Geometry& geometry, const ChooseTiles& choose) {
    std::optional<CheckedTiles> tiles = own_(key, geometry, choose);
    return tiles ? tiles : borrowed_.find(key);
  };
  const auto work = [&] {
    Parcel<wire::Loan> loan = lend(terms, call.message, find);
    pace_();
    return loan;
  };
  Parcel<wire::Loan> loan = co_await run_on(reader_, work);
  lent_bytes_ += loan.attachment.size();
  co_return loan;
}

Async<> LendingService::take_own(const Geometry& geometry, std::span<Need> needs) {
  const auto work = [&] {
    for (Need& need : needs) {
      std::optional<CheckedTiles> tiles = own_(need.key, geometry, need.choose);
      need.is_own = tiles.has_value();
      if (tiles) need.hold(std::move(*tiles));
    }
    pace_();
  };
  co_await run_on(reader_, work);
}

void LendingService::tell_gateways() {
  if (const wire::Lending changes = borrowed_.take_changes(); changes.bricks_size() > 0) broadcast(changes);
}

void LendingService::broadcast(const wire::Lending& message) {
  for (const ConnectionPtr& gateway : gateways_) gateway->send(message);
}

Async<> LendingService::age_forever() {
  while (true) {
    co_await sleep_for(kPeriod);
    borrowed_.drop_unused_since(Clock::now() - 2 * kPeriod);
    tickets_.renew_key();
    wire::Lending message = borrowed_.take_changes();
    message.set_key(tickets_.key());
    broadcast(message);
  }
}

}  // namespace dlvr
