// Spreads one plan's jobs over the holders' links. No I/O.
#pragma once

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "gateway/placement/repair_view.h"

namespace dlvr {

class Bookings {
 public:
  // For each target, running ones included. They last a link until the next plan, which may be seconds away.
  static constexpr int kJobsAhead = 24;

  // It begins with the running jobs. least_busy() chooses among `targets`.
  Bookings(const RepairView& view, std::vector<HolderId> targets);

  // Whether any of the job's sources could get round to it.
  bool can_send(const CopyJob& job) const;
  bool can_receive(HolderId target, uint64_t bytes) const;
  bool is_full() const { return open_.empty(); }

  // Among a few of those that can receive `bytes`, and fit. Idle ones are drawn by speed.
  std::optional<HolderId> least_busy(uint64_t bytes, const std::function<bool(HolderId)>& fits);

  void book(const CopyJob& job);
  // least_busy() no longer chooses it.
  void close(HolderId target) { std::erase(open_, target); }

 private:
  struct Booked {
    int sending = 0, receiving = 0;  // Jobs.
    uint64_t bytes = 0;              // To receive.
  };

  HolderId least_booked_source(const CopyJob& job) const;

  const RepairView& view_;
  std::vector<Booked> booked_;  // By id.
  std::vector<HolderId> open_;
  std::mt19937_64 random_;
};

}  // namespace dlvr
