#include "store/scrub.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/fault.h"

namespace dlvr {
namespace {

std::vector<ItemKey> shuffled_items(const Store& store) {
  std::vector<ItemKey> items;
  std::ranges::copy(store.blocks(), std::back_inserter(items));
  std::ranges::copy(store.regions(), std::back_inserter(items));
  std::ranges::shuffle(items, std::mt19937_64(std::random_device()()));
  return items;
}

}  // namespace

Async<> scrub_forever(StorageWorkers& workers, Duration period) {
  const Duration tick = std::clamp(period / 10, from_seconds(0.01), from_seconds(10));
  std::vector<ItemKey> unread;
  const auto read_next = [&] {
    if (unread.empty()) unread = shuffled_items(workers.store);
    if (unread.empty()) return;
    const ItemKey key = unread.back();
    unread.pop_back();
    try {
      workers.store.verify(key, workers.pace);
    } catch (const Fault& fault) {
      spdlog::warn("could not scrub: {}", fault.what());
    }
  };
  for (double items_due = 0;;) {
    co_await sleep_for(tick);
    items_due += workers.store.usage().items * to_seconds(tick) / to_seconds(std::max(period, tick));
    for (; items_due >= 1; --items_due) co_await workers.read(read_next);
  }
}

}  // namespace dlvr
