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

  // Calls this one too.
  void add(const std::string& address);
  // The addresses that a gateway gave last.
  const std::vector<std::string>& listed() const { return listed_; }

  bool hears_any() const;
  // Why the holder is of no use. Empty if some gateway has it.
  std::string problem() const;
  // Throws an unavailable Fault.
  ConnectionPtr connection(const std::string& gateway) const;

 private:
  struct Line {
    std::string address;
    std::string name, advertised;  // Of the gateway there. Empty until they are known.
    Time next_call;
    int connecting = 0, failures = 0;
    bool is_offering = false;
    std::stop_source give_up;  // Ends the offer's handshake.
  };

  struct Kept {
    ConnectionPtr connection;
    std::string advertised;  // Empty until its gateway has told.
  };

  void keep(const ConnectionPtr& connection);
  void learn(const Incoming<wire::Gateways>& list);
  // Names and addresses are both used again, so it takes the two to tell a gateway. An empty address fits any.
  ConnectionPtr find(const std::string& gateway, const std::string& advertised) const;
  bool is_served(const Line& line) const { return find(line.name, line.advertised) != nullptr; }
  Async<> watch();
  Async<> call(Line& line);
  Async<> offer(Line& line, asio::ip::tcp::socket socket);
  void give_way_to_namesake(const Line& line);

  Endpoint& endpoint_;
  std::deque<Line> lines_;
  std::multimap<std::string, Kept> connections_;
  std::vector<std::string> listed_;
  const Line* has_namesake_ = nullptr;
  bool must_call_ = false;  // The latest connection was this holder's own.
  std::string last_failure_;
  Signal changed_;
};

}  // namespace dlvr
