#include "tools/client/link_gauge.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/http/link_headers.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kSlowestBytesPerS = 0.95 * 5e6 / 8;
constexpr size_t kFirstFillerBytes = 96 << 10;
// So much may come together with the header.
constexpr size_t kUntimedBytes = 16 << 10;
// A body that takes this long, and this many round trips, has timed the link and not a thread or TCP's slow start.
constexpr Duration kLongEnough = 80ms;
constexpr double kSlowStartRoundTrips = 4;

double rate_of(const HttpAnswer& answer) {
  return (answer.body.size() - kUntimedBytes) / std::max(to_seconds(answer.body_time), 1e-4);
}

bool has_timed_the_link(const HttpAnswer& answer, Duration round_trip) {
  return answer.body_time >
         std::max<Duration>(kLongEnough, from_seconds(kSlowStartRoundTrips * to_seconds(round_trip)));
}

}  // namespace

void LinkGauge::measure(GatewayConnection& connection, Patience patience, Time until,
                        const std::function<void()>& on_call) {
  // The first call pays for the connection. It also shows the round trip of a tunnel, which TCP does not.
  const Duration first_call = connection.call({"GET", "/v1/filler/0"}, patience).header_time;
  StatedLink link{kSlowestBytesPerS, first_call};
  Duration next_takes = from_seconds(kSlowStartRoundTrips * to_seconds(first_call));
  const auto fetch = [&](size_t bytes) {
    on_call();
    const double body_s = bytes / kSlowestBytesPerS + kSlowStartRoundTrips * to_seconds(first_call);
    const Patience with_body{patience.opening, patience.answer + from_seconds(body_s)};
    HttpAnswer answer = connection.call({"GET", fmt::format("/v1/filler/{}", bytes)}, with_body);
    link.round_trip = std::min(link.round_trip, answer.header_time);
    return answer;
  };
  for (size_t bytes = kFirstFillerBytes; bytes <= kMostFillerBytes && Clock::now() + next_takes <= until; bytes *= 3) {
    const HttpAnswer answer = fetch(bytes);
    if (answer.body.size() != bytes) return;
    measured_bytes_ = bytes;
    next_takes = link.round_trip + 3 * answer.body_time;
    double rate = rate_of(answer);
    if (!has_timed_the_link(answer, link.round_trip)) {
      link.bytes_per_s = std::max(link.bytes_per_s, rate);
      continue;
    }
    // Either the smaller ones fitted into a shaper's burst, or this one met a pause of the machine.
    if (rate < link.bytes_per_s / 2 && bytes > kFirstFillerBytes && Clock::now() + answer.body_time <= until) {
      const HttpAnswer again = fetch(bytes);
      if (again.body.size() == bytes) rate = rate_of(again);
    }
    link.bytes_per_s = std::max(kSlowestBytesPerS, rate);
    break;
  }
  link_ = link;
}

void LinkGauge::note_frame(const HttpAnswer& answer) {
  if (!link_ || answer.body.size() < kFirstFillerBytes) return;
  const double rate = rate_of(answer);
  const bool is_faster = rate > link_->bytes_per_s && answer.body.size() >= measured_bytes_;
  if (is_faster || has_timed_the_link(answer, link_->round_trip)) link_->bytes_per_s = rate;
}

}  // namespace dlvr
