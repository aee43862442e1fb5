#include "holder/drawing/uplink_watch.h"

#include "common/base/secret.h"
#include "common/protocol/work.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPoll = 10ms, kStalledAfter = 500ms;

// A probe is cut into pieces, so that the rest can be called off.
constexpr int kProbePieces = 8, kProbePieceBytes = 16 << 10;
constexpr SendTag kProbeTag = ~SendTag{0};
constexpr Duration kShortestProbeGap = 1s, kLongestProbeGap = 60s;
constexpr double kNotableChange = 1.3;

}  // namespace

UplinkWatch::UplinkWatch(Endpoint& endpoint, DrawThreads& draw_threads)
    : endpoint_(endpoint), draw_threads_(draw_threads), timer_(endpoint.loop()) {
  spawn(endpoint.loop(), keep_probing());
}

void UplinkWatch::add(Requester requester, const ConnectionPtr& connection) {
  outlets_[requester] = {connection};
  connection->on_close([this, requester] { outlets_.erase(requester), sending_.erase(requester); });
  if (endpoint_.uplink_bytes_per_s() == 0 && probed_.expired()) probe(requester);
}

size_t UplinkWatch::unsent_bytes() const {
  size_t bytes = 0;
  for (const auto& [requester, outlet] : outlets_) bytes += outlet.connection->unsent_frame_bytes();
  return bytes;
}

void UplinkWatch::update() {
  const Time now = Clock::now();
  Uplink uplink{endpoint_.uplink_bytes_per_s()};
  for (auto next = sending_.begin(); next != sending_.end();) {
    const Requester requester = *next;
    Outlet& outlet = outlets_.at(requester);
    const size_t unsent = outlet.connection->unsent_frame_bytes();
    next = unsent > 0 ? next + 1 : sending_.erase(next);
    const size_t before = std::exchange(outlet.unsent_bytes, unsent);
    if (unsent < before || before == 0) outlet.last_moved = now;
    if (now < outlet.last_moved + kStalledAfter) {
      uplink.unsent_bytes += unsent;
    } else {
      uplink.stalled.insert(requester);
    }
    if (unsent > 0) uplink.unsent_for[requester] = unsent;
    if (const size_t urgent = outlet.connection->unsent_bytes(Lane::urgent)) uplink.urgent_for[requester] = urgent;
  }
  const bool work_waits = draw_threads_.with_queue([&](DrawQueue& queue) {
    queue.set_uplink(std::move(uplink));
    return queue.waits_for_uplink();
  });
  if (!work_waits || std::exchange(timer_set_, true)) return;
  timer_.expires_after(kPoll);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    timer_set_ = false;
    update();
  });
}

void UplinkWatch::make_way() {
  if (const ConnectionPtr connection = std::exchange(probed_, {}).lock()) connection->drop_unsent(kProbeTag);
}

// This shows when a link that gateways avoid has widened. The longer the figure has stood, the rarer the probes.
Async<> UplinkWatch::keep_probing() {
  double known = 0;
  Time known_since = Clock::now(), due;
  while (true) {
    co_await sleep_for(kShortestProbeGap);
    const Time now = Clock::now();
    const double link = endpoint_.uplink_bytes_per_s();
    if (link > kNotableChange * known || link < known / kNotableChange) {
      known = link;
      due = known_since = now;
    }
    if (now < due || outlets_.empty() || unsent_bytes() > 0) continue;
    if (!draw_threads_.with_queue([](const DrawQueue& queue) { return queue.is_idle(); })) continue;
    due = now + std::clamp(3 * (now - known_since), 2 * kShortestProbeGap, kLongestProbeGap);
    probe(std::next(outlets_.begin(), random_id() % outlets_.size())->first);
  }
}

void UplinkWatch::probe(Requester requester) {
  const ConnectionPtr& connection = outlets_.at(requester).connection;
  note_sent(requester);
  const Attachment padding = Attachment::of(std::string(kProbePieceBytes, 0));
  for (int n = 0; n < kProbePieces; ++n) connection->send(wire::Padding(), Lane::frame, padding, kProbeTag);
  probed_ = connection;
}

}  // namespace dlvr
