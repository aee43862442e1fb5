#include "holder/queue/load_news.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr double kNotableUrgentSeconds = 0.03, kNotableNormalSeconds = 0.09;

// This bounds the messages that a holder sends, however many gateways there are.
constexpr double kQuietSecondsPerGateway = 0.005;
// On a slow holder a message takes as long as a small task, so news gets only this share of its processor.
constexpr double kEffortPerMessage = 20'000, kShareOfProcessor = 0.02;

}  // namespace

bool LoadNews::is_news(const HolderLoad& load, size_t gateways, Time now) {
  const std::array free_at{now + from_seconds(load.backlog_s[0]),
                           now + from_seconds(load.backlog_s[static_cast<int>(Priority::normal)])};
  const auto growth_s = [&](int n) { return to_seconds(free_at[n] - std::max(told_free_at_[n], now)); };
  if (is_quiet(now) || (growth_s(0) < kNotableUrgentSeconds && growth_s(1) < kNotableNormalSeconds)) return false;
  told_free_at_ = free_at;
  const double message_s = load.speed > 0 ? kEffortPerMessage / load.speed : 0;
  quiet_until_ = now + from_seconds(std::max(kQuietSecondsPerGateway, message_s / kShareOfProcessor) * gateways);
  return true;
}

}  // namespace dlvr
