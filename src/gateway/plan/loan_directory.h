// Which holders can lend, and which have borrowed what, as they have told this gateway.
#pragma once

#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "common/protocol/brick_key.h"

namespace dlvr {

class LoanDirectory {
 public:
  struct Copy {
    HolderId holder = 0;
    double bytes = 0;
  };

  void add_lender(HolderId holder) { lenders_.insert(holder); }
  bool lends(HolderId holder) const { return lenders_.contains(holder); }

  // 0 bytes end the loan.
  void note(HolderId holder, BrickTag brick, double bytes);
  std::span<const Copy> copies_of(BrickTag brick) const;

  void forget(HolderId holder);

 private:
  std::set<HolderId> lenders_;
  std::unordered_map<BrickTag, std::vector<Copy>> copies_;
  std::unordered_map<HolderId, size_t> counts_;
};

}  // namespace dlvr
