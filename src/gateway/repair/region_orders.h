#pragma once

#include "gateway/cluster/context.h"
#include "gateway/placement/region_queue.h"

namespace dlvr {

// Turns planned copies and drops of regions into calls on holders.
class RegionOrders {
 public:
  // `on_failure` hears of each copy that could not be made.
  RegionOrders(Context& context, std::function<void(const RegionOrder&, const Fault&)> on_failure)
      : context_(context), on_failure_(std::move(on_failure)) {}

  // Call dispatch() after adding to it.
  RegionQueue& queue() { return queue_; }
  void dispatch();

  // The holder stops offering them at once, and deletes them after `notice`.
  void drop(HolderId holder, const std::vector<RegionKey>& regions, Duration notice);

 private:
  Async<> run(RegionOrder order);
  Async<> carry_out(RegionOrder order);
  Async<> send_drop(HolderId holder, wire::DropData request);
  wire::BuildRegion build_request(const RegionOrder& order, const BlockTable& block_table);
  wire::CopyRegion copy_request(const RegionOrder& order, const BlockTable& block_table);

  Context& context_;
  std::function<void(const RegionOrder&, const Fault&)> on_failure_;
  RegionQueue queue_;
};

}  // namespace dlvr
