#include "common/net/address.h"

#include <boost/asio/ip/address.hpp>
#include <fmt/core.h>

#include <charconv>

#include "common/base/fault.h"

namespace dlvr {

HostPort HostPort::parse(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view digits = colon == std::string_view::npos ? "" : address.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (host.empty() || error != std::errc() || end != digits.end()) {
    throw Fault(FaultKind::bad_input, "bad_address", fmt::format("'{}' is not of the form host:port", address));
  }
  return {std::string(host), port};
}

std::string HostPort::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool HostPort::is_loopback() const {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

}  // namespace dlvr
