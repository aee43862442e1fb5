#pragma once

#include <map>

#include "catalog/catalog.h"
#include "keeper/region_queue.h"
#include "node/node.h"
#include "protocol/storage.pb.h"

namespace dlvr {

// Turns planned copies and drops of regions into calls on holders.
class RegionOrders {
 public:
  // `on_failure` hears of each copy that could not be made.
  RegionOrders(Node& node, const Catalog& catalog, std::function<void(const RegionOrder&, const Fault&)> on_failure)
      : node_(node), catalog_(catalog), on_failure_(std::move(on_failure)) {}

  // Call dispatch() after adding to it.
  RegionQueue& queue() { return queue_; }
  void dispatch();

  void drop(HolderId holder, const std::vector<RegionKey>& regions);

 private:
  struct Grant {
    std::string bytes;
    Time renew_at;
  };

  Async<> run(RegionOrder order);
  Async<> carry_out(RegionOrder order);
  Async<> send_drop(HolderId holder, wire::DropData request);
  wire::BuildRegion build_request(const RegionOrder& order, const Ledger& ledger);
  wire::CopyRegion copy_request(const RegionOrder& order, const Ledger& ledger);
  const std::string& grant(const TimestepKey& of);

  Node& node_;
  const Catalog& catalog_;
  std::function<void(const RegionOrder&, const Fault&)> on_failure_;
  RegionQueue queue_;
  std::map<TimestepKey, Grant> grants_;
};

}  // namespace dlvr
