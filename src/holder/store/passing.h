// A writer sends its blocks to one holder, the giver, and has the other two take them from there. Each holder answers
// the writer itself. See journal/passing-blocks-on.md.
#pragma once

#include <set>

#include "common/net/ticket.h"
#include "holder/store/copier.h"
#include "holder/store/loader_heartbeat.h"

namespace dlvr {

// A giver's part. For the loop's thread only.
class Passes {
 public:
  explicit Passes(asio::io_context& loop);

  // Only for blocks that the caller has just sent, so that a pass tells nothing that its first bearer did not know.
  std::string issue(const wire::BlockSet& blocks) const;
  // Throws a forbidden Fault unless the pass is this holder's, is fresh, and names all these blocks.
  void require(const std::string& pass, const wire::BlockSet& blocks) const;

 private:
  Async<> renew_keys();

  TicketChecker tickets_;
};

// A taker's part.
class Taker {
 public:
  // `gateways` are those that are connected, at any time.
  Taker(Copier& copier, LoaderHeartbeat& heartbeat, const std::set<ConnectionPtr>& gateways)
      : copier_(copier), heartbeat_(heartbeat), gateways_(gateways) {}

  // The caller's right has been checked. Throws Copier::no_source() if the giver does not deliver.
  Async<> take(const wire::TakeBlocks& order, std::stop_token stop);

 private:
  // A few blocks of the largest size, which keeps the link busy while some are checked.
  static constexpr size_t kMostBytesAtOnce = 256 << 20;

  Async<wire::Source> locate(uint32_t holder) const;
  Async<> watch_read(ConnectionPtr giver, std::weak_ptr<void> read, uint64_t bytes);

  Copier& copier_;
  LoaderHeartbeat& heartbeat_;
  const std::set<ConnectionPtr>& gateways_;
  MemoryLimiter memory_{kMostBytesAtOnce};
};

}  // namespace dlvr
