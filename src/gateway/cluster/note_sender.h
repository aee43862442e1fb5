#pragma once

#include <map>
#include <set>

#include "common/protocol/evidence.pb.h"
#include "gateway/cluster/roster.h"

namespace dlvr {

// Gives holders a copy of each dataset's record, and of each deletion, for `dlvr recover`.
class NoteSender {
 public:
  // While `is_in_charge` gives true, it keeps every live holder up to date.
  NoteSender(Node& node, Catalog& catalog, Roster& roster, std::function<bool()> is_in_charge);

  // Whether the holder has synced the dataset's record. Sends it first, if need be.
  Async<bool> describe(HolderId holder, DatasetId dataset);

  // Tells all holders of the datasets as they are now. Waits a moment at most, until holders in three groups know.
  Async<> spread();

  // The most timesteps that any holder's note gives the dataset, as far as holders have told this gateway.
  uint32_t most_timesteps(DatasetId dataset) const;

 private:
  struct Noted {
    bool describes(const DatasetEntry& dataset) const;

    std::map<DatasetId, uint32_t> described;  // The version of each.
    std::set<DatasetId> deleted;
    Revision edition = 0;  // It lacks nothing of this edition of the directory.
  };

  bool is_up_to_date(HolderId holder, Revision edition) const;
  wire::KeepDatasetNotes missing(const Noted& noted) const;
  Async<> send_missing(HolderId holder);
  void start_updates();
  Async<> update(HolderId holder);
  Async<> run(std::function<bool()> is_in_charge);

  Node& node_;
  Catalog& catalog_;
  Roster& roster_;
  std::map<HolderId, Noted> noted_;  // As each holder has said, on its present connection.
  SingleFlight<HolderId> sending_;
  std::set<HolderId> updating_;
  Signal updated_;
};

}  // namespace dlvr
