#include "gateway/api/anonymous_connections.h"

#include "gateway/api/limits.h"

namespace dlvr {

AnonymousConnections::Slot AnonymousConnections::admit(const std::string& address, bool gateway_is_full,
                                                       std::function<void()> hang_up) {
  if (const auto same = by_address_.find(address); same != by_address_.end() && same->second.size() >= kMaxAnonymous) {
    drop(*same->second.begin());
  } else if (gateway_is_full && !by_number_.empty()) {
    drop(by_number_.begin()->first);
  }
  const uint64_t number = ++last_number_;
  by_number_[number] = {address, std::move(hang_up)};
  by_address_[address].insert(number);
  return {nullptr, [this, number](void*) { forget(number); }};
}

void AnonymousConnections::drop(uint64_t number) {
  const std::function<void()> hang_up = std::move(by_number_.at(number).hang_up);
  forget(number);
  hang_up();
}

void AnonymousConnections::forget(uint64_t number) {
  const auto entry = by_number_.extract(number);
  if (!entry) return;
  const auto same = by_address_.find(entry.mapped().address);
  same->second.erase(number);
  if (same->second.empty()) by_address_.erase(same);
}

}  // namespace dlvr
