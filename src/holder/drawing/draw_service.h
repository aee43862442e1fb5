#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>

#include <map>

#include "common/node/node.h"
#include "common/protocol/report_wire.h"
#include "holder/drawing/shared_cores.h"
#include "holder/drawing/uplink_watch.h"
#include "holder/lending/borrower.h"
#include "holder/lending/own_tiles.h"
#include "holder/queue/load_news.h"
#include "holder/store/memory_limiter.h"

namespace dlvr {

// A holder's side of frames: takes gateways' orders and cancels, and sends them partial images and heartbeats.
class DrawService {
 public:
  DrawService(Node& node, Store& store);

  // See DrawThreads::give_way.
  void give_way() { draw_threads_.give_way(); }
  SharedCores& shared_cores() { return shared_cores_; }
  double cores() { return draw_threads_.cores(); }
  HolderLoad load();

 private:
  struct Gateway {
    ConnectionPtr connection;
    OrderDecoder decoder;
    Time last_told;
    BrickLists bricks;
    Time read_costs_due;
    uint64_t orders_taken = 0;

    wire::Load with_receipt(wire::Load load) const {
      load.set_orders_taken(orders_taken);
      return load;
    }
  };

  // A load as it is sent.
  struct Told {
    explicit Told(HolderLoad now);
    HolderLoad measured;
    wire::Load load;  // Without its read costs.
    std::shared_ptr<const LargeBricks> bricks;
  };

  static void tell_bricks(Gateway& gateway, const Told& told);
  static void tell_load(Gateway& gateway, const Told& told);
  void add_routes(Router& router);
  void add_metrics(Metrics& metrics);
  void welcome(const ConnectionPtr& connection);
  void take_order(const ConnectionPtr& from, const wire::Order& message);
  void review_soon(Duration pause, Requester first);
  void review_orders(Requester first);
  Async<> confirm_orders(Requester requester);
  Async<> borrow_for(std::shared_ptr<Job> job);
  void decline_late();
  void cancel(const ConnectionPtr& from, const wire::Cancel& message);
  void warm(std::vector<RegionKey> regions);
  void send_answers_soon();
  Async<> await_answers();
  void send_answers();
  Async<void> beat();

  Node& node_;
  Store& store_;
  SharedCores shared_cores_;
  std::map<Requester, Gateway> gateways_;
  LoadNews news_;
  bool review_due_ = false;
  asio::steady_timer review_timer_{node_.loop()};
  std::atomic<bool> answers_posted_ = false;
  // Unlike a post, it takes no lock that a drawing thread could be holding when it loses its core.
  asio::posix::stream_descriptor answers_bell_;
  BrickCache brick_cache_;
  BrickReader bricks_{store_, brick_cache_, is_short_of_memory(node_.config())};
  Throttle throttle_;
  DrawThreads draw_threads_;
  UplinkWatch uplink_;
  BorrowedTiles borrowed_{brick_cache_};
  LendingService lending_{node_, borrowed_, own_tiles(store_, std::bind_front(&BrickReader::tiles_for, &bricks_)),
                          [this] { throttle_.pace(std::chrono::milliseconds(50)); }};
  Borrower borrower_{node_.endpoint(), borrowed_, lending_,
                     static_cast<size_t>(node_.config().holder.drawing_mb) << 20};
};

}  // namespace dlvr
