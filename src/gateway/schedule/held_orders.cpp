#include "gateway/schedule/held_orders.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Answers may queue for so long, which keeps the link busy though forecasts are off.
constexpr Duration kQueue = 100ms;
// Beyond this, a task's planned wait is for the pass's own earlier tasks, which will be over when it is ordered.
constexpr Duration kLongestWait = 300ms;

void postpone(Sharing& sharing, Time finish) {
  const Duration by = finish - sharing.finish;
  for (Share& share : sharing.shares) share.finish += by;
  sharing.finish += by;
  sharing.soonest += by;
}

}  // namespace

HeldOrders::~HeldOrders() {
  for (const Held& held : held_) link_.expect(priority_, -held.bytes);
}

std::vector<HeldOrders::Held> HeldOrders::sort_out(std::vector<Held> all, Time end, Time now) {
  std::vector<Held*> arrivals;
  arrivals.reserve(all.size());
  for (Held& one : all) arrivals.push_back(&one);
  std::ranges::stable_sort(arrivals, {}, [](const Held* one) { return one->sharing.finish; });
  Time link_free = now;
  for (Held* one : arrivals) {
    const Sharing& sharing = one->sharing;
    double own_s = 0;
    for (const Share& share : sharing.shares) own_s = std::max(own_s, share.seconds + share.disk_seconds);
    one->lead = std::min(sharing.finish - now, from_seconds(own_s) + kLongestWait);
    const bool queues = !sharing.shares.empty() && link_free > sharing.finish + kQueue;
    one->until = queues ? std::min(link_free - kQueue, end - one->lead) - one->lead : now;
    link_free = std::max(link_free, sharing.finish) + from_seconds(one->bytes / link_.bytes_per_s());
  }
  const auto later = std::ranges::stable_partition(all, [now](const Held& one) { return one.until <= now; });
  for (Held& one : later) {
    link_.expect(priority_, one.bytes);
    held_.push_back(std::move(one));
  }
  all.erase(later.begin(), later.end());
  std::ranges::stable_sort(held_, {}, &Held::until);
  return all;
}

std::optional<HeldOrders::Held> HeldOrders::take(double bytes_out, Time end, Time now) {
  if (held_.empty()) return std::nullopt;
  const Duration lead = held_.front().lead;
  const bool runs_dry = from_seconds(bytes_out / link_.bytes_per_s()) < lead + kQueue;
  if (now < std::min(held_.front().until, end - 2 * lead) && !runs_dry) return std::nullopt;
  Held next = std::move(held_.front());
  held_.pop_front();
  link_.expect(priority_, -next.bytes);
  postpone(next.sharing, std::max(now + lead, next.sharing.finish));
  return next;
}

}  // namespace dlvr
