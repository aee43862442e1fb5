#include "gateway/frames/link_probe.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "common/net/parallel.h"
#include "common/protocol/work.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSenders = 32;

// Enough filler to keep the link busy this long, by the last measurement. A probe takes a round trip or two however
// little it asks for, so a shorter one could never beat the one before.
constexpr double kProbeSeconds = 0.2, kProbeRoundTrips = 2;
constexpr uint32_t kLeastBytesEach = 16 << 10, kMostBytesEach = 1 << 20;

// The first probes may meet a fleet that is still starting, so the gap between them grows.
constexpr Duration kFirstGap = 500ms, kLongestGap = 60s, kWindow = 1s;

// A slow probe may have met other traffic, so each lowers the figure only so far. The first one sets it.
constexpr double kKeptPerProbe = 0.9;

// A probe that beats those before it by this factor is followed by another.
constexpr double kGrowth = 1.15;

}  // namespace

LinkProbe::LinkProbe(Node& node, Scheduler& scheduler)
    : fleet_(node.fleet()), scheduler_(scheduler), link_(scheduler.fleet().link) {
  if (node.config().gateway.link_mbit > 0) link_.limit_to(node.config().gateway.link_mbit * 125e3);
  spawn(node.loop(), run());
}

std::vector<const FleetMember*> LinkProbe::widest_holders() const {
  std::vector<const FleetMember*> members = fleet_.members();
  std::erase_if(members, [](const FleetMember* m) { return m->liveness != Liveness::live || !m->connection; });
  std::ranges::sort(members, std::greater(), [](const FleetMember* member) { return member->load.link_bytes_per_s(); });
  members.resize(std::min(members.size(), kSenders));
  return members;
}

bool LinkProbe::is_idle() const { return scheduler_.frame_count() == 0 && !widest_holders().empty(); }

Async<> LinkProbe::run() {
  for (Duration gap = kFirstGap;; gap = std::min(2 * gap, kLongestGap)) {
    co_await sleep_for(gap);
    while (!is_idle()) co_await sleep_for(kFirstGap);
    try {
      co_await measure();
    } catch (const Fault& fault) {
      spdlog::debug("the link was not measured: {}", fault.what());
    }
    link_.expect_filler_until({});
  }
}

// A probe mostly measures TCP's slow start, unless another has just opened the windows. So they follow one another for
// as long as the figure grows.
Async<> LinkProbe::measure() {
  const double kept = measured_ ? kKeptPerProbe * link_.peak() : 0;
  double best = 0, expected = kept;
  // The very first probe is so small that a link's burst allowance flatters it. It only sizes the next.
  if (!measured_) link_.set_peak(expected = co_await probe(0));
  for (bool grew = true; grew && is_idle();) {
    const double found = co_await probe(std::max(best, expected));
    grew = found > kGrowth * best;
    best = std::max(best, found);
    link_.set_peak(std::max(best, kept));
    measured_ = true;
  }
}

// The best rate up to any of the later half of the answers, so that one sender's lost packet does not decide.
Async<double> LinkProbe::probe(double expected_bytes_per_s) {
  const std::vector<const FleetMember*> senders = widest_holders();
  std::vector<ConnectionPtr> connections;
  double round_trip_s = 0;
  for (const FleetMember* sender : senders) {
    connections.push_back(sender->connection);
    round_trip_s += to_seconds(sender->round_trip) / senders.size();
  }
  const double seconds = std::max(kProbeSeconds, kProbeRoundTrips * round_trip_s);
  wire::Filler request;
  request.set_bytes(
      std::clamp<double>(expected_bytes_per_s * seconds / senders.size(), kLeastBytesEach, kMostBytesEach));
  const Time start = Clock::now();
  // A sketch's first answers show a short probe. From far away none comes while a refusal is allowed.
  if (seconds > kProbeSeconds && expected_bytes_per_s > 0) {
    const double filler_s =
        LinkModel::kTrustedShare * std::min(seconds, request.bytes() / expected_bytes_per_s * senders.size());
    link_.expect_filler_until(start + from_seconds(round_trip_s + filler_s));
    spdlog::debug("probing the link for {:.0f} ms", 1000 * filler_s);
  }
  size_t answers = 0;
  double bytes = 0, best = 0;
  const auto ask = [&](size_t n) -> Async<> {
    // On the frame lane, holders would take this gateway's limit for their own.
    const auto filler = co_await connections[n]->call<wire::Filler>(request, Lane::control, 3s);
    bytes += filler.attachment.size();
    const double whole_s = to_seconds(Clock::now() - start);
    if (2 * ++answers <= connections.size()) co_return;
    best = std::max(best, bytes / std::max(whole_s - round_trip_s, whole_s / 2));
  };
  co_await for_each_index(connections.size(), connections.size(), ask);
  co_return LinkModel::kTrustedShare* best;
}

}  // namespace dlvr
