#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace dlvr {

// What the kernel knows of a TCP socket's sending.
struct SendState {
  static SendState of(int socket);

  int64_t unsent_bytes = 0;
  uint64_t held_by_peer_us = 0;             // How long, in all, the peer's receive window has been full.
  uint32_t unanswered_ms = 0;               // Since the peer last acknowledged anything, if bytes are being sent again.
  int64_t sent_bytes = 0, acked_bytes = 0;  // Since the connection began. Each byte counts once.
  int64_t segment_bytes = 0;
  Duration shortest_round_trip{};
};

}  // namespace dlvr
