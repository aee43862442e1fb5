#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/protocol/evidence.pb.h"
#include "gateway/cluster/roster.h"

namespace dlvr {

// Of the times of a dataset's first `timesteps`. 0 if it has no times.
uint64_t times_digest(const Dataset& dataset, uint32_t timesteps);

// Its timesteps and its fill values. A record changes only by gaining some, so this orders its versions.
using Growth = std::pair<uint32_t, uint32_t>;
Growth growth_of(const Dataset& dataset);
inline Growth growth_of(const wire::DatasetNote& note) { return {note.version(), note.fills()}; }

wire::DatasetNote note_of(const DatasetEntry& dataset);

// Gives holders a copy of each dataset's record, of each deletion and of the list of holders, for a recovery.
class NoteSender {
 public:
  // While `is_in_charge` gives true, it keeps every live holder up to date.
  NoteSender(Node& node, Catalog& catalog, Roster& roster, std::function<bool()> is_in_charge);

  // Whether the holder has synced the dataset's record. Sends it first, if need be.
  Async<bool> describe(HolderId holder, DatasetId dataset);

  // Tells all holders of the datasets as they are now. Waits a moment at most, until all that are live know. Gives
  // whether holders in three groups do. If `is_needed`, it waits for that while enough are up and only slow.
  Async<bool> spread(bool is_needed = false);

 private:
  struct Noted {
    struct Description {
      uint32_t version = 0, fills = 0;
      uint64_t times_digest = 0, name_checksum = 0;  // 0 if the holder has none.
    };

    std::map<DatasetId, Description> described;
    std::set<DatasetId> deleted;
    uint64_t holders_digest = 0;
    Revision edition = 0;  // It lacks nothing of this edition of the directory.
  };

  void follow_directory();
  bool has_other_times(const Noted::Description& noted, const DatasetEntry& dataset);
  bool describes(const Noted& noted, const DatasetEntry& dataset);
  bool needs(const Noted& noted, const DatasetEntry& dataset);
  bool is_up_to_date(HolderId holder, Revision edition) const;
  wire::KeepDatasetNotes missing(const Noted& noted);
  Async<> send_missing(HolderId holder);
  void start_updates();
  Async<> update(HolderId holder);
  Async<> run(std::function<bool()> is_in_charge);

  Node& node_;
  Catalog& catalog_;
  Roster& roster_;
  std::map<HolderId, Noted> noted_;  // As each holder has said, on its present connection.
  std::map<std::pair<DatasetId, uint32_t>, uint64_t> times_digests_;  // By dataset and version.
  std::string holders_;  // A wire::HolderList without its digest. It is encoded once for all of them.
  uint64_t holders_digest_ = 0;
  Revision recovered_ = 0;
  SingleFlight<HolderId> sending_;
  std::set<HolderId> updating_;
  Signal updated_;
};

}  // namespace dlvr
