#include "common/net/relay.h"

#include <boost/asio/write.hpp>
#include <spdlog/spdlog.h>

#include "common/base/secret.h"
#include "common/net/bulk_gate.h"
#include "common/net/shaped_socket.h"

namespace dlvr {
namespace {

using asio::ip::tcp;

constexpr Duration kMeetingPatience = std::chrono::seconds(10);
constexpr size_t kMostPipes = 2048;
constexpr size_t kRecordBytes = 16 << 10;  // What the BulkGate counts in.

}  // namespace

struct Relay::Pipe {
  std::array<ShapedSocket<>, 2> ends;
  std::shared_ptr<const bool> place;
};

Relay::Relay(Endpoint& endpoint, Summon summon) : endpoint_(endpoint), summon_(std::move(summon)) {
  endpoint.set_errands(*this);
  if (endpoint.identity().role != Role::holder) return;
  endpoint.router().on<wire::Meeting>(
      Role::gateway, [this](Incoming<wire::Meeting> in) { spawn(endpoint_.loop(), attend(std::move(in.message))); });
}

Async<> Relay::attend(wire::Meeting meeting) {
  wire::Errand errand;
  errand.set_meeting(meeting.id());
  const Role role = meeting.host_is_gateway() ? Role::gateway : Role::holder;
  const Roles callers{Role::holder, Role::anonymous};
  try {
    tcp::socket socket = co_await endpoint_.run_errand(meeting.host().address(), role, meeting.host().name(), errand);
    co_await endpoint_.accept(std::move(socket), callers);
  } catch (const std::runtime_error& error) {
    spdlog::info("could not meet at {}: {}", meeting.host().name(), error.what());
  }
}

Async<tcp::socket> Relay::meet(wire::Detour detour) {
  const auto meeting = std::make_shared<Meeting>();
  wire::Summon request;
  request.set_ticket(detour.ticket());
  request.set_meeting(random_id());
  std::erase_if(meetings_, [](const auto& entry) { return entry.second.expired(); });
  meetings_[request.meeting()] = meeting;
  co_await summon_(detour.gateway(), request);
  if (!meeting->guest) co_await meeting->arrived.wait(Clock::now() + kMeetingPatience);
  if (!meeting->guest) throw Fault(FaultKind::unavailable, "unreachable", "it did not call back in time");
  co_return std::move(*meeting->guest);
}

Async<> Relay::serve(Role peer, wire::Errand errand, tcp::socket socket) {
  if (errand.has_meeting() && peer == Role::holder) {
    const auto entry = meetings_.extract(errand.meeting());
    const std::shared_ptr<Meeting> meeting = entry ? entry.mapped().lock() : nullptr;
    if (!meeting) co_return;
    meeting->guest = std::move(socket);
    meeting->arrived.notify_all();
  } else if (errand.has_reach() && std::cmp_less_equal(open_pipes_.use_count(), kMostPipes)) {
    const std::shared_ptr<const bool> place = open_pipes_;
    tcp::socket guest = co_await meet(errand.reach());
    const char is_there = 1;
    co_await asio::async_write(socket, asio::buffer(&is_there, 1), asio::use_awaitable);
    Link& link = endpoint_.link();
    const auto pipe = std::make_shared<Pipe>(
        Pipe{{ShapedSocket(std::move(socket), link), ShapedSocket(std::move(guest), link)}, place});
    for (const size_t from : {0, 1}) spawn(endpoint_.loop(), pump(pipe, from));
  }
}

// It is all bulk, so it gives way to this node's frames.
Async<> Relay::pump(std::shared_ptr<Pipe> pipe, size_t from) {
  std::vector<std::byte> record(kRecordBytes);
  try {
    for (size_t unpaid = 0;;) {
      const size_t bytes = co_await pipe->ends[from].async_read_some(asio::buffer(record), asio::use_awaitable);
      unpaid += bytes;
      if (unpaid >= kRecordBytes) {
        while (!endpoint_.bulk_gate().lets_pass(Clock::now())) co_await sleep_for(BulkGate::kLookAgain);
        unpaid -= kRecordBytes;
      }
      co_await asio::async_write(pipe->ends[1 - from], asio::buffer(record, bytes), asio::use_awaitable);
      relayed_bytes_ += bytes;
    }
  } catch (const boost::system::system_error&) {
    for (ShapedSocket<>& end : pipe->ends) end.lowest_layer().close();
  }
}

}  // namespace dlvr
