// Memory for large buffers that come and go. A fresh page can cost thirty times as much as filling one that has been
// used, so the pages of buffers that are gone are kept for the next ones, whatever their sizes.
#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

namespace dlvr {

// Thread-safe.
class PagePool {
 public:
  // Smaller buffers are left to the heap.
  static constexpr size_t kLeastBytes = 512 << 10;

  explicit PagePool(size_t most_spare_bytes) : most_spare_bytes_(most_spare_bytes) {}
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;
  ~PagePool();

  // The process's own, which PooledVector uses.
  static PagePool& shared();

  // The bytes have any values. Throws std::bad_alloc.
  void* take(size_t bytes);
  void give(void* buffer, size_t bytes);

  // Touches a little fresh memory if less than this is spare, and the limit allows more. Tells whether it did.
  bool stock_up(size_t bytes);
  // Hands spare pages back to the system until no more than this is left.
  void trim_to(size_t bytes);
  void set_limit(size_t most_spare_bytes);

  size_t spare_bytes() const;
  size_t fresh_bytes() const;  // Taken from the system since the start.

 private:
  std::byte* take_fresh(size_t bytes);
  void add_spare(std::byte* start, size_t bytes);
  void drop_spares_over(size_t bytes);

  mutable std::mutex mutex_;
  size_t most_spare_bytes_;
  std::map<std::byte*, size_t> spares_;  // Their starts and sizes. No two touch.
  size_t spare_bytes_ = 0, fresh_bytes_ = 0;
  // Addresses that are mapped but untouched. Buffers are cut from here in a row, so that their pages can join later.
  std::byte *untouched_ = nullptr, *end_of_untouched_ = nullptr;
};

// It leaves new elements as the memory had them.
template <class T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <class Other>
  explicit PoolAllocator(const PoolAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) {
    return is_large(count) ? static_cast<T*>(PagePool::shared().take(count * sizeof(T)))
                           : std::allocator<T>().allocate(count);
  }
  void deallocate(T* buffer, size_t count) {
    is_large(count) ? PagePool::shared().give(buffer, count * sizeof(T))
                    : std::allocator<T>().deallocate(buffer, count);
  }
  void construct(T* /*element*/) {}
  bool operator==(const PoolAllocator&) const = default;

 private:
  static bool is_large(size_t count) { return count * sizeof(T) >= PagePool::kLeastBytes; }
};

// For plain numbers.
template <class T>
using PooledVector = std::vector<T, PoolAllocator<T>>;

}  // namespace dlvr
