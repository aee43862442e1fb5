#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/protocol/edits.h"
#include "common/protocol/evidence.pb.h"
#include "gateway/cluster/holder_lists.h"
#include "gateway/cluster/roster.h"

namespace dlvr {

// Of the times of a dataset's first `timesteps`. 0 if it has no times.
uint64_t times_digest(const Dataset& dataset, uint32_t timesteps);

// How far a dataset's record has got.
struct Growth {
  auto operator<=>(const Growth&) const = default;
  bool is_ahead_of(const Growth& other) const { return *this > other; }

  uint32_t timesteps = 0;
  uint64_t edits = 0;
  uint32_t fills = 0;
};
Growth growth_of(const DatasetEntry& dataset);
inline Growth growth_of(const wire::DatasetNote& note) {
  return {note.version(), from_wire(note.edits()), note.fills()};
}

// A holder's wire::NotedDatasets.
struct NotedDatasets {
  struct Description {
    Growth growth;
    uint64_t times_digest = 0, name_checksum = 0, generation = 0;  // 0 if the holder has none.
  };

  static NotedDatasets of(const wire::NotedDatasets& noted);

  std::map<DatasetId, Description> described;
  std::map<DatasetId, uint64_t> deletions;            // The id of the one that it knows of each dataset.
  std::set<DatasetId> deleted;                        // Of those, the ones that it was told were final.
  std::map<DatasetId, std::set<uint64_t>> overruled;  // The ids of deletions.
  std::set<DatasetId> unreadable;
  bool has_gaps = false, is_refilling = false;
};

wire::DatasetNote note_of(const DatasetEntry& dataset);

// Gives holders a copy of each dataset's record, of each deletion and of the list of holders, for a recovery.
class NoteSender {
 public:
  // While `is_in_charge` gives true, it keeps every live holder up to date. `is_sound` tells whether the catalog is
  // known to have lost nothing.
  NoteSender(Node& node, Catalog& catalog, Roster& roster, std::function<bool()> is_in_charge,
             std::function<bool()> is_sound);

  // Whether the holder has synced the dataset's record and the generation, so that it may take blocks. Sends them
  // first, if need be.
  Async<bool> describe(HolderId holder, DatasetId dataset);

  // Tells all holders of the datasets as they are now. Waits a moment at most, until all that are live know. Gives
  // whether holders in three groups do. If `is_needed`, it waits for that while enough are up and only slow.
  Async<bool> spread(bool is_needed = false);
  // Those that lack nothing of this edition of the directory.
  std::set<HolderId> holders_with(Revision edition) const;
  // Before an upload to this holder is recorded: see newcomers.h. Throws an unavailable Fault if it stays a newcomer.
  Async<> introduce(HolderId holder);
  // A folder with gaps is no witness after a loss. Every gateway closes them as soon as the catalog is sound.
  bool is_filling_in(HolderId holder) const { return filling_in_.contains(holder) && is_sound_(); }
  Async<> await_filled_in(Time deadline);  // The live holders.
  // An audit has found that the holder lacks no copy.
  void note_refilled(HolderId holder);
  // Takes out of `deleted` the datasets whose deletions are not final, or that this holder's notes have outlived.
  Async<> spare_kept(HolderId holder, std::set<DatasetId>& deleted);
  // The digest_of_names() of the catalog's holders.
  uint64_t holder_names() const { return holder_lists_.names(); }
  // All that this gateway has been in, or that holders have shown it.
  const std::set<uint64_t>& generations_seen() const { return generations_seen_; }

 private:
  struct Noted : NotedDatasets {
    uint64_t holders_digest = 0;
    Revision edition = 0;  // It lacks nothing of this edition of the directory.
    bool is_refilled = false;
  };

  void follow_directory();
  bool has_other_times(const Noted::Description& noted, const DatasetEntry& dataset);
  bool describes(const NotedDatasets& noted, const DatasetEntry& dataset);
  bool is_ready_for_blocks(const NotedDatasets& noted, const DatasetEntry& dataset);
  Async<bool> make_ready_for_blocks(HolderId holder, DatasetPtr dataset);
  Async<wire::NotedDatasets> send(HolderId holder, wire::KeepDatasetNotes request);
  bool needs(const Noted& noted, const DatasetEntry& dataset);
  std::optional<wire::DatasetNote> note_for(const Noted& noted, const DatasetEntry& dataset);
  bool is_up_to_date(HolderId holder, Revision edition) const;
  wire::KeepDatasetNotes missing(const Noted& noted);
  Async<> send_missing(HolderId holder);
  void start_updates();
  Async<> update(HolderId holder);
  bool is_known_by(const std::set<HolderId>& holders) const;
  bool can_introduce() const;
  Async<> introduce_newcomers();
  Async<> fill_in(HolderId holder, ConnectionPtr connection);
  Async<> run(std::function<bool()> is_in_charge);

  Node& node_;
  Catalog& catalog_;
  Roster& roster_;
  std::function<bool()> is_sound_;
  bool was_sound_ = false;
  std::map<HolderId, Noted> noted_;  // As each holder has said, on its present connection.
  std::map<std::pair<DatasetId, uint32_t>, uint64_t> times_digests_;  // By dataset and version.
  HolderLists holder_lists_;
  std::set<uint64_t> generations_seen_;
  SingleFlight<HolderId> sending_;
  SingleFlight<int> introducing_;
  std::set<HolderId> updating_;
  std::multiset<HolderId> filling_in_;  // Once for each connection on which it may have gaps, or be a newcomer.
  Signal updated_;
};

}  // namespace dlvr
