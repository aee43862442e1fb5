// Which holders can lend, and which have borrowed what, as they have told this gateway.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include <array>
#include <memory>
#include <mutex>
#include <set>
#include <unordered_map>
#include <vector>

#include "common/protocol/brick_key.h"

namespace dlvr {

// Its copies are one directory, which any thread may use.
class LoanDirectory {
 public:
  struct Copy {
    HolderId holder = 0;
    double bytes = 0;
  };

  void add_lender(HolderId holder);
  bool lends(HolderId holder) const;

  // 0 bytes end the loan.
  void note(HolderId holder, BrickTag brick, double bytes);
  std::vector<Copy> copies_of(BrickTag brick) const;

  void forget(HolderId holder);

 private:
  static constexpr size_t kShards = 256;  // A table that grows moves all its entries at once.

  struct Records {
    void remove(HolderId holder, BrickTag brick);

    std::mutex mutex;
    std::set<HolderId> lenders;
    std::array<boost::unordered_flat_map<BrickTag, std::vector<Copy>>, kShards> copies;
    std::unordered_map<HolderId, boost::unordered_flat_set<BrickTag>> borrowed;
  };

  std::shared_ptr<Records> records_ = std::make_shared<Records>();
};

}  // namespace dlvr
