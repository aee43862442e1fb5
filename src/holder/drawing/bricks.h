#pragma once

#include <deque>

#include "common/base/fault.h"
#include "common/tiles/tile_chooser.h"
#include "holder/queue/fetcher.h"
#include "holder/store/store.h"
#include "image/render/caster.h"

namespace dlvr {

// What to tell a gateway of a Fault in a read.
inline ResultKind failure_of(const Fault& fault) {
  return fault.kind == FaultKind::not_found ? ResultKind::absent : ResultKind::unreadable;
}

// Takes the tiles that a job needs from the cache or the store, and decodes them into bricks. It takes out of the cache
// what the store drops. Thread-safe.
class BrickReader {
 public:
  BrickReader(Store& store, BrickCache& brick_cache, bool is_short_of_memory = false);

  // A LookUp.
  FetchState look_up(const Job& job, Fetch& fetch);
  // Fills in the step's outcome, but not its timing.
  void read(ReadStep& step);
  // Does a part of scenes_for's work, so that several threads can share it. A Fault is left for that to throw.
  void decode_ahead(const Job& job, const Fetch& fetch);
  // Once all the job's fetches are loaded. It uses them up, and may throw a Fault.
  std::vector<Scene> scenes_for(Job& job);

  // For lending: at least the tiles that `choose` picks, through the cache. It may wait for the disk, or throw a Fault.
  TileSet tiles_for(const BrickKey& key, const std::function<TileSelection(const TileIndex&)>& choose);

 private:
  struct Held;
  // With whether it is for colours, and the depth and tier of what is drawn.
  using ChooserKey = std::tuple<std::shared_ptr<const Subject>, bool, int, int>;

  void read_tiny(const Job& job, BrickRead& read, Store::OpenPack& last, Held& held);
  void read_tiles(const Job& job, BrickRead& read, size_t most_bytes, Store::OpenPack& last, Held& held);
  bool is_decoded_as_read(const Fetch& fetch) const;
  std::shared_ptr<const TileChooser> chooser_for(const Job& job, const Fetch& fetch);
  bool is_worth_keeping(const Fetch& fetch) const;
  bool keeps_at_once(const Fetch& fetch, size_t bytes) const;
  void keep_decoded(const Job& job, const Fetch& fetch, Held& held);
  void offer_decoded(const Fetch& fetch, const TileSet& tiles, const TileSelection& depths,
                     const std::shared_ptr<const Brick>& brick);
  TileSelection choose(const Job& job, const Fetch& fetch, const TileIndex& index);
  void take_decoded(const Job& job, const Fetch& fetch, Held& held);
  void take_from_cache(const Job& job, const Fetch& fetch, Held& held);
  void hold(const Job& job, const Fetch& fetch, TileSet tiles, Held& held);
  FetchState state_of(const Job& job, const Fetch& fetch, const Held& held) const;
  Held& decoded(const Job& job, const Fetch& fetch);
  std::shared_ptr<const Brick> decode(const Job& job, const Fetch& fetch, const Held& held);

  Store& store_;
  BrickCache& cache_;
  // It then decodes a task's bricks in turn, so that each one's tiles go before the next grows.
  const bool is_short_of_memory_;
  std::mutex mutex_;
  std::deque<std::pair<ChooserKey, std::shared_ptr<const TileChooser>>> recent_choosers_;
};

}  // namespace dlvr
