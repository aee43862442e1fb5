#include "tools/launch/ports.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <random>

#include "common/base/fault.h"
#include "common/net/address.h"

namespace dlvr {
namespace {

using boost::asio::ip::tcp;

constexpr int kFirstPort = 10240;
constexpr int kEphemeralPort = 32768;
constexpr int kBlockPorts = 32;

std::optional<tcp::acceptor> try_listen(boost::asio::io_context& loop, int port) {
  try {
    return tcp::acceptor(loop, {boost::asio::ip::address_v4::loopback(), static_cast<uint16_t>(port)});
  } catch (const boost::system::system_error&) {
    return std::nullopt;
  }
}

}  // namespace

bool is_free_address(const std::string& address) {
  const HostPort where = HostPort::parse(address);
  boost::asio::io_context loop;
  const tcp::endpoint endpoint = *tcp::resolver(loop).resolve(where.host, std::to_string(where.port)).begin();
  tcp::acceptor acceptor(loop, endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  boost::system::error_code failure;
  return acceptor.bind(endpoint, failure) != boost::asio::error::address_in_use;
}

std::string PortPicker::next_address() {
  if (free_.empty()) claim_block();
  const uint16_t port = free_.back();
  free_.pop_back();
  return "127.0.0.1:" + std::to_string(port);
}

void PortPicker::claim_block() {
  // In random order, so that a stopped cluster's ports are seldom taken.
  std::vector<int> blocks((kEphemeralPort - kFirstPort) / kBlockPorts);
  std::iota(blocks.begin(), blocks.end(), 0);
  std::shuffle(blocks.begin(), blocks.end(), std::mt19937(std::random_device()()));
  for (const int block : blocks) {
    const int first = kFirstPort + block * kBlockPorts;
    auto claim = try_listen(loop_, first);
    std::vector<uint16_t> ports(kBlockPorts - 1);
    std::iota(ports.rbegin(), ports.rend(), first + 1);
    if (!claim || !std::ranges::all_of(ports, [&](int port) { return try_listen(loop_, port).has_value(); })) continue;
    claims_.push_back(std::move(*claim));
    free_ = std::move(ports);
    return;
  }
  throw Fault(FaultKind::unavailable, "no_ports", "there are not enough free ports");
}

}  // namespace dlvr
