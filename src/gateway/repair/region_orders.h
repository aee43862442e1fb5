#pragma once

#include "common/volume/region_map.h"
#include "gateway/cluster/context.h"
#include "gateway/placement/region_queue.h"

namespace dlvr {

// Turns planned copies and drops of regions into calls on holders.
class RegionOrders {
 public:
  // `on_failure` hears of each copy that could not be made.
  RegionOrders(Context& context, int part_copies, std::function<void(const RegionOrder&, const Fault&)> on_failure);

  // Call dispatch() after adding to it.
  RegionQueue& queue() { return queue_; }
  void dispatch();

  // Each holder stops offering its copies at once, and deletes them after `notice`. They must be in order of holder.
  Async<> drop(RegionSetKey set, std::vector<std::pair<BlockId, HolderId>> copies, Duration notice);

 private:
  Async<> keep_dispatching();
  Async<> run(RegionOrder order);
  Async<> carry_out(RegionOrder order);
  Async<> send_drop(HolderId holder, wire::DropData request);
  wire::BuildRegion build_request(const RegionOrder& order, const BlockTable& block_table);
  wire::CopyRegion copy_request(const RegionOrder& order, const BlockTable& block_table);

  Context& context_;
  const int part_copies_;
  std::function<void(const RegionOrder&, const Fault&)> on_failure_;
  RegionQueue queue_;
  bool must_dispatch_ = false;
  Signal changed_;
};

}  // namespace dlvr
