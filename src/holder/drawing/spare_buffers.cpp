#include "holder/drawing/spare_buffers.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/huge_pages.h"

namespace dlvr {
namespace {

size_t bytes_of(const std::vector<float>& buffer) { return sizeof(float) * buffer.capacity(); }

}  // namespace

std::vector<float> SpareBuffers::take(size_t count) {
  const auto misfit = [&](const auto& buffer) { return buffer.capacity() < count ? SIZE_MAX : buffer.capacity(); };
  std::vector<float> buffer;
  const std::scoped_lock lock(mutex_);
  if (const auto best = std::ranges::min_element(buffers_, {}, misfit);
      best != buffers_.end() && best->capacity() >= count) {
    buffer = std::move(*best);
    buffers_.erase(best);
    bytes_ -= bytes_of(buffer);
  }
  reserve_huge(buffer, count);
  return buffer;
}

bool touch_more(std::vector<float>& buffer, size_t count) {
  constexpr size_t kStepValues = 512 << 10;
  if (buffer.capacity() < count) reserve_huge(buffer, count);
  buffer.resize(std::min(buffer.size() + kStepValues, count));
  return buffer.size() == count;
}

// A task mostly needs one or two bricks of the finest level, and as many of the next, which have an eighth of the size.
bool SpareBuffers::stock_up(size_t count) {
  constexpr std::array<size_t, 4> kDivisors{1, 7, 1, 7};
  std::unique_lock lock(mutex_);
  if (count > stocked_count_) stocked_count_ = count, stocked_buffers_ = 0, growing_ = {};
  if (stocked_buffers_ == kDivisors.size()) return false;
  const size_t wanted = stocked_count_ / kDivisors[stocked_buffers_];
  if (bytes_ + sizeof(float) * wanted > limit_bytes_) return false;
  std::vector<float> buffer = std::exchange(growing_, {});
  lock.unlock();
  if (touch_more(buffer, wanted)) give(std::exchange(buffer, {}));
  lock.lock();
  stocked_buffers_ += buffer.empty();
  growing_ = std::move(buffer);
  return true;
}

void SpareBuffers::give(std::vector<float> buffer) {
  if (buffer.capacity() == 0 || bytes_of(buffer) > limit_bytes_) return;
  const std::scoped_lock lock(mutex_);
  bytes_ += bytes_of(buffer);
  buffers_.push_back(std::move(buffer));
  while (bytes_ > limit_bytes_) {
    const auto smallest = std::ranges::min_element(buffers_, {}, bytes_of);
    bytes_ -= bytes_of(*smallest);
    buffers_.erase(smallest);
  }
}

}  // namespace dlvr
