// Times a link with rounds of padding, one after another. It does no I/O and reads no clock.
//
// An answer waits behind a round, and a client may need milliseconds for each ping in it. So a round is only as large
// as the client has just been seen to take in a moment.
#pragma once

#include <vector>

#include "gateway/api/send_meter.h"

namespace dlvr {

// A relay passes on this much at a time, and a shaper lets as much through at once.
constexpr size_t kBurstBytes = 16 << 10;

class PingProbe {
 public:
  static constexpr size_t kLeastRoundBytes = 1 << 10, kMostRoundBytes = 128 << 10;

  struct Round {
    size_t bytes;
    TcpPath path;
    Time sent, first_pong, last_pong;
  };

  // The link has carried `bytes` in at most this time.
  struct Sample {
    size_t bytes;
    Duration took;
  };

  // Rounds grow past `near_round_bytes` only where the link would stand idle for most of each round trip.
  explicit PingProbe(size_t near_round_bytes = 8 << 10) : near_round_bytes_(near_round_bytes) {}

  bool is_over() const;
  size_t next_bytes() const { return next_bytes_; }
  Duration next_time() const { return next_time_; }

  // Gives the fastest sample that ends with this round, once enough has been sent for one.
  std::optional<Sample> record(const Round& round);
  // Whether TCP's slow start could explain all the time of one of the last two rounds.
  bool is_in_slow_start() const { return timed_rounds_ < 2; }

 private:
  std::optional<Sample> fastest_sample() const;

  std::vector<Round> rounds_;
  Duration round_trip_ = Duration::max(), next_time_{};
  size_t near_round_bytes_, sent_bytes_ = 0, next_bytes_ = kLeastRoundBytes;
  int slow_rounds_ = 0, timed_rounds_ = 0;  // In a row.
};

}  // namespace dlvr
