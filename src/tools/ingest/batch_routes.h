#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace dlvr {

// How one batch reaches its holders.
struct BatchRoute {
  std::vector<HolderId> direct;  // They are sent it.
  std::vector<HolderId> takers;  // They take it from the first of those, the giver.
};

// Shares the passing out among holders, and learns which of them cannot give or take. No I/O, and no clock.
class BatchRoutes {
 public:
  static constexpr int kFailuresToRest = 3;
  static constexpr Duration kRest = std::chrono::seconds(30);

  // One that is reached through a relay gives only if no other can.
  void set_dialable(HolderId holder, bool is_dialable) { holders_[holder].is_dialable = is_dialable; }

  // Each taker's `bytes` count against the giver until end_pass().
  BatchRoute choose(std::span<const HolderId> targets, uint64_t bytes, Time now);
  void end_pass(HolderId giver, uint64_t bytes) { holders_[giver].owed_bytes -= bytes; }

  // A failure may be the fault of either. But only the one at fault fails with all its partners.
  void note_outcome(HolderId giver, HolderId taker, bool was_delivered, Time now);

 private:
  struct Record {
    int failures = 0;  // In a row.
    Time rests_until;
  };
  struct Holder {
    bool is_dialable = true;
    uint64_t owed_bytes = 0, given_bytes = 0;
    Record giving, taking;
  };

  std::map<HolderId, Holder> holders_;
};

}  // namespace dlvr
