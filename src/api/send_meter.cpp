#include "api/send_meter.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace dlvr {
namespace {

constexpr size_t kSamples = 7;
constexpr size_t kSmallestSampleBytes = 64 << 10;  // Less fits in the kernel's buffer, and tells nothing.
constexpr Duration kSampleLife = std::chrono::seconds(30);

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

Duration delivery_time(size_t bytes, double bytes_per_s, const TcpPath& path) {
  // A window doubles with each round trip.
  const double rounds = std::floor(std::log2(1 + static_cast<double>(bytes) / static_cast<double>(path.window_bytes)));
  return path.round_trip +
         from_seconds(std::max(static_cast<double>(bytes) / bytes_per_s, rounds * to_seconds(path.round_trip)));
}

}  // namespace dlvr
