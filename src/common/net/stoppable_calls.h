#pragma once

#include <map>
#include <stop_token>

#include "common/net/connection.h"

namespace dlvr {

// Calls under way that end early if their caller names them, or hangs up. For the loop, which must stop before it goes.
class StoppableCalls {
 public:
  // Hold the result while the call runs. Any thread may read it.
  std::shared_ptr<const std::stop_token> begin(const ConnectionPtr& caller, uint64_t id);
  void stop(const ConnectionPtr& caller, uint64_t id);

 private:
  using Calls = std::multimap<uint64_t, std::stop_source>;
  std::map<ConnectionPtr, std::shared_ptr<Calls>> by_caller_;
};

// Throws an unavailable Fault.
void require_not_stopped(const std::stop_token& token);

}  // namespace dlvr
