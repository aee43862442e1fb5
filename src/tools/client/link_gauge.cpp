#include "tools/client/link_gauge.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/http/link_headers.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kSlowestBytesPerS = 0.95 * 5e6 / 8, kWideBytesPerS = 1e9 / 8;
// A picture of this size crosses the slowest link within the grace.
constexpr double kSmallPixels = 160 * 160;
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

bool LinkGauge::needs_measuring(const Json& request) const {
  const auto side = [&](const char* name, double otherwise) {
    return request.contains(name) && request[name].is_number() ? request[name].get<double>() : otherwise;
  };
  return !link_ && side("width", side("height", HUGE_VAL)) * side("height", side("width", HUGE_VAL)) > kSmallPixels;
}

void LinkGauge::measure(GatewayConnection& connection, Patience patience) {
  // The first call pays for the connection.
  connection.call({"GET", "/v1/filler/0"}, patience);
  StatedLink link{kSlowestBytesPerS, Duration::max()};
  for (size_t bytes = kFirstFillerBytes; bytes <= kMostFillerBytes; bytes *= 3) {
    const Patience with_body{patience.opening, patience.answer + from_seconds(bytes / kSlowestBytesPerS),
                             /*round_trips=*/1 + static_cast<int>(kSlowStartRoundTrips)};
    const HttpAnswer answer = connection.call({"GET", fmt::format("/v1/filler/{}", bytes)}, with_body);
    if (answer.body.size() != bytes) return;
    link = {std::max(link.bytes_per_s, rate_of(answer)), std::min(link.round_trip, answer.header_time)};
    if (has_timed_the_link(answer, link.round_trip) || link.bytes_per_s > kWideBytesPerS) break;
  }
  link_ = link;
}

void LinkGauge::note_frame(const HttpAnswer& answer) {
  if (!link_ || answer.body.size() < kFirstFillerBytes) return;
  const double rate = rate_of(answer);
  if (rate > link_->bytes_per_s || has_timed_the_link(answer, link_->round_trip)) link_->bytes_per_s = rate;
}

}  // namespace dlvr
