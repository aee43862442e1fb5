#include "common/net/resolve.h"

#include <boost/asio/experimental/awaitable_operators.hpp>
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>

namespace {

constexpr std::string_view kSilentName = "silent.invalid";
std::atomic<bool> silence_ends = false;
std::atomic<int> silent_look_ups = 0;

}  // namespace

// Takes the place of the C library's, so that one name gets no answer.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** results) {
  if (host == nullptr || host != kSilentName) {
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, results);
  }
  ++silent_look_ups;
  silence_ends.wait(false);
  return EAI_AGAIN;
}

namespace dlvr {
namespace {

Async<bool> gives_up_on(HostPort where) {
  using namespace asio::experimental::awaitable_operators;
  const auto first = co_await (resolve_host(where) || sleep_for(std::chrono::milliseconds(20)));
  co_return first.index() == 1;
}

TEST(Resolve, ASilentNameHoldsUpNoOther) {
  asio::io_context loop;
  const HostPort silent{std::string(kSilentName), 1};
  for (int waits = 0; waits < 3 || silent_look_ups == 0; ++waits)
    ASSERT_TRUE(run_until_done(loop, gives_up_on(silent)));
  const auto endpoints = run_until_done(loop, resolve_host({"localhost", 7400}));
  EXPECT_TRUE(endpoints.at(0).address().is_loopback());
  EXPECT_EQ(endpoints.at(0).port(), 7400);
  EXPECT_EQ(silent_look_ups, 1);

  silence_ends = true;
  silence_ends.notify_all();
  EXPECT_THROW(run_until_done(loop, resolve_host(silent)), boost::system::system_error);
}

}  // namespace
}  // namespace dlvr
