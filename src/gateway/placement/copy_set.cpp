#include "gateway/placement/copy_set.h"

#include <ranges>

namespace dlvr {

void CopySet::assign(HolderId holder, std::vector<Copy> copies) {
  by_holder_.erase(holder);
  if (!std::ranges::is_sorted(copies)) std::ranges::sort(copies);
  copies.erase(std::ranges::unique(copies).begin(), copies.end());
  if (!copies.empty()) by_holder_[holder] = std::make_shared<std::vector<Copy>>(std::move(copies));
}

bool CopySet::erase(const Copy& copy) {
  if (!contains(copy)) return false;
  auto& copies = by_holder_.at(copy.holder);
  if (copies.use_count() > 1) copies = std::make_shared<std::vector<Copy>>(*copies);
  copies->erase(std::ranges::lower_bound(*copies, copy));
  if (copies->empty()) by_holder_.erase(copy.holder);
  return true;
}

size_t CopySet::size() const {
  size_t count = 0;
  for (const auto& [holder, copies] : by_holder_) count += copies->size();
  return count;
}

std::vector<HolderId> CopySet::holders() const {
  const auto holders = std::views::keys(by_holder_);
  return {holders.begin(), holders.end()};
}

std::span<const Copy> CopySet::on(HolderId holder) const {
  const auto found = by_holder_.find(holder);
  return found == by_holder_.end() ? std::span<const Copy>() : *found->second;
}

std::vector<Copy> CopySet::of(const TimestepKey& timestep) const {
  std::vector<Copy> found;
  for (const auto& [holder, copies] : by_holder_)
    std::ranges::copy(std::ranges::equal_range(*copies, timestep, {}, &Copy::of), std::back_inserter(found));
  std::ranges::sort(found);
  return found;
}

}  // namespace dlvr
