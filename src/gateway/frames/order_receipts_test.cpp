#include "gateway/frames/order_receipts.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time() + 1h;

TEST(OrderReceipts, AnOrderIsLackingUntilItLeavesAndOnceItIsOverdue) {
  OrderReceipts receipts;
  receipts.note_ordered(kStart);
  receipts.note_ordered(kStart + 1s);
  EXPECT_EQ(receipts.lacking_from(), kStart);
  receipts.note_written();
  EXPECT_EQ(receipts.lacking_from(), kStart + 1s);
  receipts.note_written();
  receipts.note_taken(0, kStart);
  EXPECT_EQ(receipts.lacking_from(), Time::max());
  receipts.note_taken(1, kStart + 3s);
  EXPECT_EQ(receipts.lacking_from(), kStart + 1s);
  receipts.note_taken(2, kStart + 4s);
  receipts.note_taken(1, kStart + 3s);  // A report can be overtaken.
  EXPECT_EQ(receipts.lacking_from(), Time::max());
}

TEST(OrderReceipts, AHolderCannotTakeMoreThanWasWritten) {
  OrderReceipts receipts;
  receipts.note_ordered(kStart);
  receipts.note_taken(99, kStart + 1s);
  EXPECT_EQ(receipts.lacking_from(), kStart);
}

}  // namespace
}  // namespace dlvr
