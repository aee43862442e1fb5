// What the API makes of a call's headers.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace dlvr {

// Of a call's header, and likewise of a chunk's header or of the trailers.
constexpr size_t kMaxHeaderBytes = 16 << 10;

// From "Authorization: Bearer TOKEN", or else the last subprotocol that a browser offers. Throws if there is none.
std::string token_of(std::string_view authorization, std::string_view subprotocols);

// The subprotocol to answer with: the first on offer, if any.
std::string chosen_subprotocol(std::string_view subprotocols);

// Whether a browser's call comes from a page of this gateway, by whatever name it was reached, or of another one.
bool is_gateway_origin(std::string_view origin, std::string_view host, std::span<const std::string> gateways);

// Lets the viewer load and call nothing but the gateways.
std::string content_security_policy(std::span<const std::string> gateways);

}  // namespace dlvr
