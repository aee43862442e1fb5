// Finds copies that are not on record, for frames that can have a block from none of its homes.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "gateway/cluster/context.h"
#include "image/score/timestep.h"

namespace dlvr {

// Every live holder is asked, so frames share its answers, and it asks for only so many blocks a second.
class SpareFinder {
 public:
  explicit SpareFinder(Context& context) : context_(context) {}

  // Both are as in ReadyTimestep.
  std::vector<HolderId> spares_of(const TimestepFacts& facts, BlockId block) const;
  bool seek(const std::shared_ptr<const TimestepFacts>& facts, BlockId block);

 private:
  struct Finding {
    std::vector<HolderId> holders;
    Time answered;
    bool is_awaited = false;
  };

  void begin_period(Time now);
  Async<> search();

  Context& context_;
  std::map<BlockKey, Finding> findings_;
  std::map<std::shared_ptr<const TimestepFacts>, std::vector<BlockId>> unasked_;
  bool is_searching_ = false;
  Time period_end_;
  size_t blocks_left_ = 0;  // To ask for in this period.
};

}  // namespace dlvr
