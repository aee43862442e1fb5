// Which of the copies that holders have should go on record. No I/O.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "catalog/records/block_table.h"

namespace dlvr {

struct FoundCopy {
  BlockId block = 0;
  Fingerprint fingerprint = 0;
  HolderId holder = 0;
  bool has_receipt = false;
  auto operator<=>(const FoundCopy&) const = default;
};

struct FoundBlock {
  BlockId block = 0;
  Fingerprint fingerprint = 0;
  std::vector<HolderId> holders;
  bool has_receipt = false;  // On any of them. It was saved then, however few they are.
  bool operator==(const FoundBlock&) const = default;
};

struct FoundBlocks {
  std::vector<FoundBlock> clear;
  std::vector<BlockId> disputed;   // Nothing tells which content, if any, was the saved one.
  std::vector<FoundBlock> rivals;  // Their contents.
};

// Leaves out the blocks that are on record. One copy is enough, since a saved block may have lost two. A content with a
// receipt beats those without. One that is `superseded`, as by a race, or `refused`, counts only with a receipt.
// Of several that are left, the one wins that the `preferred` holder has.
FoundBlocks choose_blocks(const BlockTable& on_record, std::vector<FoundCopy> copies,
                          const std::set<BlockKey>& superseded, const std::set<BlockKey>& refused = {},
                          HolderId preferred = kNoHolder);

// What decides whether a holder goes on record. Lists of these are by holder.
struct HomeStanding {
  int group = 0;
  bool draining = false, revoked = false;
};

// False only for what an upload has left that was never confirmed. The lack of a receipt does not show that, since a
// crash or damage can take one. Copies that cannot have been in three groups do.
bool may_have_been_saved(const FoundBlock& block, std::span<const HomeStanding> standings, std::set<int> unseen_groups);

// Adds the holders that have come by these very contents. Takes out the revoked ones, and the blocks with no others.
void add_heirs(std::vector<FoundBlock>& blocks, std::span<const FoundCopy> copies,
               std::span<const HomeStanding> standings);

// As many of a block's holders as lie in different groups: those that stay first, and then the earlier ones. The other
// places stay vacant.
Replicas replicas_among(std::vector<HolderId> holders, std::span<const HomeStanding> standings);

}  // namespace dlvr
