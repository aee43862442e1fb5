#pragma once

#include "holder/lending/lending_service.h"
#include "holder/queue/job.h"

namespace dlvr {

// Fetches from other holders the tiles that a task needs.
class Borrower {
 public:
  using Decode =
      std::function<std::shared_ptr<const Brick>(const Geometry&, Level, const TileSet&, const TileSelection&)>;

  Borrower(Endpoint& endpoint, BorrowedTiles& borrowed, LendingService& lending, Decode decode)
      : endpoint_(endpoint), borrowed_(borrowed), lending_(lending), decode_(std::move(decode)) {}

  // Those under the job's stripes, from one lender after another. Gives nothing if they did not come in its time.
  Async<MakeBricks> borrow(std::shared_ptr<const Job> job);

 private:
  std::vector<Need> needs_of(const Job& job) const;
  Async<> fetch(const Job& job, std::span<Need> needs, bool of_colours, Time deadline);
  void keep(std::span<const Need> needs);

  Endpoint& endpoint_;
  BorrowedTiles& borrowed_;
  LendingService& lending_;
  const Decode decode_;
};

}  // namespace dlvr
