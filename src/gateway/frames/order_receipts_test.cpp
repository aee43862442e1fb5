#include "gateway/frames/order_receipts.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time() + 1h;

TEST(OrderReceipts, AnOrderIsUnconfirmedUntilItsHolderHasCountedIt) {
  OrderReceipts receipts;
  receipts.note_ordered(kStart);
  receipts.note_ordered(kStart + 1s);
  receipts.note_written(kStart + 1s);
  EXPECT_FALSE(receipts.have_all_left());
  receipts.note_written(kStart + 1s);
  EXPECT_TRUE(receipts.have_all_left());
  receipts.note_taken(0);
  EXPECT_EQ(receipts.unconfirmed_from(), kStart);
  receipts.note_taken(1);
  EXPECT_EQ(receipts.unconfirmed_from(), kStart + 1s);
  receipts.note_taken(2);
  receipts.note_taken(1);  // A report can be overtaken.
  EXPECT_EQ(receipts.unconfirmed_from(), Time::max());
}

TEST(OrderReceipts, SilenceTellsSoonerOnlyWhileAHurriedOrdersReceiptIsLongOverdue) {
  OrderReceipts receipts;
  receipts.note_ordered(kStart);
  receipts.note_written(kStart);
  receipts.note_ordered(kStart, true);
  EXPECT_EQ(receipts.telling_silence(150ms, kStart + 1s), kTellingSilence);
  receipts.note_written(kStart + 1s);
  EXPECT_EQ(receipts.telling_silence(150ms, kStart + 1400ms), kTellingSilence);
  EXPECT_EQ(receipts.telling_silence(150ms, kStart + 1420ms), kMissedHeartbeat);
  receipts.note_taken(2);
  EXPECT_EQ(receipts.telling_silence(150ms, kStart + 2s), kTellingSilence);
}

TEST(OrderReceipts, AHolderCannotTakeMoreThanWasWritten) {
  OrderReceipts receipts;
  receipts.note_ordered(kStart);
  receipts.note_taken(99);
  EXPECT_EQ(receipts.unconfirmed_from(), kStart);
}

}  // namespace
}  // namespace dlvr
