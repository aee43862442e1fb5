#include "gateway/placement/region_queue.h"

#include <ranges>

#include "common/base/check.h"

namespace dlvr {
namespace {

// Two keep a link busy while the other waits for a round trip or a sync.
constexpr int kMostReceiving = 2, kMostSending = 2;

}  // namespace

void RegionQueue::add(const RegionKey& region, std::vector<HolderId> sources, std::vector<HolderId> targets) {
  if (targets.empty()) return;
  std::list<Entry>& set = entries_[region.finest];
  by_region_[region] = set.insert(set.end(), {region, std::move(sources), std::move(targets)});
}

std::vector<RegionOrder> RegionQueue::start() {
  std::vector<RegionOrder> orders;
  for (Entry& entry : entries_ | std::views::reverse | std::views::join) {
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
  const auto found = by_region_.find(order.region);
  DLVR_CHECK(found != by_region_.end());
  const auto entry = found->second;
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
  if (!entry->waiting.empty() || entry->running > 0) return;
  entries_[order.region.finest].erase(entry);
  by_region_.erase(found);
}

void RegionQueue::cancel_waiting() {
  std::erase_if(by_region_, [](const auto& place) { return place.second->running == 0; });
  for (std::list<Entry>& set : entries_) {
    set.remove_if([](const Entry& entry) { return entry.running == 0; });
    for (Entry& entry : set) entry.waiting.clear();
  }
}

bool RegionQueue::has_set(const TimestepKey& of, Level finest) const {
  const auto first = by_region_.lower_bound({of, finest});
  return first != by_region_.end() && first->first.of == of && first->first.finest == finest;
}

size_t RegionQueue::regions(Level finest) const {
  size_t count = 0;
  for (const std::list<Entry>& set : entries_ | std::views::drop(finest)) count += set.size();
  return count;
}

}  // namespace dlvr
