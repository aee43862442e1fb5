// How a client states its link to a gateway.
#pragma once

#include <cstddef>
#include <string_view>

namespace dlvr {

constexpr std::string_view kLinkMbitHeader = "Dlvr-Link-Mbit", kLinkRoundTripHeader = "Dlvr-Link-Rtt-Ms";

// Of GET /v1/filler/BYTES, by which it measures the link.
constexpr size_t kMostFillerBytes = 1 << 20;

}  // namespace dlvr
