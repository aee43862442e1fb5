// Machines' clocks may be hours apart, so a grant expires by the clock of the gateway that signed it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/base/time.h"

namespace dlvr {

// Unix time that never jumps: setting the machine's clock does not end or prolong the grants that are out.
int64_t grant_clock_s();

// Gateways' grant clocks, as their pings tell them.
class GrantClocks {
 public:
  void note(const std::string& gateway, int64_t clock_s) { readings_[gateway] = {clock_s, Clock::now()}; }

  // This node's own clock stands in for that of a gateway that it has not heard from.
  bool has_passed(const std::string& gateway, int64_t clock_s) const;

 private:
  struct Reading {
    int64_t clock_s = 0;
    Time taken;
  };

  std::map<std::string, Reading> readings_;
};

}  // namespace dlvr
