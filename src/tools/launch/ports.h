#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <string>
#include <vector>

namespace dlvr {

// Whether nothing listens on this "host:port".
bool is_free_address(const std::string& address);

// Hands out free loopback ports that a node can come back to. They lie below the kernel's ephemeral range, so no
// outgoing connection takes one meanwhile. They come in blocks whose first port this object keeps bound, so clusters
// that start side by side never pick the same ones.
class PortPicker {
 public:
  // "127.0.0.1:port". Throws an unavailable Fault when none is left.
  std::string next_address();

 private:
  void claim_block();

  boost::asio::io_context loop_;
  std::vector<boost::asio::ip::tcp::acceptor> claims_;
  std::vector<uint16_t> free_;
};

}  // namespace dlvr
