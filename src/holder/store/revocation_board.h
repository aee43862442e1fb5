#pragma once

#include <list>
#include <map>
#include <string>

#include "common/base/time.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// Where gateways leave revocations for each other on a holder: see gateway/access/revocations.h. In memory only. No
// I/O, and no clock.
class RevocationBoard {
 public:
  static constexpr size_t kMostKept = 1024;
  static constexpr Duration kRenewingFor = std::chrono::seconds(3);

  explicit RevocationBoard(Time now) : complete_since_(now) {}

  wire::RecentRevocations trade(const wire::TradeRevocations& request, Time now);

 private:
  struct Entry {
    wire::SignedRevocation revocation;
    Time first_posted, posted;
  };

  std::list<Entry> entries_;  // By `posted`.
  Time complete_since_;
  std::map<std::string, Time> renewing_;  // When each session last asked.
};

}  // namespace dlvr
