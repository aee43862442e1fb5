#include "quorum/survey.h"

#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/thread_pool.hpp>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/fault.h"
#include "net/endpoint.h"
#include "net/parallel.h"
#include "net/tcp.h"
#include "protocol/quorum.pb.h"
#include "quorum/etcd.h"
#include "quorum/wal.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kPause = 200ms;
constexpr Duration kPortPatience = 10s;
constexpr Duration kReportEvery = 10s;

class Survey {
 public:
  Survey(const NodeConfig& config, Endpoint& endpoint)
      : config_(config),
        endpoint_(endpoint),
        self_{config.name, MemberState::waiting, last_log_position(etcd_dir(config))},
        others_(configured_members(config)),
        threads_(others_.size()) {
    std::erase_if(others_, [&](const EtcdMember& member) { return member.name == config.name; });
    endpoint.router().serve<wire::AskLogPosition, wire::LogPosition>(Role::catalog,
                                                                     [this](auto /*ask*/) { return tell_position(); });
    endpoint.listen(own_peer_listen(config), Role::catalog);
  }

  Async<std::optional<std::string>> run() {
    std::vector<MemberState> states(others_.size());
    const auto probe_one = [&](size_t i) -> Async<> { states[i] = co_await probe(others_[i]); };
    // The wait for the absent begins only when there are enough members to go on without them.
    Time began = Clock::now();
    for (Time reported = began;; co_await sleep_for(kPause)) {
      co_await for_each_index(others_.size(), others_.size(), probe_one);
      if (quorum_address_) co_return quorum_address_;
      const Time now = Clock::now();
      const size_t absent = std::ranges::count(states, MemberState::absent, &MemberState::kind);
      if (2 * absent > others_.size()) began = now;
      if (may_start_from_own_disk(self_, states, now - began)) co_return std::nullopt;
      if (now - reported < kReportEvery) continue;
      reported = now;
      spdlog::warn("waiting for a quorum: {} of the other members are absent, and this one's log ends at {}", absent,
                   self_.position.index);
    }
  }

 private:
  Async<Parcel<wire::LogPosition>> tell_position() const {
    Parcel<wire::LogPosition> reply;
    reply.message.set_term(self_.position.term);
    reply.message.set_index(self_.position.index);
    co_return reply;
  }

  Async<std::optional<LogPosition>> ask_position(const EtcdMember& member) {
    try {
      const wire::AskLogPosition ask;
      const auto peer = co_await endpoint_.dial_shared(member.peer_address, Role::catalog, member.name, kProbeTimeout);
      const auto reply = co_await peer->call<wire::LogPosition>(ask, Lane::control, kProbeTimeout);
      co_return LogPosition{reply.message.term(), reply.message.index()};
    } catch (const Fault&) {
      co_return std::nullopt;
    }
  }

  Async<bool> succeeds(const EtcdMember& member, const CommandLine& arguments) {
    const auto run = [&] { etcdctl(config_, member.client_address, arguments, kProbeTimeout); };
    try {
      co_await run_on(threads_, run);
      co_return true;
    } catch (const Fault& fault) {
      if (fault.reason != "command_failed") throw;
      co_return false;
    }
  }

  // etcd serves clients only once it has had a quorum, but its ports are open from the start.
  static Async<bool> is_listening(const EtcdMember& member) {
    asio::ip::tcp::socket socket(co_await asio::this_coro::executor);
    asio::steady_timer timeout(socket.get_executor(), kProbeTimeout);
    using namespace asio::experimental::awaitable_operators;
    const auto first = co_await (connect_tcp(socket, member.client_address) || timeout.async_wait(asio::use_awaitable));
    co_return first.index() == 0;
  }

  Async<MemberState> probe(const EtcdMember& member) {
    MemberState state{member.name};
    if (const auto position = co_await ask_position(member)) {
      state.kind = MemberState::waiting;
      state.position = *position;
    } else if (co_await is_listening(member)) {
      state.kind = MemberState::running;
      const CommandLine linearizable_read = {"get", "quorum"};
      if (co_await succeeds(member, linearizable_read)) quorum_address_ = member.client_address;
    }
    co_return state;
  }

  const NodeConfig& config_;
  Endpoint& endpoint_;
  MemberState self_;
  std::vector<EtcdMember> others_;
  asio::thread_pool threads_;
  std::optional<std::string> quorum_address_;
};

}  // namespace

std::optional<std::string> wait_for_quorum_or_turn(const NodeConfig& config) {
  // If this member was killed while it rejoined, its learner outlives it for a moment, and has the port.
  for (const Time give_up = Clock::now() + kPortPatience;; std::this_thread::sleep_for(kPause)) {
    try {
      asio::io_context loop;
      Endpoint endpoint(loop, CredentialFiles::of_catalog(config.keys_dir).load());
      Survey survey(config, endpoint);
      return run_until_done(loop, survey.run());
    } catch (const Fault& fault) {
      if (fault.reason != "cannot_listen" || Clock::now() > give_up) throw;
      spdlog::info("{}; trying again", fault.what());
    }
  }
}

}  // namespace dlvr
