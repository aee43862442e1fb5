#include "gateway/recovery/found_blocks.h"

#include <algorithm>
#include <functional>

namespace dlvr {

FoundBlocks choose_blocks(const BlockTable& on_record, std::vector<FoundCopy> copies,
                          const std::set<BlockKey>& superseded, const std::set<BlockKey>& refused, HolderId preferred) {
  std::erase_if(copies, [&](const FoundCopy& copy) {
    return copy.block >= on_record.replicas().size() || is_saved(on_record.replicas()[copy.block]);
  });
  std::ranges::sort(copies);
  FoundBlocks found;
  for (auto copy = copies.begin(); copy != copies.end();) {
    const BlockId block = copy->block;
    std::vector<FoundBlock> contents;
    for (; copy != copies.end() && copy->block == block; ++copy) {
      if (contents.empty() || contents.back().fingerprint != copy->fingerprint) {
        contents.push_back({block, copy->fingerprint});
      }
      contents.back().holders.push_back(copy->holder);
      if (copy->has_receipt) contents.back().has_receipt = true;
    }
    if (std::ranges::any_of(contents, &FoundBlock::has_receipt)) {
      std::erase_if(contents, [](const FoundBlock& content) { return !content.has_receipt; });
    }
    const auto leave_out = [&](const std::set<BlockKey>& marked) {
      return std::erase_if(contents, [&](const FoundBlock& content) {
        return !content.has_receipt && marked.contains({on_record.key(), block, content.fingerprint});
      });
    };
    leave_out(superseded);
    if (leave_out(refused) > 0 && contents.empty()) continue;
    const auto is_preferred = [&](const FoundBlock& content) {
      return std::ranges::count(content.holders, preferred) > 0;
    };
    if (std::ranges::any_of(contents, is_preferred)) std::erase_if(contents, std::not_fn(is_preferred));
    if (contents.size() == 1) {
      found.clear.push_back(std::move(contents[0]));
    } else {
      found.disputed.push_back(block);
      found.rivals.insert(found.rivals.end(), contents.begin(), contents.end());
    }
  }
  return found;
}

bool may_have_been_saved(const FoundBlock& block, std::span<const HomeStanding> standings,
                         std::set<int> unseen_groups) {
  for (const HolderId holder : block.holders) unseen_groups.insert(standings[holder].group);
  return block.has_receipt || unseen_groups.size() >= kCopies;
}

void add_heirs(std::vector<FoundBlock>& blocks, std::span<const FoundCopy> copies,
               std::span<const HomeStanding> standings) {
  for (const FoundCopy& copy : copies) {
    const auto found = std::ranges::lower_bound(blocks, copy.block, {}, &FoundBlock::block);
    if (found == blocks.end() || found->block != copy.block || found->fingerprint != copy.fingerprint) continue;
    if (std::ranges::count(found->holders, copy.holder) == 0) found->holders.push_back(copy.holder);
  }
  for (FoundBlock& block : blocks) std::erase_if(block.holders, [&](HolderId id) { return standings[id].revoked; });
  std::erase_if(blocks, [](const FoundBlock& block) { return block.holders.empty(); });
}

Replicas replicas_among(std::vector<HolderId> holders, std::span<const HomeStanding> standings) {
  std::ranges::stable_partition(holders, [&](HolderId id) { return !standings[id].draining; });
  Replicas replicas;
  replicas.fill(kNoHolder);
  std::set<int> groups;
  for (const HolderId id : holders) {
    if (groups.size() < kCopies && groups.insert(standings[id].group).second) replicas[groups.size() - 1] = id;
  }
  return replicas;
}

}  // namespace dlvr
