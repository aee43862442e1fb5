#pragma once

#include <map>

#include "holder/lending/lending_service.h"
#include "holder/queue/job.h"

namespace dlvr {

// Fetches from other holders the tiles that a task needs.
class Borrower {
 public:
  Borrower(Endpoint& endpoint, BorrowedTiles& borrowed, LendingService& lending, size_t drawing_bytes)
      : endpoint_(endpoint), borrowed_(borrowed), lending_(lending), drawing_bytes_(drawing_bytes) {}

  // Those under the job's stripes, from one lender after another. Gives no bricks if they did not come in its time.
  // The answer is then `unreadable` if it lacks colours from a lender that it cannot reach, since time would not help.
  Async<LoanResult> borrow(std::shared_ptr<const Job> job);

 private:
  // How asking ended, from best to worst. With `no_turn`, a lender already had as many of its calls as it takes.
  enum class Asking : uint8_t { answered, cut_short, unreachable, no_turn, busy };

  std::vector<Need> needs_of(const Job& job) const;
  Async<Asking> fetch(const Job& job, std::span<Need> needs, bool of_colours, Time deadline);
  // Notes in `result` what is nowhere to be had.
  Async<> gather(const Job& job, std::span<Need> needs, Time deadline, LoanResult& result);
  // Waits until their bricks fit. Hold what it gives while they are needed. Null if they do not in time.
  Async<std::shared_ptr<void>> make_room(const Job& job, std::span<Need> needs, Time deadline, LoanResult& result);
  void keep(std::span<const Need> needs);

  Endpoint& endpoint_;
  BorrowedTiles& borrowed_;
  LendingService& lending_;
  const size_t drawing_bytes_;  // For the decoded bricks of all tasks that borrow. 0: no limit.
  const std::shared_ptr<std::atomic<size_t>> held_bytes_ = std::make_shared<std::atomic<size_t>>();
  std::map<std::string, int> calls_;  // Those under way, by lender.
};

}  // namespace dlvr
