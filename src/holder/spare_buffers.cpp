#include "holder/spare_buffers.h"

#include <algorithm>

#include "base/huge_pages.h"

namespace dlvr {
namespace {

size_t bytes_of(const std::vector<float>& buffer) { return sizeof(float) * buffer.capacity(); }

}  // namespace

std::vector<float> SpareBuffers::take(size_t count) {
  const auto fits = [&](const auto& buffer) { return buffer.capacity() >= count && buffer.capacity() <= 1.1 * count; };
  std::vector<float> buffer;
  const std::scoped_lock lock(mutex_);
  if (const auto found = std::ranges::find_if(buffers_, fits); found != buffers_.end()) {
    buffer = std::move(*found);
    buffers_.erase(found);
    bytes_ -= bytes_of(buffer);
  }
  reserve_huge(buffer, count);
  return buffer;
}

void SpareBuffers::give(std::vector<float> buffer) {
  if (buffer.capacity() == 0) return;
  buffer.clear();
  const std::scoped_lock lock(mutex_);
  bytes_ += bytes_of(buffer);
  buffers_.push_back(std::move(buffer));
  for (; bytes_ > limit_bytes_; buffers_.pop_front()) bytes_ -= bytes_of(buffers_.front());
}

}  // namespace dlvr
