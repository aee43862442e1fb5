// Writes to a WebSocket, and measures its link from end to end. The kernel sees only as far as the nearest tunnel or
// proxy, but every client answers pings: so each large write goes between two, and their answers time it.
#pragma once

#include <boost/beast/websocket.hpp>

#include <deque>

#include "common/protocol/frame.h"
#include "gateway/api/caller.h"
#include "gateway/api/padded_stream.h"
#include "gateway/api/ping_probe.h"

namespace dlvr {

using WebSocket = boost::beast::websocket::stream<PaddedStream<Caller::Stream>, false>;

// One send or probe at a time.
class StreamWriter {
 public:
  // `on_probe_wanted` runs when wants_probe() may have become true.
  StreamWriter(Caller& caller, WebSocket& socket, std::function<void()> on_probe_wanted);

  Async<> send(std::string bytes, bool binary);
  // A simple client reads only while it waits for an answer. So a pong that follows a request may have waited for it.
  void note_request();

  // Until frames do it, the link is timed with rounds of pings. Unasked pongs would be cheaper, but simple clients take
  // them for messages.
  bool wants_probe() const { return probe_ && transfers_.empty(); }
  Async<> probe();
  // A client that is thought too slow gets refusals, which would never correct the thought.
  void doubt();
  // Whether the link seems narrow by a probe alone, which may have met a busy client or the gateway's own traffic.
  bool owes_probe() const;
  void probe_again();

  // Waits a moment for a probe, if the request could be refused for what is not known of the link.
  Async<> await_probe(const FrameRequest& request, Time arrived);

 private:
  struct Transfer {
    uint64_t number = 0;
    size_t bytes = 0;
    bool is_probe = false;
    bool is_queued = false;  // Behind other bytes, so `sent` is only a forecast.
    Time begun, sent;
    TcpPath path;
    Duration lost_before{};  // By the gateway's stalls.
    std::optional<Time> first_pong;
    std::optional<Time> written;  // When the kernel had all of it.
    bool is_behind_request = false;
  };

  // Writes them between two pings, of which `bytes` are timed.
  Async<> write_timed(std::string frames, size_t bytes, bool is_probe);
  void take_pong(std::string_view payload);
  bool left_early(const Transfer& transfer, Time first_pong) const;
  bool is_spoilt(const Transfer& transfer, Time now);
  void finish_frame(const Transfer& transfer, Time now);
  void finish_round(const Transfer& transfer, Time now);

  Caller& caller_;
  WebSocket& socket_;
  std::function<void()> on_probe_wanted_;
  std::deque<Transfer> transfers_;  // Whose last pong has not come.
  uint64_t pings_ = 0;
  bool has_frame_after_pings_ = false;  // So their pongs do not show that the link is free.
  std::optional<PingProbe> probe_{std::in_place};
  bool is_probe_spoilt_ = false;
  int repeats_ = 0;
  Time doubted_, probed_again_;
};

}  // namespace dlvr
