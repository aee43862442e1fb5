#include "common/http/url.h"

#include <boost/asio/ip/address.hpp>
#include <fmt/core.h>

#include <charconv>
#include <regex>

#include "common/base/fault.h"

namespace dlvr {

Url::Url(const std::string& text) {
  static const std::regex pattern(
      R"(http(s?)://((?:\[([0-9a-fA-F:.]+)\]|([\w.-]+))(?::(\d{1,5}))?)((?:/[\w.~%@:+=,-]+)*)/?)");
  std::smatch parts;
  if (text.size() > 300 || !std::regex_match(text, parts, pattern)) {
    throw Fault(FaultKind::bad_input, "bad_url", "a gateway's URL looks like https://HOST:PORT or https://HOST/PATH");
  }
  secure = parts[1].length() > 0;
  authority = parts[2];
  prefix = parts[6];
  host = parts[3].matched ? parts[3] : parts[4];
  port = parts[5].matched ? parts[5].str() : secure ? "443" : "80";
}

bool Url::is_loopback() const {
  boost::system::error_code is_name;
  const auto address = boost::asio::ip::make_address(host, is_name);
  return is_name ? host == "localhost" : address.is_loopback();
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char c : text) {
    encoded += std::isalnum(c) || c == '-' || c == '_' || c == '.' ? std::string(1, c) : fmt::format("%{:02X}", c);
  }
  return encoded;
}

std::string percent_decode(std::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    unsigned char c = text[at];
    if (c == '%') {
      const char* digits = text.data() + at + 1;
      if (at + 3 > text.size() || std::from_chars(digits, digits + 2, c, 16).ptr != digits + 2) {
        throw Fault(FaultKind::bad_input, "bad_url", "the path has a % without two hex digits");
      }
      at += 2;
    }
    decoded += static_cast<char>(c);
  }
  return decoded;
}

}  // namespace dlvr
