#include "holder/store/scrub.h"

#include <spdlog/spdlog.h>

#include <random>

#include "common/base/fault.h"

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

Async<> convert_raw_packs(StorageWorkers& workers) {
  constexpr Duration kRetryAfter = std::chrono::minutes(1);
  while (true) {
    std::vector<std::vector<ItemKey>> packs = workers.store.raw_items();
    if (packs.empty()) co_return;
    spdlog::info("converting {} packs to tiles", packs.size());
    std::ranges::stable_sort(packs, std::ranges::greater(), [](const auto& keys) { return keys.front().finest; });
    for (const std::vector<ItemKey>& keys : packs) {
      const auto convert = [&] {
        try {
          workers.store.convert(keys, workers.pace);
        } catch (const Fault& fault) {
          spdlog::warn("could not convert a pack yet: {}", fault.what());
        }
      };
      co_await workers.write(convert);
    }
    co_await sleep_for(kRetryAfter);
  }
}

Async<> update_listing_forever(StorageWorkers& workers) {
  constexpr uint64_t kMostPacksToOpen = 256;
  const auto update = [&] {
    try {
      workers.store.update_listing(kMostPacksToOpen);
    } catch (const Fault& fault) {
      spdlog::warn("could not write the listing: {}", fault.what());
    }
  };
  while (true) {
    co_await sleep_for(std::chrono::minutes(1));
    co_await workers.write(update);
  }
}

Async<> scrub_forever(StorageWorkers& workers, Duration period) {
  const Duration tick = std::clamp(period / 10, from_seconds(0.01), from_seconds(10));
  std::vector<ItemKey> unread;
  const auto verify = [&](const ItemKey& key) {
    try {
      workers.store.verify(key, workers.pace);
    } catch (const Fault& fault) {
      spdlog::warn("could not scrub: {}", fault.what());
    }
  };
  const auto settle_doubts = [&] { std::ranges::for_each(workers.store.doubtful(), verify); };
  const auto read_next = [&] {
    if (unread.empty()) unread = shuffled_items(workers.store);
    if (unread.empty()) return;
    const ItemKey key = unread.back();
    unread.pop_back();
    verify(key);
  };
  for (double items_due = 0;;) {
    co_await sleep_for(tick);
    if (!workers.store.doubtful().empty()) co_await workers.read(settle_doubts);
    items_due += workers.store.usage().items * to_seconds(tick) / to_seconds(std::max(period, tick));
    for (; items_due >= 1; --items_due) co_await workers.read(read_next);
  }
}

}  // namespace dlvr
