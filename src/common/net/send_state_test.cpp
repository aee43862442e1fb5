#include "common/net/send_state.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <thread>

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

enum Outcome { kNoticed, kUnnoticed, kNoNamespace };

bool set_loopback(int socket, short flags) {
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_flags = flags;
  return ioctl(socket, SIOCSIFFLAGS, &request) == 0;
}

// For a process of its own, which it moves into a private network.
Outcome send_without_a_route() {
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return kNoNamespace;
  boost::asio::io_context loop;
  tcp::socket socket(loop, tcp::v4());
  if (!set_loopback(socket.native_handle(), IFF_UP)) return kNoNamespace;
  const tcp::acceptor peer(loop, {boost::asio::ip::address_v4::loopback(), 0});
  socket.connect(peer.local_endpoint());
  set_loopback(socket.native_handle(), 0);
  socket.send(boost::asio::buffer("heartbeat"));
  for (const Time give_up = Clock::now() + 60s; Clock::now() < give_up; std::this_thread::sleep_for(10ms)) {
    if (SendState::of(socket.native_handle()).unanswered_ms > 0) return kNoticed;
  }
  return kUnnoticed;
}

TEST(SendState, BytesThatCannotLeaveTheMachineAreUnanswered) {
  const pid_t child = fork();
  if (child == 0) _exit(send_without_a_route());
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFEXITED(status));
  if (WEXITSTATUS(status) == kNoNamespace) GTEST_SKIP() << "this system allows no private network";
  EXPECT_EQ(WEXITSTATUS(status), kNoticed);
}

}  // namespace
}  // namespace dlvr
