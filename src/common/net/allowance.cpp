#include "common/net/allowance.h"

#include <algorithm>
#include <utility>

namespace dlvr {

void Allowance::Claim::remove(size_t bytes) {
  wanted_bytes_ -= std::min(bytes, wanted_bytes_);
  // Even if it waits for more, or those that wait could hold all between them.
  allowance_.set_granted(*this, granted_bytes_ - std::min(bytes, granted_bytes_));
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

void Allowance::Claim::belongs_to(const std::string& writer) {
  const size_t bytes = granted_bytes_;
  allowance_.set_granted(*this, 0);
  writer_ = writer;
  allowance_.set_granted(*this, bytes);
  allowance_.grant_waiting();
}

void Allowance::set_granted(Claim& claim, size_t bytes) {
  const size_t before = std::exchange(claim.granted_bytes_, bytes);
  if (before == bytes) return;
  free_bytes_ = free_bytes_ + before - bytes;
  for (const std::string& host : {claim.host_, std::string()}) {
    size_t& held = granted_bytes_[{claim.writer_, host}];
    held = held - before + bytes;
    if (held == 0) granted_bytes_.erase({claim.writer_, host});
  }
}

bool Allowance::is_within_share(const Claim& claim) const {
  const size_t more = claim.wanted_bytes_ - claim.granted_bytes_, left = free_bytes_ - std::min(more, free_bytes_);
  const auto is_within = [&](const std::string& host, size_t share) {
    const auto held = granted_bytes_.find({claim.writer_, host});
    return held == granted_bytes_.end() || held->second == claim.granted_bytes_ || held->second + more <= share;
  };
  return is_within(claim.host_, left) && (claim.writer_.empty() || is_within("", 3 * left));
}

void Allowance::grant_waiting() {
  while (true) {
    const auto next = std::ranges::find_if(waiting_, [this](const Claim* claim) { return is_within_share(*claim); });
    if (next == waiting_.end()) return;
    Claim& claim = **next;
    if (claim.wanted_bytes_ - claim.granted_bytes_ > free_bytes_) return;
    waiting_.erase(next);
    set_granted(claim, claim.wanted_bytes_);
    std::exchange(claim.granted_, nullptr)();
  }
}

}  // namespace dlvr
