#include "gateway/plan/loan_directory.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

TEST(LoanDirectory, ForgetsOnlyTheLeaversLoans) {
  LoanDirectory loans;
  for (const BrickTag brick : {1, 2, 257}) loans.note(4, brick, 10);
  loans.note(5, 1, 20);
  loans.note(5, 1, 30);
  loans.note(4, 2, 0);
  EXPECT_THAT(loans.copies_of(1), ElementsAre(FieldsAre(4, 10), FieldsAre(5, 30)));
  EXPECT_THAT(loans.copies_of(2), IsEmpty());
  for (const HolderId leaver : {4, 4, 6}) loans.forget(leaver);
  EXPECT_THAT(loans.copies_of(1), ElementsAre(FieldsAre(5, 30)));
  EXPECT_THAT(loans.copies_of(257), IsEmpty());
}

TEST(LoanDirectory, TakesOnlySoManyLoansOfOneHolder) {
  LoanDirectory loans;
  for (BrickTag brick = 0; brick <= 10000; ++brick) loans.note(4, brick, 10);
  EXPECT_THAT(loans.copies_of(10000), IsEmpty());
  loans.note(4, 0, 0);
  loans.note(4, 10000, 10);
  EXPECT_THAT(loans.copies_of(10000), ElementsAre(FieldsAre(4, 10)));
}

}  // namespace
}  // namespace dlvr
