#include "gateway/plan/loan_directory.h"

namespace dlvr {
namespace {

// Bounds the memory that one holder's reports can take.
constexpr size_t kMostLoansOfOneHolder = 8192;

}  // namespace

void LoanDirectory::add_lender(HolderId holder) {
  const std::scoped_lock lock(records_->mutex);
  records_->lenders.insert(holder);
}

bool LoanDirectory::lends(HolderId holder) const {
  const std::scoped_lock lock(records_->mutex);
  return records_->lenders.contains(holder);
}

void LoanDirectory::note(HolderId holder, BrickTag brick, double bytes) {
  const std::scoped_lock lock(records_->mutex);
  auto& borrowed = records_->borrowed[holder];
  if (borrowed.erase(brick) > 0) records_->remove(holder, brick);
  if (bytes > 0 && borrowed.size() < kMostLoansOfOneHolder) {
    borrowed.insert(brick);
    records_->copies[brick % kShards][brick].push_back({holder, bytes});
  }
}

std::vector<LoanDirectory::Copy> LoanDirectory::copies_of(BrickTag brick) const {
  const std::scoped_lock lock(records_->mutex);
  const auto& shard = records_->copies[brick % kShards];
  const auto found = shard.find(brick);
  return found == shard.end() ? std::vector<Copy>() : found->second;
}

void LoanDirectory::forget(HolderId holder) {
  const std::scoped_lock lock(records_->mutex);
  records_->lenders.erase(holder);
  for (const BrickTag brick : records_->borrowed[holder]) records_->remove(holder, brick);
  records_->borrowed.erase(holder);
}

void LoanDirectory::Records::remove(HolderId holder, BrickTag brick) {
  auto& shard = copies[brick % kShards];
  const auto found = shard.find(brick);
  std::erase_if(found->second, [&](const Copy& copy) { return copy.holder == holder; });
  if (found->second.empty()) shard.erase(found);
}

}  // namespace dlvr
