#include "common/net/stoppable_calls.h"

#include "common/base/fault.h"

namespace dlvr {

std::shared_ptr<const std::stop_token> StoppableCalls::begin(const ConnectionPtr& caller, uint64_t id) {
  std::shared_ptr<Calls>& calls = by_caller_[caller];
  if (!calls) {
    calls = std::make_shared<Calls>();
    caller->on_close([this, entry = by_caller_.find(caller)] {
      for (auto& [name, call] : *entry->second) call.request_stop();
      by_caller_.erase(entry);
    });
  }
  const auto call = calls->emplace(id, std::stop_source());
  const auto token = std::make_shared<const std::stop_token>(call->second.get_token());
  return {token.get(), [calls, call, token](const std::stop_token*) { calls->erase(call); }};
}

void StoppableCalls::stop(const ConnectionPtr& caller, uint64_t id) {
  const auto calls = by_caller_.find(caller);
  if (calls == by_caller_.end()) return;
  for (auto [call, end] = calls->second->equal_range(id); call != end; ++call) call->second.request_stop();
}

void require_not_stopped(const std::stop_token& token) {
  if (token.stop_requested()) throw Fault(FaultKind::unavailable, "stopped", "the result is no longer wanted");
}

}  // namespace dlvr
