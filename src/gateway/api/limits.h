// What a gateway accepts from its clients. docs/api.md states these.
#pragma once

#include <chrono>
#include <cstddef>

#include "common/base/time.h"
#include "common/http/headers.h"

namespace dlvr {

constexpr size_t kMaxRequestBytes = 256 << 10;  // One frame's request.
constexpr size_t kMaxBodyBytes = 4 << 20;       // Any other body but a block.
constexpr size_t kMaxBlockBytes = size_t{4} * 272 * 272 * 272;

constexpr int kMaxConnections = 4096;
constexpr int kMaxRefusedConnections = 1024;  // So many more get a refusal, and the rest are just closed.
constexpr int kMaxAnonymous = 1024;           // Connections from one address that have shown no token yet.

// Of blocks being uploaded or read. One user gets at most as much as is left for the others, and further calls wait.
constexpr size_t kMaxBlockBytesHeld = size_t{1} << 30;
// The same for the blocks that holders are cutting boxes out of.
constexpr size_t kMaxBlockBytesBeingCut = size_t{8} << 30;
// Of pictures and other answers that wait for their clients to read them. One user gets at most as much as is left for
// the others, but always the second, or one answer.
constexpr size_t kMaxUnreadBytes = size_t{1} << 30, kLeastUserUnreadBytes = 32 << 20;
// Reductions that run at once. Further ones wait.
constexpr size_t kMaxReductions = 32, kMaxUserReductions = 4;
// A longer line of an answer is paced and counted as a block is.
constexpr size_t kLargeLineBytes = 256 << 10;
constexpr Duration kLongestWaitForRoom = std::chrono::seconds(45);
// A block that moves more slowly than this, for so long, loses its room if another user waits.
constexpr double kSlowestBlockBytesPerS = 64e3;
constexpr Duration kSlowBlockPatience = std::chrono::seconds(10);

// For each token, on each gateway.
constexpr int kMaxUserConnections = 128;
constexpr int kMaxUserStreams = 16;  // WebSockets, and POSTs that wait for a frame.
constexpr double kUserFramesPerS = 60, kUserCallsPerS = 1000;
constexpr double kBurstS = 2;  // How much of a rate can be saved up.
// Of bodies, messages and answers, other than blocks, frames and filler. A burst is parsed well within a refusal's
// time.
constexpr double kUserBytesPerS = 8 << 20, kBytesBurstS = 0.25;
// Filler has a rate of its own, so that measuring a link never costs the frame that it is measured for.
constexpr double kUserFillerBytesPerS = 8 << 20;
// Refused calls count too. A user who is this much further past a rate is not read from until it has caught up.
constexpr double kOverdraftS = 1;

constexpr Duration kLongestCall = std::chrono::seconds(60);   // See deadline.h.
constexpr Duration kStallTimeout = std::chrono::seconds(20);  // For a first header, or progress in a body.
constexpr Duration kIdleTimeout = std::chrono::seconds(120);

}  // namespace dlvr
