#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "gateway/cluster/context.h"

namespace dlvr {

// In how many groups holders must have a block with no record and no receipt, for a recovery that nobody has asked for.
// Unless the catalog is known to have forgotten something, fewer copies than three are what a refused upload has left.
size_t fewest_groups_to_recover(const Directory& directory);

// Asks the director for a recovery, if the holder has the receipt of a block of this timestep that is on no record.
// Gives whether it has one.
Async<bool> doubt_if_forgotten(Context& context, HolderId holder, TimestepKey timestep);

// Keeps an upload from replacing a saved block that the catalog has forgotten, until a recovery has ended. See
// journal/bugs/forgotten-block-is-replaced.md.
class ForgottenBlocks {
 public:
  explicit ForgottenBlocks(Context& context);

  // Returns once each of these blocks is on record, or was never saved. Throws an unavailable Fault if a holder that
  // may have one is down and not released, or if it takes long, and then goes on with it. Catch up with the catalog
  // first.
  Async<> recover(DatasetPtr dataset, uint32_t timestep, std::vector<BlockId> blocks);

 private:
  using Doubt = std::array<Revision, 3>;  // Of keys::kUnsure, keys::kForgetful and keys::kUnheard.

  struct Search {
    std::vector<HolderId> down;         // It is repeated once one of these is up.
    std::vector<HolderId> put_off_for;  // Or once one of these is released.
    std::set<HolderId> missed;          // They did not answer, be they down or slow.
  };

  void require_all_heard(const TimestepKey& key);
  Async<> compare_with_newest_receipts(DatasetPtr dataset);
  std::vector<HolderId> unread_holders(const DatasetEntry& dataset, uint32_t timestep);
  Async<> compare_with_all_receipts(DatasetPtr dataset, uint32_t timestep);
  Async<> recover_timestep(DatasetPtr dataset, uint32_t timestep);
  bool is_recovered(const TimestepKey& key);
  Async<bool> recover_once(DatasetPtr dataset, uint32_t timestep);
  Async<> search_holders(DatasetPtr dataset, uint32_t timestep);

  Context& context_;
  Doubt doubt_{};  // When `searched_` was begun.
  std::map<TimestepKey, Search> searched_;
  std::set<BlockKey> compared_;                     // Newest receipts that were on no record.
  std::map<HolderId, std::set<TimestepKey>> read_;  // It has been asked for their receipts, on its present connection.
  SingleFlight<TimestepKey> reading_, searching_;
};

}  // namespace dlvr
