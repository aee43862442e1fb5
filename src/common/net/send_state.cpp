#include "common/net/send_state.h"

// The C library's tcp_info lacks these fields, and its header clashes with this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace dlvr {

SendState SendState::of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_notsent_bytes, info.tcpi_rwnd_limited, info.tcpi_retransmits > 0 ? info.tcpi_last_ack_recv : 0};
}

}  // namespace dlvr
