#include "gateway/plan/loan_directory.h"

namespace dlvr {
namespace {

// Bounds the memory that one holder's reports can take.
constexpr size_t kMostLoansOfOneHolder = 8192;

}  // namespace

void LoanDirectory::note(HolderId holder, BrickTag brick, double bytes) {
  auto& borrowed = borrowed_[holder];
  if (borrowed.erase(brick) > 0) remove(holder, brick);
  if (bytes > 0 && borrowed.size() < kMostLoansOfOneHolder) {
    borrowed.insert(brick);
    copies_[brick % kShards][brick].push_back({holder, bytes});
  }
}

std::span<const LoanDirectory::Copy> LoanDirectory::copies_of(BrickTag brick) const {
  const auto& shard = copies_[brick % kShards];
  const auto found = shard.find(brick);
  return found == shard.end() ? std::span<const Copy>() : found->second;
}

void LoanDirectory::forget(HolderId holder) {
  lenders_.erase(holder);
  for (const BrickTag brick : borrowed_[holder]) remove(holder, brick);
  borrowed_.erase(holder);
}

void LoanDirectory::remove(HolderId holder, BrickTag brick) {
  auto& shard = copies_[brick % kShards];
  const auto found = shard.find(brick);
  std::erase_if(found->second, [&](const Copy& copy) { return copy.holder == holder; });
  if (found->second.empty()) shard.erase(found);
}

}  // namespace dlvr
