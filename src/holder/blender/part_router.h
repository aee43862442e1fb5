#pragma once

#include <map>
#include <set>

#include "holder/blender/band_service.h"

namespace dlvr {

// Sends a holder's results to the owners of their bands, where a gateway has asked for that.
class PartRouter {
 public:
  PartRouter(Node& node, BandService& own_bands);

  // If it sends the result's stripes away, it leaves a PartReference in their place.
  void divert(const ConnectionPtr& gateway, TaskResult& result);

 private:
  struct Part {
    size_t band = 0;
    PartId id = 0;
    Attachment packed;
  };

  struct Frame {
    wire::Routes routes;
    std::set<TaskId> tasks;
    std::vector<Part> sent;  // In case a band changes owner.
    Time expires;
  };

  struct Gateway {
    wire::Blenders blenders;
    std::map<FrameId, Frame> frames;
  };

  Gateway& gateway_at(const ConnectionPtr& connection);
  void take_routes(const ConnectionPtr& from, wire::Routes routes);
  bool can_reach(const std::string& owner) const;
  void send(const ConnectionPtr& gateway, const wire::Routes& routes, const Part& part);
  Async<> keep_dialling();
  Async<> dial(std::string name, std::string address);

  Node& node_;
  BandService& own_bands_;
  std::map<ConnectionPtr, Gateway> gateways_;
  std::map<std::string, ConnectionPtr> blenders_;  // By name. Null while it is being dialled.
  bool is_dialling_ = false;
};

}  // namespace dlvr
