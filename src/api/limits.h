// What a gateway accepts from its clients. docs/api.md states these.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/time.h"

namespace dlvr {

constexpr size_t kMaxHeaderBytes = 16 << 10;
constexpr size_t kMaxRequestBytes = 256 << 10;  // One frame's request.
constexpr size_t kMaxBodyBytes = 4 << 20;       // Any other body but a block.
constexpr size_t kMaxBlockBytes = size_t{4} * 272 * 272 * 272;

constexpr int kMaxConnections = 4096;
constexpr int kMaxRefusedConnections = 1024;             // So many more get a refusal, and the rest are just closed.
constexpr int kMaxStrangers = 1024;                      // Connections from one address that have shown no token yet.
constexpr size_t kMaxUploadBytesHeld = size_t{1} << 30;  // Further uploads wait.
static_assert(kMaxUploadBytesHeld >= kMaxBlockBytes);

// For each user, on each gateway.
constexpr int kMaxUserConnections = 128;
constexpr int kMaxUserStreams = 16;  // WebSockets, and POSTs that wait for a frame.
constexpr double kUserFramesPerS = 60, kUserCallsPerS = 1000;
constexpr double kBurstS = 2;  // How much of a rate can be saved up.

constexpr Duration kStallTimeout = std::chrono::seconds(20);  // For a first header, or progress in a body.
constexpr Duration kIdleTimeout = std::chrono::seconds(120);

}  // namespace dlvr
