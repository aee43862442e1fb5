#include "gateway/plan/prices.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace dlvr {
namespace {

constexpr double kIdleSeconds = 0.003, kMemorySeconds = 2;

// On an idle fleet, a pass gets so many seconds for nothing, and pays this logarithm for more.
constexpr double kFreeSeconds = 0.15, kLoneLogPrice = 3;
// No pass fills a resource for more than this share of its time.
constexpr double kFullest = 0.85;
// A burst that raised the logarithm further would leave the next frames with only their sketches.
constexpr double kMostSurge = 8;
// Disks have no urgent work to make way for, and no cost that their backlog leaves out, so theirs may be longer.
constexpr Seconds kTolerance{1, 1.7, 1, 1};
// Bounds on the controller, so that it recovers from an overload within seconds.
constexpr double kMostExcess = 4, kHighestLogPrice = 30;

// How long frames count as recent, and as usual.
constexpr double kRecentSeconds = 0.3, kUsualSeconds = 5;
// So few say nothing of their rate. Beyond that, the price that keeps a backlog rises with this power of it.
constexpr double kFewFrames = 3.5, kPowerOfRate = 8;
constexpr double kAgreementSeconds = 0.5;

}  // namespace

double Tariff::harm(double error) const { return std::pow(std::max(error, 0.0) + 1, favour + 1) / (favour + 1); }

double Tariff::cost(const Seconds& demand) const {
  double sum = 0;
  for (int resource = 0; resource < kResources; ++resource) {
    const double paid_s = demand[resource] - free_s;
    if (price[resource] > 0 && paid_s > 0)
      sum += price[resource] * paid_s * std::exp(std::min(steepness * paid_s / 2, 50.0));
  }
  return sum;
}

bool Tariff::has_room_for(const Seconds& demand) const {
  for (int resource = 0; resource < kResources; ++resource) {
    if (demand[resource] > std::max(room[resource], 0.0)) return false;
  }
  return true;
}

void Prices::note_arrival(const Seconds& backlog) {
  ++recent_frames_;
  if (std::ranges::max(backlog) > kIdleSeconds) contended_s_ = kMemorySeconds;
}

void Prices::note_declined(double seconds, const Tuning& tuning) {
  if (!is_contended()) return;
  declined_s_ += seconds;
  log_prices_[kHolders] = std::min(log_prices_[kHolders] + tuning.declined * seconds, kHighestLogPrice);
}

// A crowd shows in the count of frames before it has made a backlog. Chance accounts for twice the count's deviation.
void Prices::follow_market(const Market& all, Duration elapsed) {
  const auto kept = [&](double memory_s) { return std::exp(-to_seconds(elapsed) / memory_s); };
  recent_frames_ *= kept(kRecentSeconds);
  usual_frames_ = std::max(std::lerp(all.recent_frames, usual_frames_, kept(kUsualSeconds)), kFewFrames);
  const double growth = std::max((all.recent_frames - std::sqrt(2 * all.recent_frames)) / usual_frames_, 1.0);
  usual_frames_ *= growth;
  for (const Resource shared : {kHolders, kDisks}) {
    double& own = log_prices_[shared];
    if (all.recent_frames > 0)
      own = std::lerp(all.log_prices[shared], own, is_contended() ? kept(kAgreementSeconds) : 0);
    own += kPowerOfRate * std::log(growth);
  }
}

void Prices::follow(const Seconds& backlog, Duration elapsed, const Tuning& tuning) {
  const double kept = std::exp(-to_seconds(elapsed) / kMemorySeconds);
  ordered_s_ *= kept, declined_s_ *= kept;
  follow_market(std::exchange(heard_, {}), elapsed);
  contended_s_ -= to_seconds(elapsed);
  for (int resource = 0; resource < kResources; ++resource) {
    const double target = tuning.target * kTolerance[resource] * (resource < kGatewayLink ? 1 : 2.0 / 3);
    // A gateway's own backlog is that of a pass or two. The next frames would still pay for it when it had gone.
    const double gain = tuning.gain * (resource < kGatewayLink ? 1 : 0.25);
    const double excess = is_contended() ? std::min(backlog[resource] / target - 1, kMostExcess) : -kMostExcess;
    log_prices_[resource] =
        std::clamp(log_prices_[resource] + gain * excess * to_seconds(elapsed), 0.0, kHighestLogPrice);
  }
}

Tariff Prices::tariff(const Seconds& backlog, double time_s, double all_s, const Tuning& tuning) const {
  Tariff tariff{.favour = tuning.favour};
  if (is_contended()) tariff.steepness = tuning.steepness / time_s;
  if (!is_contended()) tariff.free_s = kFreeSeconds;
  for (int resource = 0; resource < kResources; ++resource) {
    const double lone = resource < kGatewayLink ? kLoneLogPrice : 0;  // Other gateways may want the holders.
    const double surge =
        is_contended()
            ? tuning.base +
                  std::min(tuning.surge * std::pow(backlog[resource] / kTolerance[resource] / all_s, 3), kMostSurge)
            : lone;
    tariff.price[resource] = std::expm1(log_prices_[resource] + surge);
    // Holders draw later frames' sketches first, but a gateway knows no priorities and has to leave room for them.
    tariff.room[resource] = kFullest * time_s - (resource < kGatewayLink ? 1 : 2) * backlog[resource];
  }
  return tariff;
}

}  // namespace dlvr
