#pragma once

#include <unordered_map>

#include "common/node/node.h"
#include "common/protocol/lending.pb.h"
#include "common/protocol/work.h"
#include "gateway/plan/loan_directory.h"

namespace dlvr {

// A gateway's side of lending: hears who has borrowed what, and gives borrowers their tickets.
class LoanDesk {
 public:
  LoanDesk(Node& node, LoanDirectory& directory);

  // The order with its tasks' lenders filled in, or nothing if it names none.
  std::optional<Order> with_tickets(HolderId borrower, const Order& order) const;

 private:
  void enrol(const FleetMember& member);
  void take(const Connection& from, const wire::Lending& message);

  Fleet& fleet_;
  Detours& detours_;
  LoanDirectory& directory_;
  std::unordered_map<HolderId, std::string> keys_;
};

}  // namespace dlvr
