// When a holder tells every gateway of its load, between heartbeats. A sketch's task is over before the next heartbeat,
// so gateways would otherwise pick the same holders without ever seeing each other.
#pragma once

#include "common/protocol/work.h"

namespace dlvr {

class LoadNews {
 public:
  // Ask after each order. If it is news, it counts as told.
  bool is_news(const HolderLoad& load, size_t gateways, Time now);
  // Whether nothing would be news yet.
  bool is_quiet(Time now) const { return now < quiet_until_; }

 private:
  std::array<Time, 2> told_free_at_{};  // For urgent and for normal work.
  Time quiet_until_;
};

}  // namespace dlvr
