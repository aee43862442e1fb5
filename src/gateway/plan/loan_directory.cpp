#include "gateway/plan/loan_directory.h"

namespace dlvr {
namespace {

// Bounds the memory that one holder's reports can take.
constexpr size_t kMostLoansOfOneHolder = 8192;

}  // namespace

void LoanDirectory::note(HolderId holder, BrickTag brick, double bytes) {
  std::vector<Copy>& copies = copies_[brick];
  size_t& count = counts_[holder];
  count -= std::erase_if(copies, [&](const Copy& copy) { return copy.holder == holder; });
  if (bytes > 0 && count < kMostLoansOfOneHolder) {
    copies.push_back({holder, bytes});
    ++count;
  }
  if (copies.empty()) copies_.erase(brick);
}

std::span<const LoanDirectory::Copy> LoanDirectory::copies_of(BrickTag brick) const {
  const auto found = copies_.find(brick);
  return found == copies_.end() ? std::span<const Copy>() : found->second;
}

void LoanDirectory::forget(HolderId holder) {
  lenders_.erase(holder);
  if (counts_.erase(holder) == 0) return;
  for (auto& [brick, copies] : copies_) std::erase_if(copies, [&](const Copy& copy) { return copy.holder == holder; });
  std::erase_if(copies_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace dlvr
