// What a connection costs, how true an injected cap is, and how long an urgent message waits behind bulk.
// Both ends share one thread, so CPU times are those of sender and receiver together.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "common/net/authority.h"
#include "common/net/endpoint.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 60s;

double cpu_s() { return 1.0 * std::clock() / CLOCKS_PER_SEC; }

struct Pair {
  Pair(LinkSettings sender_link, LinkSettings receiver_link)
      : sender(loop, authority.issue({"gw", Role::gateway}), sender_link),
        receiver(loop, authority.issue({"h", Role::holder}), receiver_link),
        address(receiver.listen("127.0.0.1:0", Role::gateway)) {}

  ConnectionPtr connect() { return run_until_done(loop, sender.dial(address, Role::holder, "h")); }

  asio::io_context loop{1};
  Authority authority = Authority::create("bench");
  Endpoint sender, receiver;
  std::string address;
};

Async<> ping(ConnectionPtr connection, Lane lane, Attachment load = {}) {
  const wire::Ping message;
  co_await connection->call<wire::Ping>(message, lane, kTimeout, std::move(load));
}

template <class Step>
double cpu_us_each(int count, Step step) {
  const double began_s = cpu_s();
  for (int i = 0; i < count; ++i) step();
  return (cpu_s() - began_s) / count * 1e6;
}

void measure_costs() {
  Pair pair({}, {});
  const ConnectionPtr connection = pair.connect();
  const Attachment load = Attachment::of(std::string(8'000'000, 'x'));
  fmt::print("CPU for a handshake: {:.0f} us\n", cpu_us_each(200, [&] { pair.connect()->close(); }));
  fmt::print("CPU for a call and its reply: {:.1f} us\n",
             cpu_us_each(20'000, [&] { run_until_done(pair.loop, ping(connection, Lane::control)); }));
  fmt::print("CPU for 1 MB: {:.0f} us\n",
             cpu_us_each(100, [&] { run_until_done(pair.loop, ping(connection, Lane::bulk, load)); }) / 8);
}

// Fills the link for 2 s from `flows` connections, and pings meanwhile on the first of them and on an idle one.
void measure_under_bulk(const char* name, LinkSettings sender_link, LinkSettings receiver_link, int flows) {
  Pair pair(sender_link, receiver_link);
  const double bytes = 2 * std::max(sender_link.mbit_s, receiver_link.mbit_s) * 1e6 / 8;
  const Attachment load = Attachment::of(std::string(bytes / flows, 'x'));
  std::vector<ConnectionPtr> connections(flows + 1);
  std::ranges::generate(connections, [&] { return pair.connect(); });

  const Time began = Clock::now();
  Time ended;
  int left = flows;
  for (int i = 0; i < flows; ++i) {
    asio::co_spawn(pair.loop, ping(connections[i], Lane::bulk, load), [&](const std::exception_ptr&) {
      --left;
      ended = Clock::now();
    });
  }
  std::array<std::vector<double>, 2> waits_ms;
  for (size_t turn = 0; left > 0; ++turn) {
    run_until_done(pair.loop, sleep_for(20ms));
    const Time sent = Clock::now();
    run_until_done(pair.loop, ping(turn % 2 == 0 ? connections.front() : connections.back(), Lane::control));
    waits_ms[turn % 2].push_back(to_seconds(Clock::now() - sent) * 1e3);
  }
  for (auto& waits : waits_ms) std::ranges::sort(waits);
  fmt::print("{}: {:.1f} Mbit/s; median ping {:.1f} ms on a busy connection, {:.1f} ms on an idle one\n", name,
             bytes * 8 / 1e6 / to_seconds(ended - began), waits_ms[0][waits_ms[0].size() / 2],
             waits_ms[1].empty() ? 0 : waits_ms[1][waits_ms[1].size() / 2]);
}

}  // namespace
}  // namespace dlvr

int main() {
  using namespace dlvr;
  measure_costs();
  measure_under_bulk("sender capped at 100, 1 flow", {.mbit_s = 100}, {}, 1);
  measure_under_bulk("receiver capped at 100, 1 flow", {}, {.mbit_s = 100}, 1);
  measure_under_bulk("receiver capped at 100, 8 flows", {}, {.mbit_s = 100}, 8);
  measure_under_bulk("receiver capped at 1000, 100 flows", {}, {.mbit_s = 1000}, 100);
}
