#pragma once

#include <boost/asio/thread_pool.hpp>

#include <set>

#include "common/net/ticket.h"
#include "common/node/node.h"
#include "holder/lending/borrowed_tiles.h"

namespace dlvr {

// Lends a holder's tiles, its own and borrowed ones, to holders that show a ticket. Tells the gateways how to make
// tickets, and what the holder has borrowed.
class LendingService {
 public:
  // `own` may block. `pace` is called on the same thread, after each loan.
  LendingService(Node& node, BorrowedTiles& borrowed, FindTiles own, std::function<void()> pace);

  // Meets those needs that the holder can from its own blocks.
  Async<> take_own(const Geometry& geometry, std::span<Need> needs);

  // Call it when the holder has borrowed more.
  void tell_gateways();

 private:
  Async<Parcel<wire::Loan>> serve(Incoming<wire::Borrow> call);
  void broadcast(const wire::Lending& message);
  Async<> age_forever();

  BorrowedTiles& borrowed_;
  FindTiles own_;
  std::function<void()> pace_;
  TicketChecker tickets_;
  std::set<ConnectionPtr> gateways_;
  std::map<const Connection*, int> waiting_;  // Calls, by borrower.
  double lent_bytes_ = 0;
  asio::thread_pool reader_{1};  // So loans take turns, and never more than one thread's share of the disk.
};

}  // namespace dlvr
