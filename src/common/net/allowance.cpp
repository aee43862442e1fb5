#include "common/net/allowance.h"

#include <algorithm>
#include <utility>

namespace dlvr {

void Allowance::Claim::remove(size_t bytes) {
  wanted_bytes_ -= std::min(bytes, wanted_bytes_);
  const size_t kept_bytes = std::min(granted_bytes_, wanted_bytes_);
  allowance_.free_bytes_ += std::exchange(granted_bytes_, kept_bytes) - kept_bytes;
  allowance_.grant_waiting();
}

void Allowance::Claim::clear() {
  allowance_.waiting_.remove(this);
  granted_ = nullptr;
  remove(wanted_bytes_);
}

void Allowance::Claim::when_granted(std::function<void()> granted) {
  if (granted_bytes_ == wanted_bytes_) return granted();
  granted_ = std::move(granted);
  allowance_.waiting_.push_back(this);
  allowance_.grant_waiting();
}

void Allowance::grant_waiting() {
  while (!waiting_.empty()) {
    Claim& claim = *waiting_.front();
    const size_t lacking_bytes = claim.wanted_bytes_ - claim.granted_bytes_;
    if (lacking_bytes > free_bytes_) return;
    waiting_.pop_front();
    free_bytes_ -= lacking_bytes;
    claim.granted_bytes_ = claim.wanted_bytes_;
    std::exchange(claim.granted_, nullptr)();
  }
}

}  // namespace dlvr
