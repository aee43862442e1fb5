#include "common/net/ticket.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"
#include "common/protocol/lending.pb.h"

namespace dlvr {
namespace {

TEST(Ticket, HoldsOnlyForItsBearerItsTermsAndAWhile) {
  TicketChecker checker;
  wire::LoanTerms terms, opened;
  terms.add_blocks(7);
  const std::string ticket = make_ticket(checker.key(), "h1", terms);
  checker.renew_key();
  checker.open(ticket, "h1", opened);
  EXPECT_EQ(opened.blocks(0), 7);

  std::string other_block = ticket;
  other_block.back() = 8;
  EXPECT_THROW(checker.open(other_block, "h1", opened), Fault);
  EXPECT_THROW(checker.open(ticket, "h2", opened), Fault);
  EXPECT_THROW(checker.open("", "h1", opened), Fault);
  EXPECT_THROW(TicketChecker().open(ticket, "h1", opened), Fault);
  checker.renew_key();
  EXPECT_THROW(checker.open(ticket, "h1", opened), Fault);
}

}  // namespace
}  // namespace dlvr
