#include "common/net/send_state.h"

// The C library's tcp_info lacks these fields, and its header clashes with this one.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace dlvr {

SendState SendState::of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // Not tcpi_bytes_sent, which counts again what the machine's own queue has refused.
  int unacked_bytes = 0;
  ioctl(socket, SIOCOUTQ, &unacked_bytes);
  const auto acked_bytes = static_cast<int64_t>(info.tcpi_bytes_acked);
  // Bytes that cannot even leave, as from an address that the machine no longer has, count as probes. A peer whose
  // window is full is probed too, but answers each before the next.
  const bool is_trying_again = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
  return {.unsent_bytes = info.tcpi_notsent_bytes,
          .held_by_peer_us = info.tcpi_rwnd_limited,
          .unanswered_ms = is_trying_again ? info.tcpi_last_ack_recv : 0,
          .sent_bytes = acked_bytes + unacked_bytes - info.tcpi_notsent_bytes,
          .acked_bytes = acked_bytes,
          .segment_bytes = info.tcpi_snd_mss,
          .shortest_round_trip = std::chrono::microseconds(info.tcpi_min_rtt)};
}

}  // namespace dlvr
