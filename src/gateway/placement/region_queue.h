// The order in which planned copies of regions are made. No I/O.
#pragma once

#include <array>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "common/volume/keys.h"

namespace dlvr {

struct RegionOrder {
  RegionKey region;
  HolderId target = 0;
  std::optional<HolderId> source;  // Without one, the target builds the region from its blocks.
};

// A region is built once, and then every holder that has it passes it on, so its copies spread as a tree. Coarser
// sets go first, and no holder has more than a few orders at a time.
class RegionQueue {
 public:
  // `sources` have the region already. It must not be queued.
  void add(const RegionKey& region, std::vector<HolderId> sources, std::vector<HolderId> targets);

  // The orders that can begin now. Each must be answered by one call of finish().
  std::vector<RegionOrder> start();

  // A failed copy is not tried again here, and nor is the region after a failed build: the next plan sees to them.
  void finish(const RegionOrder& order, bool made);

  // Forgets the orders that have not begun.
  void cancel_waiting();

  bool has_set(const TimestepKey& of, Level finest) const;
  // Those of this set and of the coarser ones.
  size_t regions(Level finest = 0) const;

 private:
  struct Entry {
    RegionKey region;
    std::vector<HolderId> sources, waiting;
    int running = 0;
  };
  struct Busy {
    int receiving = 0, sending = 0;
  };

  std::optional<RegionOrder> next_order(Entry& entry);

  std::array<std::list<Entry>, kLevels> entries_;  // By finest level, oldest first.
  std::map<RegionKey, std::list<Entry>::iterator> by_region_;
  std::vector<Busy> busy_ = std::vector<Busy>(UINT16_MAX + 1);  // By holder.
};

}  // namespace dlvr
