#include "gateway/blending/seal_times.h"

#include <algorithm>
#include <vector>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSamples = 7;
constexpr Duration kFirstGuess = 200ms;
// A seal that has become too slow to be offered teaches nothing more, so samples expire.
constexpr Duration kSampleLife = 60s;

}  // namespace

void SealTimes::note(Duration took, Time now) {
  samples_.push_back({took, now});
  if (samples_.size() > kSamples) samples_.pop_front();
}

Duration SealTimes::usual(Time now) const {
  std::vector<Duration> times{kFirstGuess};
  for (const Sample& sample : samples_) {
    if (now < sample.at + kSampleLife) times.push_back(sample.took);
  }
  std::ranges::sort(times);
  return times[(times.size() - 1) / 2];
}

}  // namespace dlvr
