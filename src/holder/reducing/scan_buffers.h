#pragma once

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "common/reduction/reduction.h"
#include "holder/store/store.h"

namespace dlvr {

// Memory to read blocks into. It is used again, since fresh pages cost more than reducing what is in them. Thread-safe.
class ScanBuffers {
 public:
  using ByField = std::array<ScanBuffer, kMaxInputs>;

  // It comes back when it is dropped.
  std::shared_ptr<ByField> take() {
    const std::scoped_lock lock(mutex_);
    was_used_ = true;
    if (spare_.empty()) spare_.push_back(std::make_unique<ByField>());
    ByField* const taken = spare_.back().release();
    spare_.pop_back();
    return {taken, [this](ByField* buffers) {
              const std::scoped_lock lock(mutex_);
              spare_.emplace_back(buffers);
            }};
  }

  // Since this was last asked.
  bool was_used() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(was_used_, false);
  }

  void clear() {
    std::vector<std::unique_ptr<ByField>> freed;
    const std::scoped_lock lock(mutex_);
    freed.swap(spare_);
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<ByField>> spare_;
  bool was_used_ = false;
};

}  // namespace dlvr
