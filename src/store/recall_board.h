#pragma once

#include <list>

#include "base/time.h"
#include "protocol/storage.pb.h"

namespace dlvr {

// Where gateways leave recalls for each other on a holder: see keeper/recalls.h. In memory only. No I/O, and no clock.
class RecallBoard {
 public:
  static constexpr size_t kMostKept = 1024;

  explicit RecallBoard(Time now) : complete_since_(now) {}

  wire::RecentRecalls trade(const wire::TradeRecalls& request, Time now);

 private:
  struct Entry {
    wire::SignedRecall recall;
    Time first_posted, posted;
  };

  std::list<Entry> entries_;  // By `posted`.
  Time complete_since_;
};

}  // namespace dlvr
