// How fast answers reach one client, and all clients together. Neither reads a clock.
#pragma once

#include <boost/asio/ip/address.hpp>

#include <deque>
#include <map>
#include <optional>

#include "common/base/time.h"

namespace dlvr {

// The slowest link on which frames are promised in time, less TCP's and TLS's own share of it.
constexpr double kSlowestBytesPerS = 0.95 * 5e6 / 8;

// What the kernel knows of a TCP connection.
struct TcpPath {
  Duration round_trip{};
  size_t window_bytes = 1;
};

// How long TCP's slow start holds `bytes` back.
Duration slow_start_time(size_t bytes, const TcpPath& path);

// One client's link.
class SendMeter {
 public:
  void record(size_t bytes, Duration took, Time now);

  // The median byte's rate of the last few answers, or the last one's while it is fresh and slower. So one stall does
  // not count for long, and a link that narrows counts at once.
  std::optional<double> bytes_per_s(Time now) const;

 private:
  struct Sample {
    size_t bytes;
    double bytes_per_s;
    Time at;
  };

  std::deque<Sample> samples_;
};

// The gateway's own link. It shows only as the limit, when different clients in a row are slower than they used to be.
// A client is an address, since the tabs, threads and colleagues behind one slow each other down.
// Several addresses can share a link too, so the limit holds only for clients that have shown no more.
class SharedSendMeter {
 public:
  double written() const { return written_; }

  // An answer has left. `written_before` is what written() gave when it began.
  void record(const boost::asio::ip::address& client, size_t bytes, double written_before, Duration took,
              Duration expected, Time now);
  // Infinite unless it has lately been a limit.
  double bytes_per_s(Time now) const;
  // The same, but infinite for a client that may be beyond that limit's reach.
  double bytes_per_s_for(const boost::asio::ip::address& client, double own_bytes_per_s, Time now) const;

 private:
  void limit_to(double rate, Time now);

  double written_ = 0, limit_ = 0;
  std::optional<boost::asio::ip::address> slow_client_;
  std::map<boost::asio::ip::address, Time> slowed_;  // When each was last slower than it used to be.
  std::optional<Time> limited_;
};

}  // namespace dlvr
