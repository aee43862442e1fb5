#include "common/net/resolve.h"

#include <boost/asio/posix/stream_descriptor.hpp>
#include <fcntl.h>
#include <sys/eventfd.h>

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

namespace dlvr {
namespace {

using asio::ip::tcp;

int checked_descriptor(int descriptor) {
  if (descriptor < 0) throw boost::system::system_error(errno, boost::system::system_category());
  return descriptor;
}

// Its thread may outlive every loop that waits for it, so it signals through a descriptor.
struct LookUp {
  ~LookUp() { close(finished_signal); }

  int finished_signal = checked_descriptor(eventfd(0, EFD_CLOEXEC));
  std::atomic<bool> finished = false;
  tcp::resolver::results_type results;
  boost::system::error_code error;
};

// Callers share a look-up that is under way, so a silent name costs one thread.
std::shared_ptr<LookUp> look_up(const std::string& host) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<LookUp>> latest;
  const std::lock_guard lock(mutex);
  std::shared_ptr<LookUp> state = latest[host].lock();
  if (state && !state->finished) return state;
  latest[host] = state = std::make_shared<LookUp>();
  std::thread([state, host] {
    asio::io_context unused;
    state->results = tcp::resolver(unused).resolve(host, "0", state->error);
    state->finished = true;
    eventfd_write(state->finished_signal, 1);
  }).detach();
  return state;
}

}  // namespace

Async<std::vector<tcp::endpoint>> resolve_host(HostPort where) {
  std::vector<tcp::endpoint> endpoints;
  boost::system::error_code not_an_ip;
  if (const auto address = asio::ip::make_address(where.host, not_an_ip); !not_an_ip) {
    endpoints.emplace_back(address, where.port);
    co_return endpoints;
  }
  const std::shared_ptr<LookUp> state = look_up(where.host);
  const auto loop = co_await asio::this_coro::executor;
  asio::posix::stream_descriptor signal(loop, checked_descriptor(fcntl(state->finished_signal, F_DUPFD_CLOEXEC, 0)));
  while (!state->finished) co_await signal.async_wait(asio::posix::descriptor_base::wait_read, asio::use_awaitable);
  if (state->error) throw boost::system::system_error(state->error);
  for (const auto& entry : state->results) endpoints.emplace_back(entry.endpoint().address(), where.port);
  co_return endpoints;
}

}  // namespace dlvr
