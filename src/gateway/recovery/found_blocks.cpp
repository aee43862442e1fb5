#include "gateway/recovery/found_blocks.h"

#include <algorithm>

namespace dlvr {

FoundBlocks choose_blocks(const BlockTable& on_record, std::vector<FoundCopy> copies,
                          const std::set<BlockKey>& superseded) {
  std::erase_if(copies, [&](const FoundCopy& copy) {
    return copy.block >= on_record.replicas().size() || is_saved(on_record.replicas()[copy.block]);
  });
  std::ranges::sort(copies);
  FoundBlocks found;
  for (auto copy = copies.begin(); copy != copies.end();) {
    const BlockId block = copy->block;
    std::vector<FoundBlock> contents;
    for (; copy != copies.end() && copy->block == block; ++copy) {
      if (superseded.contains({on_record.key(), block, copy->fingerprint})) continue;
      if (contents.empty() || contents.back().fingerprint != copy->fingerprint) {
        contents.push_back({block, copy->fingerprint});
      }
      contents.back().holders.push_back(copy->holder);
      if (copy->has_receipt) contents.back().has_receipt = true;
    }
    if (std::ranges::any_of(contents, &FoundBlock::has_receipt)) {
      std::erase_if(contents, [](const FoundBlock& content) { return !content.has_receipt; });
    }
    if (contents.size() == 1) {
      found.clear.push_back(std::move(contents[0]));
    } else {
      found.disputed.push_back(block);
    }
  }
  return found;
}

std::optional<Replicas> replicas_for(const FoundBlock& found, std::span<const Candidate> candidates,
                                     const std::set<HolderId>& draining, uint64_t seed) {
  std::vector<HolderId> holders = found.holders;
  std::ranges::stable_partition(holders, [&](HolderId holder) { return !draining.contains(holder); });
  Replicas wished;
  wished.fill(holders.front());  // A holder that is named again is replaced.
  std::set<int> groups;
  for (const HolderId holder : holders) {
    const int group = std::ranges::find(candidates, holder, &Candidate::id)->group;
    if (groups.size() < kCopies && groups.insert(group).second) wished[groups.size() - 1] = holder;
  }
  return usable_replicas(wished, candidates, seed);
}

}  // namespace dlvr
