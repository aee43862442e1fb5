#include "common/http/headers.h"

#include <boost/algorithm/string.hpp>

#include <algorithm>

#include "common/base/fault.h"
#include "common/http/url.h"

namespace dlvr {

std::string token_of(std::string_view authorization, std::string_view subprotocols) {
  constexpr std::string_view kScheme = "Bearer ";
  std::string token(boost::istarts_with(authorization, kScheme) ? authorization.substr(kScheme.size())
                                                                : subprotocols.substr(subprotocols.rfind(',') + 1));
  boost::trim(token);
  if (token.empty()) {
    throw Fault(FaultKind::unauthenticated, "no_token", "this call needs the header \"Authorization: Bearer TOKEN\"");
  }
  return token;
}

std::string chosen_subprotocol(std::string_view subprotocols) {
  return boost::trim_copy(std::string(subprotocols.substr(0, subprotocols.find(','))));
}

bool is_gateway_origin(std::string_view origin, std::string_view host, std::span<const std::string> gateways) {
  try {
    const Url page{std::string(origin)};
    return page.authority == host || std::ranges::any_of(gateways, [&](const std::string& text) {
             const Url gateway(text);
             return gateway.secure == page.secure && boost::iequals(gateway.host, page.host) &&
                    gateway.port == page.port;
           });
  } catch (const Fault&) {
    return false;
  }
}

std::string content_security_policy(std::span<const std::string> gateways) {
  std::string policy = "default-src 'self'; img-src 'self' blob:; frame-ancestors 'none'; base-uri 'none'; ";
  policy += "connect-src 'self'";
  for (const std::string& url : gateways) policy += " " + url + " " + boost::replace_first_copy(url, "http", "ws");
  return policy;
}

}  // namespace dlvr
