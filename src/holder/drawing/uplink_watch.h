#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/container/flat_set.hpp>

#include <map>

#include "common/net/endpoint.h"
#include "holder/drawing/draw_threads.h"

namespace dlvr {

// Keeps a holder's queue informed of its link, and probes the link while no results measure it.
class UplinkWatch {
 public:
  UplinkWatch(Endpoint& endpoint, DrawThreads& draw_threads);

  // Results for `requester` leave by this connection, until it closes.
  void add(Requester requester, const ConnectionPtr& connection);

  // Results have been handed to that connection.
  void note_sent(Requester requester) { sending_.insert(requester); }
  // Call it before the queue decides anything, and after sending.
  void update();
  // Calls off what is left of a probe, since results are to come.
  void make_way();

  size_t unsent_bytes() const;

 private:
  struct Outlet {
    ConnectionPtr connection;
    size_t unsent_bytes = 0;  // When it was last looked at,
    Time last_moved;          // and when that was last found to have fallen.
  };

  Async<> keep_probing();
  void probe(Requester requester);

  Endpoint& endpoint_;
  DrawThreads& draw_threads_;
  std::map<Requester, Outlet> outlets_;
  boost::container::flat_set<Requester> sending_;  // The outlets that may have unsent bytes.
  asio::steady_timer timer_;
  bool timer_set_ = false;
  std::weak_ptr<Connection> probed_;
};

}  // namespace dlvr
