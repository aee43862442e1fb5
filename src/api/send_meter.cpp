#include "api/send_meter.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace dlvr {
namespace {

constexpr size_t kSamples = 7;
constexpr size_t kSmallestSampleBytes = 64 << 10;  // Less fits in the kernel's buffer, and tells nothing.
constexpr Duration kSampleLife = std::chrono::seconds(30);

// A window would double with each round trip, but for pacing and for the client's own window.
constexpr double kRoundsToDouble = 1.25;

constexpr Duration kLongestLocalRoundTrip = std::chrono::milliseconds(1);
constexpr double kLocalBytesPerS = 1e9 / 8, kDistantBytesPerS = 100e6 / 8;

}  // namespace

void SendMeter::record(size_t bytes, Duration took, Time now) {
  if (bytes < kSmallestSampleBytes) return;
  samples_.push_back({static_cast<double>(bytes) / std::max(to_seconds(took), 1e-6), now});
  if (samples_.size() > kSamples) samples_.pop_front();
}

std::optional<double> SendMeter::cautious_bytes_per_s(Time now) const {
  std::vector<double> rates;
  for (const Sample& sample : samples_) {
    if (now - sample.at < kSampleLife) rates.push_back(sample.bytes_per_s);
  }
  if (rates.size() < 2) return std::nullopt;
  std::ranges::sort(rates);
  return rates[1];
}

std::optional<double> SendMeter::usual_bytes_per_s() const {
  if (samples_.size() < 3) return std::nullopt;
  auto sorted = samples_;
  std::ranges::sort(sorted, {}, &Sample::bytes_per_s);
  return sorted[sorted.size() / 2].bytes_per_s;
}

double presumed_bytes_per_s(const TcpPath& path) {
  return path.round_trip <= kLongestLocalRoundTrip ? kLocalBytesPerS : kDistantBytesPerS;
}

Duration delivery_time(size_t bytes, double bytes_per_s, const TcpPath& path) {
  const double rounds =
      kRoundsToDouble * std::log2(1 + static_cast<double>(bytes) / static_cast<double>(path.window_bytes));
  return path.round_trip +
         from_seconds(std::max(static_cast<double>(bytes) / bytes_per_s, rounds * to_seconds(path.round_trip)));
}

}  // namespace dlvr
