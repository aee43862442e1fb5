#pragma once

#include <vector>

#include "common/base/boot_clock.h"
#include "gateway/access/roll_call.h"

namespace dlvr {

// The rules of gateway/access/lease.h, without I/O.
class LeaseState {
 public:
  static constexpr Duration kTerm = std::chrono::seconds(3);

  struct Inputs {
    BootTime now;
    BootTime catalog_read;  // When the gateway began its last reading of the catalog that worked.
    bool is_on_record = true;
    BootTime last_read_on_record;  // See Session.
  };

  // One question to the witnesses.
  struct Round {
    BootTime began;
    std::vector<Witnesses> lists;  // It needs half of each.
    std::set<HolderId> vouching;
  };

  bool is_valid(const Inputs& in) const;
  bool is_catching_up(const Inputs& in) const;
  bool must_ask_witnesses(const Inputs& in) const;
  bool is_over(const Round& round) const { return vouched_at_ >= round.began; }
  // The holder has forgotten no revocation for so long.
  void note_answer(Round& round, HolderId holder, double complete_for_s, const Inputs& in);

 private:
  BootTime renewed_at(const Inputs& in) const { return std::max(in.catalog_read, vouched_at_); }

  BootTime vouched_at_, resumed_at_;
};

}  // namespace dlvr
