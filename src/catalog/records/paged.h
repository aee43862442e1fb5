#pragma once

#include <algorithm>
#include <ranges>
#include <span>
#include <vector>

#include "catalog/records/page.h"
#include "common/base/check.h"

namespace dlvr {

// A value for each block of a timestep. Those of pages that were never set are zero, and take no memory.
template <class T>
class Paged {
 public:
  explicit Paged(BlockId size) : size_(size) {}

  size_t size() const { return size_; }

  const T& operator[](BlockId block) const {
    if (values_.size() == size_) return values_[block];
    const std::span<const T> values = page(block / kPageBlocks);
    return values.empty() ? kZero : values[block % kPageBlocks];
  }

  // Empty if it was never set.
  std::span<const T> page(uint32_t number) const {
    const auto found = std::ranges::lower_bound(numbers_, number);
    if (found == numbers_.end() || *found != number) return {};
    return std::span(values_).subspan((found - numbers_.begin()) * kPageBlocks, page_size(size_, number));
  }

  void set_page(uint32_t number, std::span<const T> values) {
    const auto place = std::ranges::lower_bound(numbers_, number);
    const auto first = values_.begin() + (place - numbers_.begin()) * kPageBlocks;
    if (place != numbers_.end() && *place == number) return void(std::copy(values.begin(), values.end(), first));
    values_.insert(first, values.begin(), values.end());
    numbers_.insert(place, number);
    if (values_.size() == size_) values_.shrink_to_fit();
  }

  // The ids of the blocks in the pages that are set, rising.
  auto blocks() const {
    const auto id_at = [this](size_t n) -> BlockId {
      return numbers_[n / kPageBlocks] * kPageBlocks + n % kPageBlocks;
    };
    return std::views::iota(size_t{0}, values_.size()) | std::views::transform(id_at);
  }

  // Only once every page is set.
  const std::vector<T>& whole() const {
    DLVR_CHECK(values_.size() == size_);
    return values_;
  }

 private:
  static constexpr T kZero{};

  BlockId size_;
  std::vector<uint32_t> numbers_;  // Of the pages that are set, rising.
  std::vector<T> values_;          // Page after page.
};

}  // namespace dlvr
