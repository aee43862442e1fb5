// Which holders can lend, and which have borrowed what, as they have told this gateway.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include <array>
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
  static constexpr size_t kShards = 256;  // A table that grows moves all its entries at once.

  void remove(HolderId holder, BrickTag brick);

  std::set<HolderId> lenders_;
  std::array<boost::unordered_flat_map<BrickTag, std::vector<Copy>>, kShards> copies_;
  std::unordered_map<HolderId, boost::unordered_flat_set<BrickTag>> borrowed_;
};

}  // namespace dlvr
