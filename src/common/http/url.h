#pragma once

#include <string>
#include <string_view>

namespace dlvr {

// A gateway's address: "http://host:port" or "https://host:port", with a path if a proxy serves it under one.
struct Url {
  // Throws a bad_input Fault.
  explicit Url(const std::string& text);

  bool is_loopback() const;

  bool secure = false;
  std::string host, port;  // An IPv6 host has no brackets.
  std::string authority;   // For the Host header.
  std::string prefix;      // Goes before each call's path. It does not end in a slash.
};

// Makes text safe as one segment of a path.
std::string percent_encode(std::string_view text);

// Throws a bad_input Fault.
std::string percent_decode(std::string_view text);

}  // namespace dlvr
