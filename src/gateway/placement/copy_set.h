#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/volume/keys.h"

namespace dlvr {

// One holder's copy of one block.
struct Copy {
  TimestepKey of;
  BlockId block = 0;
  HolderId holder = 0;
  auto operator<=>(const Copy&) const = default;
};

// Up to millions of copies, kept by holder. A copy of the set is cheap, stays as it is, and may go to another thread.
class CopySet {
 public:
  // Replaces the holder's. Quickest if they are sorted.
  void assign(HolderId holder, std::vector<Copy> copies);
  // Gives whether it was there.
  bool erase(const Copy& copy);

  bool contains(const Copy& copy) const { return std::ranges::binary_search(on(copy.holder), copy); }
  size_t size() const;
  // Those that have any. These three are in rising order.
  std::vector<HolderId> holders() const;
  std::span<const Copy> on(HolderId holder) const;
  std::vector<Copy> of(const TimestepKey& timestep) const;

 private:
  std::map<HolderId, std::shared_ptr<std::vector<Copy>>> by_holder_;
};

}  // namespace dlvr
