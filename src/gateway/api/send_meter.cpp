#include "gateway/api/send_meter.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSamples = 5;
constexpr Duration kFresh = 5s;

// A window would double with each round trip, but for pacing and for the client's own window.
constexpr double kRoundsToDouble = 1.25;

// A shorter delay may be a thread that waited for a processor.
constexpr Duration kLeastSurprise = 50ms;
// BBR holds a send back for 200 ms every ten seconds, which says nothing of the link. Frames keep time for that.
constexpr Duration kLongestStall = 270ms;
// A limit that is not met again doubles in this time.
constexpr double kLimitDoublingSeconds = 10;
constexpr Duration kSlowingLasts = 60s;

}  // namespace

Duration slow_start_time(size_t bytes, const TcpPath& path) {
  const double windows = static_cast<double>(bytes) / static_cast<double>(path.window_bytes);
  return from_seconds(kRoundsToDouble * std::log2(1 + windows) * to_seconds(path.round_trip));
}

void SendMeter::record(size_t bytes, Duration took, Time now) {
  samples_.push_back({bytes, static_cast<double>(bytes) / std::max(to_seconds(took), 1e-6), now});
  if (samples_.size() > kSamples) samples_.pop_front();
}

std::optional<double> SendMeter::bytes_per_s(Time now) const {
  if (samples_.empty()) return std::nullopt;
  size_t all = 0;
  for (const Sample& sample : samples_) all += sample.bytes;
  double median = HUGE_VAL;
  for (const Sample& sample : samples_) {
    size_t no_faster = 0;
    for (const Sample& other : samples_) no_faster += other.bytes_per_s <= sample.bytes_per_s ? other.bytes : 0;
    if (2 * no_faster > all) median = std::min(median, sample.bytes_per_s);
  }
  const Sample& last = samples_.back();
  const bool has_narrowed =
      now < last.at + kFresh && last.bytes / last.bytes_per_s > last.bytes / median + to_seconds(kLongestStall);
  return has_narrowed ? last.bytes_per_s : median;
}

void SharedSendMeter::record(const boost::asio::ip::address& client, size_t bytes, double written_before, Duration took,
                             Duration expected, Time now) {
  written_ += bytes;
  const double rate = (written_ - written_before) / std::max(to_seconds(took), 1e-6);
  if (took < 1.5 * expected + kLeastSurprise) {
    slow_client_.reset();
    if (rate > bytes_per_s(now)) limit_to(rate, now);
    return;
  }
  if (slow_client_ && slow_client_ != client) limit_to(rate, now);
  slow_client_ = client;
  std::erase_if(slowed_, [now](const auto& entry) { return now > entry.second + kSlowingLasts; });
  slowed_[client] = now;
}

void SharedSendMeter::limit_to(double rate, Time now) {
  limit_ = std::max(rate, kSlowestBytesPerS);
  limited_ = now;
}

double SharedSendMeter::bytes_per_s(Time now) const {
  return limited_ ? limit_ * std::exp2(to_seconds(now - *limited_) / kLimitDoublingSeconds) : HUGE_VAL;
}

double SharedSendMeter::bytes_per_s_for(const boost::asio::ip::address& client, double own_bytes_per_s,
                                        Time now) const {
  const double limit = bytes_per_s(now);
  const auto slowed = slowed_.find(client);
  const bool has_slowed = slowed != slowed_.end() && now <= slowed->second + kSlowingLasts;
  return has_slowed || own_bytes_per_s <= 2 * limit ? limit : HUGE_VAL;
}

}  // namespace dlvr
