#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace dlvr {

// Addresses are passed around as text: "host:port", or "[v6]:port".
struct HostPort {
  // Throws a Fault if the text has another form.
  static HostPort parse(std::string_view address);

  std::string to_string() const;
  bool is_loopback() const;

  std::string host;
  uint16_t port = 0;
};

}  // namespace dlvr
