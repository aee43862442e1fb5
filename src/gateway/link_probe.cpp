#include "gateway/link_probe.h"

#include <spdlog/spdlog.h>

#include "base/fault.h"
#include "net/parallel.h"
#include "protocol/work.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSenders = 32;

// Enough filler to keep the link busy this long, by the last measurement.
constexpr double kProbeSeconds = 0.2;
constexpr uint32_t kLeastBytesEach = 16 << 10, kMostBytesEach = 1 << 20;

// The first probes may meet a fleet that is still starting, so the gap between them grows.
constexpr Duration kFirstGap = 500ms, kLongestGap = 60s, kWindow = 250ms;

// A slow probe may have met other traffic, so each lowers the figure only so far. The first one sets it.
constexpr double kKeptPerProbe = 0.9;

}  // namespace

LinkProbe::LinkProbe(Node& node, Scheduler& scheduler) : fleet_(node.fleet()), scheduler_(scheduler) {
  spawn(node.loop(), run());
}

void LinkProbe::received(size_t bytes, Time now) {
  if (now - window_start_ >= kWindow) {
    double& rate = scheduler_.fleet().link_bytes_per_s;
    rate = std::max(rate, 0.9 * window_bytes_ / to_seconds(now - window_start_));
    window_start_ = now;
    window_bytes_ = 0;
  }
  window_bytes_ += bytes;
}

std::vector<const FleetMember*> LinkProbe::fastest_holders() const {
  std::vector<const FleetMember*> members = fleet_.members();
  std::erase_if(members, [](const FleetMember* m) { return m->liveness != Liveness::live || !m->connection; });
  std::ranges::sort(members, std::greater(), [](const FleetMember* member) { return member->load.speed(); });
  members.resize(std::min(members.size(), kSenders));
  return members;
}

Async<> LinkProbe::run() {
  for (Duration gap = kFirstGap;; gap = std::min(2 * gap, kLongestGap)) {
    co_await sleep_for(gap);
    while (scheduler_.frame_count() > 0 || fastest_holders().empty()) co_await sleep_for(kFirstGap);
    try {
      co_await measure(fastest_holders());
    } catch (const Fault& fault) {
      spdlog::debug("the link was not measured: {}", fault.what());
    }
  }
}

Async<> LinkProbe::measure(std::vector<const FleetMember*> senders) {
  double& rate = scheduler_.fleet().link_bytes_per_s;
  wire::Filler request;
  request.set_bytes(std::clamp<double>(rate * kProbeSeconds / senders.size(), kLeastBytesEach, kMostBytesEach));
  std::vector<ConnectionPtr> connections;
  Duration round_trips{};
  for (const FleetMember* sender : senders) {
    connections.push_back(sender->connection);
    round_trips += sender->round_trip;
  }
  const Time start = Clock::now();
  const auto ask = [&](size_t n) -> Async<> { co_await connections[n]->call<wire::Filler>(request, Lane::frame, 3s); };
  co_await for_each_index(connections.size(), connections.size(), ask);
  const double whole_s = to_seconds(Clock::now() - start);
  const double sending_s = std::max(whole_s - to_seconds(round_trips) / connections.size(), whole_s / 2);
  const double measured = request.bytes() * connections.size() / sending_s;
  rate = std::max(measured, std::exchange(measured_, true) ? kKeptPerProbe * rate : 0);
}

}  // namespace dlvr
