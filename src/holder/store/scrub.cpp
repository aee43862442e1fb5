#include "holder/store/scrub.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "common/base/hash.h"
#include "common/protocol/storage.pb.h"
#include "holder/store/note_file.h"

namespace dlvr {
namespace {

constexpr const char* kPlaceName = "scrub";
// A pass goes through the slices in order. An item may come early in its slice in one pass and late in the next, so a
// pass is a little shorter than the period.
constexpr uint32_t kSlices = 256, kSlicesInPeriod = kSlices + 2;
constexpr Duration kLeastTimeBetweenSaves = std::chrono::seconds(1);

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

Duration tick_for(Duration period) { return std::clamp(period / 10, from_seconds(0.01), from_seconds(10)); }

std::vector<ItemKey> items_in(const Store& store, uint32_t slice) {
  std::vector<ItemKey> items;
  const auto add = [&](const ItemKey& key) {
    if (scramble(key.fingerprint + scramble(key.id) + key.of.timestep) % kSlices == slice) items.push_back(key);
  };
  std::ranges::for_each(store.items(), add);
  return items;
}

void verify(StorageWorkers& workers, const ItemKey& key) {
  try {
    workers.store.verify(key, workers.pace);
  } catch (const Fault& fault) {
    spdlog::warn("could not scrub: {}", fault.what());
  }
}

void verify_trees(TreeNotes& trees, uint32_t slice) {
  for (const TreeKey& key : trees.list()) {
    if (scramble(key.of.dataset + key.of.timestep) % kSlices == slice && !trees.read(key))
      spdlog::warn("the note of a tree is damaged or gone, and is no longer listed");
  }
}

class Scrub {
 public:
  Scrub(StorageWorkers& workers, const DiskWatch& watch, Duration period)
      : workers_(workers),
        watch_(watch),
        tick_(tick_for(period)),
        period_s_(to_seconds(std::max(period, tick_))),
        slice_s_(period_s_ / kSlicesInPeriod) {}

  Async<> run() {
    const auto load = [&] { return read_note(workers_.store.disk(), kPlaceName, place_); };
    is_saved_ = co_await workers_.read(load);
    if (!is_saved_) place_.set_began_unix_s(unix_seconds());
    while (true) {
      const auto list = [&] { return items_in(workers_.store, place_.slice() % kSlices); };
      const std::vector<ItemKey> items = co_await workers_.read(list);
      for (size_t n = 0; n < items.size(); ++n) {
        co_await wait_for_share(static_cast<double>(n + 1) / static_cast<double>(items.size()));
        const auto read = [&] { verify(workers_, items[n]); };
        co_await workers_.read(read);
      }
      const auto read_trees = [&] { verify_trees(workers_.store.trees(), place_.slice() % kSlices); };
      co_await workers_.read(read_trees);
      co_await wait_for_share(1);
      place_.set_slice((place_.slice() + 1) % kSlices);
      place_.set_began_unix_s(place_.began_unix_s() + slice_s_);
      is_saved_ = false;
    }
  }

 private:
  // Returns once so much of the slice's time has passed. However the clock jumps, one pass makes up for it.
  Async<> wait_for_share(double share) {
    while (true) {
      const double now_s = unix_seconds();
      place_.set_began_unix_s(std::clamp(place_.began_unix_s(), now_s - period_s_, now_s));
      const Duration left = from_seconds(place_.began_unix_s() + share * slice_s_ - now_s);
      if (watch_.is_sound()) co_await save_place();
      if (watch_.is_sound() && left <= Duration()) co_return;
      co_await sleep_for(watch_.is_sound() ? std::min(left, tick_) : tick_);
    }
  }

  Async<> save_place() {
    if (is_saved_ || Clock::now() < next_save_ || workers_.store.usage().items == 0) co_return;
    const auto save = [&] {
      try {
        write_note(workers_.store.disk(), kPlaceName, place_);
      } catch (const Fault& fault) {
        spdlog::warn("could not note the scrub's place: {}", fault.what());
      }
    };
    co_await workers_.write(save);
    is_saved_ = true;
    next_save_ = Clock::now() + kLeastTimeBetweenSaves;
  }

  StorageWorkers& workers_;
  const DiskWatch& watch_;
  const Duration tick_;
  const double period_s_, slice_s_;
  wire::ScrubPlace place_;
  bool is_saved_ = false;
  Time next_save_;
};

}  // namespace

Async<> convert_old_packs(StorageWorkers& workers, NewBlockRoom& memory) {
  constexpr Duration kRetryAfter = std::chrono::minutes(1);
  constexpr size_t kPeakOverStoredBytes = 4;
  while (true) {
    std::vector<std::vector<ItemKey>> packs = workers.store.old_items();
    if (packs.empty()) co_return;
    spdlog::info("converting {} packs of an earlier release", packs.size());
    std::ranges::stable_sort(packs, std::ranges::greater(), [](const auto& keys) { return keys.front().finest; });
    for (const std::vector<ItemKey>& keys : packs) {
      const auto convert = [&] {
        try {
          workers.store.convert(keys, workers.pace);
          return false;
        } catch (const Fault& fault) {
          spdlog::warn("could not convert a pack yet: {}", fault.what());
          return fault.reason == "disk_full";
        }
      };
      bool is_full = false;
      {
        size_t bytes = 0;
        for (const ItemKey& key : keys)
          bytes += kPeakOverStoredBytes * workers.store.bytes_of(key, key.finest, kCoarsest);
        const auto room = co_await memory.take(bytes);
        const auto excess = co_await memory.take_excess(bytes);
        is_full = co_await workers.write(convert);
      }
      // Only a pack that has been coded anew shows whether it fits.
      if (is_full) co_await sleep_for(kRetryAfter);
    }
    if (workers.store.old_items().empty()) break;
    co_await sleep_for(kRetryAfter);
  }
  spdlog::info("all packs are converted");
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

Async<> scrub_forever(StorageWorkers& workers, const DiskWatch& watch, Duration period) {
  Scrub scrub(workers, watch, period);
  co_await scrub.run();
}

Async<> settle_doubts_forever(StorageWorkers& workers, const DiskWatch& watch, Duration scrub_period) {
  const auto settle = [&] {
    for (const ItemKey& key : workers.store.doubtful()) verify(workers, key);
  };
  while (true) {
    co_await sleep_for(tick_for(scrub_period));
    if (watch.is_sound() && !workers.store.doubtful().empty()) co_await workers.read(settle);
  }
}

}  // namespace dlvr
