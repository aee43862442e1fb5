#pragma once

#include <map>

#include "holder/workshop.h"
#include "node/node.h"
#include "protocol/work_wire.h"
#include "queue/load_news.h"

namespace dlvr {

// A holder's side of frames: takes gateways' orders and cancels, and sends them partial images, heartbeats and news of
// its regions.
class DrawService {
 public:
  DrawService(Node& node, Store& store);

  // See Workshop::give_way.
  void give_way() { workshop_.give_way(); }
  HolderLoad load();

 private:
  struct Gateway {
    ConnectionPtr connection;
    OrderDecoder decoder;
    Time last_told;
  };

  void add_routes(Router& router);
  void add_metrics(Metrics& metrics);
  void welcome(const ConnectionPtr& connection);
  void take_order(const ConnectionPtr& from, const wire::Order& message);
  void cancel(const ConnectionPtr& from, const wire::Cancel& message);
  void announce(const StoreChange& change);
  void warm(std::span<const RegionKey> regions);
  void send_answers_soon();
  void send_answers();
  Async<void> beat();

  Node& node_;
  Store& store_;
  std::map<Requester, Gateway> gateways_;
  LoadNews news_;
  std::atomic<bool> answers_posted_ = false;
  Shelf shelf_;
  BrickReader bricks_{store_, shelf_};
  Throttle throttle_;
  Workshop workshop_;
};

}  // namespace dlvr
