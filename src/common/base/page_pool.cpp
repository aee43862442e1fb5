#include "common/base/page_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "common/base/huge_pages.h"

namespace dlvr {
namespace {

constexpr size_t kPageBytes = 64 << 10;  // A whole number of any system's.
constexpr size_t kMappingBytes = 256 << 20, kStockingBytes = 2 << 20;
constexpr size_t kUsualSpareBytes = 160 << 20;

size_t in_pages(size_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

}  // namespace

PagePool::~PagePool() {
  drop_spares_over(0);
  if (untouched_ != end_of_untouched_) munmap(untouched_, end_of_untouched_ - untouched_);
}

// It is never destroyed, since other static objects may hold its buffers.
PagePool& PagePool::shared() {
  static PagePool& pool = *new PagePool(kUsualSpareBytes);
  return pool;
}

void* PagePool::take(size_t bytes) {
  bytes = in_pages(bytes);
  const std::scoped_lock lock(mutex_);
  const auto misfit = [&](const auto& spare) { return spare.second < bytes ? SIZE_MAX : spare.second; };
  auto best = std::ranges::min_element(spares_, {}, misfit);
  if (best == spares_.end() || best->second < bytes) {
    // One that ends where the untouched addresses begin can grow.
    best = std::ranges::find(spares_, untouched_, [](const auto& spare) { return spare.first + spare.second; });
    if (best == spares_.end() || std::cmp_greater(bytes - best->second, end_of_untouched_ - untouched_)) {
      // Pieces that are too small make way, so the process hardly grows past what it has had in use at once.
      drop_spares_over(std::max(spare_bytes_ - std::min(bytes, spare_bytes_), kUsualSpareBytes));
      return take_fresh(bytes);
    }
    take_fresh(bytes - best->second);
  }
  const auto [start, size] = *best;
  spares_.erase(best);
  spare_bytes_ -= std::min(size, bytes);
  if (size > bytes) spares_.emplace(start + bytes, size - bytes);
  return start;
}

void PagePool::give(void* buffer, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  add_spare(static_cast<std::byte*>(buffer), in_pages(bytes));
}

bool PagePool::stock_up(size_t bytes) {
  std::unique_lock lock(mutex_);
  if (spare_bytes_ >= bytes || spare_bytes_ + kStockingBytes > most_spare_bytes_) return false;
  std::byte* const start = take_fresh(kStockingBytes);
  lock.unlock();
  std::fill_n(start, kStockingBytes, std::byte{});
  lock.lock();
  add_spare(start, kStockingBytes);
  return true;
}

void PagePool::trim_to(size_t bytes) {
  const std::scoped_lock lock(mutex_);
  drop_spares_over(bytes);
}

void PagePool::set_limit(size_t most_spare_bytes) {
  const std::scoped_lock lock(mutex_);
  drop_spares_over(most_spare_bytes_ = most_spare_bytes);
}

size_t PagePool::spare_bytes() const {
  const std::scoped_lock lock(mutex_);
  return spare_bytes_;
}

size_t PagePool::fresh_bytes() const {
  const std::scoped_lock lock(mutex_);
  return fresh_bytes_;
}

std::byte* PagePool::take_fresh(size_t bytes) {
  if (std::cmp_greater(bytes, end_of_untouched_ - untouched_)) {
    const size_t size = std::max(bytes, kMappingBytes);
    void* const mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) throw std::bad_alloc();
    advise_huge(mapping, size);
    if (untouched_ != end_of_untouched_) munmap(untouched_, end_of_untouched_ - untouched_);
    untouched_ = static_cast<std::byte*>(mapping), end_of_untouched_ = untouched_ + size;
  }
  fresh_bytes_ += bytes;
  return std::exchange(untouched_, untouched_ + bytes);
}

void PagePool::add_spare(std::byte* start, size_t bytes) {
  spare_bytes_ += bytes;
  if (const auto after = spares_.extract(start + bytes)) bytes += after.mapped();
  const auto next = spares_.lower_bound(start);
  if (next != spares_.begin() && std::prev(next)->first + std::prev(next)->second == start) {
    std::prev(next)->second += bytes;
  } else {
    spares_.emplace(start, bytes);
  }
  drop_spares_over(most_spare_bytes_);
}

// The smallest are the least likely to fit.
void PagePool::drop_spares_over(size_t bytes) {
  while (spare_bytes_ > bytes) {
    const auto smallest = std::ranges::min_element(spares_, {}, [](const auto& spare) { return spare.second; });
    const size_t dropped = std::min(in_pages(spare_bytes_ - bytes), smallest->second);
    smallest->second -= dropped, spare_bytes_ -= dropped;
    munmap(smallest->first + smallest->second, dropped);
    if (smallest->second == 0) spares_.erase(smallest);
  }
}

}  // namespace dlvr
