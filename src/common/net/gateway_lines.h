#pragma once

#include <deque>
#include <map>

#include "common/net/concurrency.h"
#include "common/net/endpoint.h"

namespace dlvr {

// A holder's connections to gateways. It calls each gateway that it has none with, and offers it that connection. So it
// needs no open port, may change its address, and is back as soon as its link is. Either way the endpoint's on_accept()
// tells of the connection that the gateway uses.
class GatewayLines {
 public:
  // Those gateways name the others.
  GatewayLines(Endpoint& endpoint, const std::vector<std::string>& addresses);

  bool hears_any() const;
  // Why the holder is of no use. Empty if some gateway has it.
  std::string problem() const;
  // Throws an unavailable Fault.
  ConnectionPtr connection(const std::string& gateway) const;

 private:
  struct Line {
    std::string address, name;  // The name is empty until it is known.
    Time next_call;
    int connecting = 0, failures = 0;
    bool is_offering = false;
    std::stop_source give_up;  // Ends the offer's handshake.
  };

  void keep(const ConnectionPtr& connection);
  void learn(const wire::Place& gateway);
  ConnectionPtr find(const std::string& gateway) const;
  Async<> watch();
  Async<> call(Line& line);
  Async<> offer(Line& line, asio::ip::tcp::socket socket);
  void give_way_to_namesake(const Line& line);

  Endpoint& endpoint_;
  std::deque<Line> lines_;
  std::multimap<std::string, ConnectionPtr> connections_;
  const Line* has_namesake_ = nullptr;
  bool must_call_ = false;  // The latest connection was this holder's own.
  std::string last_failure_;
  Signal changed_;
};

}  // namespace dlvr
