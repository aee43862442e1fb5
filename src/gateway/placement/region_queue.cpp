#include "gateway/placement/region_queue.h"

#include "common/base/check.h"

namespace dlvr {
namespace {

// Two keep a link busy while the other waits for a round trip or a sync.
constexpr int kMostReceiving = 2, kMostSending = 2;

}  // namespace

void RegionQueue::add(const RegionKey& region, std::vector<HolderId> sources, std::vector<HolderId> targets) {
  if (targets.empty()) return;
  auto place = entries_.end();
  while (place != entries_.begin() && std::prev(place)->region.finest < region.finest) --place;
  entries_.insert(place, {region, std::move(sources), std::move(targets)});
}

std::vector<RegionOrder> RegionQueue::start() {
  std::vector<RegionOrder> orders;
  for (Entry& entry : entries_) {
    while (const auto order = next_order(entry)) {
      std::erase(entry.waiting, order->target);
      ++entry.running;
      ++busy_[order->target].receiving;
      if (order->source) ++busy_[*order->source].sending;
      orders.push_back(*order);
    }
  }
  return orders;
}

std::optional<RegionOrder> RegionQueue::next_order(Entry& entry) {
  if (entry.sources.empty() && entry.running > 0) return {};
  const auto target =
      std::ranges::find_if(entry.waiting, [&](HolderId id) { return busy_[id].receiving < kMostReceiving; });
  if (target == entry.waiting.end()) return {};
  if (entry.sources.empty()) return RegionOrder{entry.region, *target, std::nullopt};
  const HolderId source = std::ranges::min(entry.sources, {}, [&](HolderId id) { return busy_[id].sending; });
  if (busy_[source].sending >= kMostSending) return {};
  return RegionOrder{entry.region, *target, source};
}

void RegionQueue::finish(const RegionOrder& order, bool made) {
  const auto entry = std::ranges::find(entries_, order.region, &Entry::region);
  DLVR_CHECK(entry != entries_.end());
  --entry->running;
  --busy_[order.target].receiving;
  if (order.source) --busy_[*order.source].sending;
  if (made) {
    entry->sources.push_back(order.target);
  } else if (order.source) {
    std::erase(entry->sources, *order.source);  // Either end may be to blame.
  } else {
    entry->waiting.clear();
  }
  if (entry->waiting.empty() && entry->running == 0) entries_.erase(entry);
}

void RegionQueue::cancel_waiting() {
  for (Entry& entry : entries_) entry.waiting.clear();
  entries_.remove_if([](const Entry& entry) { return entry.running == 0; });
}

bool RegionQueue::has_tier(const TimestepKey& of, Level finest) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return entry.region.of == of && entry.region.finest == finest; });
}

}  // namespace dlvr
