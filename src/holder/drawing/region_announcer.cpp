#include "holder/drawing/region_announcer.h"

#include <boost/asio/post.hpp>

#include "common/protocol/region_wire.h"

namespace dlvr {

RegionAnnouncer::RegionAnnouncer(Node& node, Store& store) {
  node.router().on<wire::KnownRegions>(Role::gateway, [this, &store](const Incoming<wire::KnownRegions>& known) {
    known.from->send(answer_to(known.message, store.regions()));
    if (gateways_.insert(known.from).second) known.from->on_close([this, from = known.from] { gateways_.erase(from); });
  });
  store.listen([this, &node](const StoreChange& change) {
    if (change.regions_added.empty() && change.regions_removed.empty()) return;
    asio::post(node.loop(), [this, message = announcement_of(change.regions_added, change.regions_removed)] {
      for (const ConnectionPtr& gateway : gateways_) gateway->send(message);
    });
  });
}

}  // namespace dlvr
