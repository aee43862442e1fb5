#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/protocol/recovery_report.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// What the holders have, in outline.
struct HolderSurvey {
  struct Version {
    Growth growth;
    uint64_t times_digest = 0;
    auto operator<=>(const Version&) const = default;
  };

  struct OfDataset {
    std::map<Version, std::vector<HolderId>> described;   // The holders whose notes say so.
    std::map<HolderId, uint64_t> deleted;                 // The id of the deletion that each knows of.
    std::set<uint64_t> overruled;                         // The ids of deletions that some know as overruled.
    std::set<uint64_t> generations;                       // In which holders last took its blocks.
    std::map<uint32_t, std::vector<HolderId>> timesteps;  // The holders that have blocks of each.
  };

  uint64_t generation = 0;         // In which it began.
  HolderId preferred = kNoHolder;  // See RecoveryChoices.
  std::map<DatasetId, OfDataset> datasets;
  std::map<TreeKey, std::vector<HolderId>> trees;                 // The holders that have a note of each.
  std::map<std::pair<TimestepKey, HolderId>, uint64_t> cut_from;  // The digest of its blocks' tree, unless that is 0.
  std::set<BlockKey> superseded, refused;
  std::set<std::pair<HolderId, BlockKey>> withdrawn;  // Other holders' copies of that content may have been saved.
  std::set<std::pair<HolderId, DatasetId>> unreadable_notes;
  std::vector<HolderId> answered;
  std::set<HolderId> put_off;  // Those of them that have something which cannot be settled yet.
  std::set<HolderId> rivals;   // Those whose receipts contradict others', until the admin chooses.
  std::set<HolderId> unreadable, with_gaps, refilling;  // See HolderStanding.
};

// Those that are not revoked.
std::vector<HolderId> holders_to_ask(const Directory& directory);

// Names in `report` those for which `ask` throws a Fault.
Async<> ask_each(const Context& context, std::span<const HolderId> holders, size_t at_once,
                 const std::function<Async<>(HolderId)>& ask, RecoveryReport& report);

Async<> survey_holder(Roster& roster, HolderId holder, HolderSurvey& survey);
Async<HolderSurvey> survey_holders(Context& context, RecoveryReport& report);

Async<std::set<BlockKey>> read_receipts(Roster& roster, HolderId holder, TimestepKey timestep);

// Whether holders know of a dataset, an edit or a deletion that the directory lacks.
bool has_newer_datasets(const Directory& directory, const HolderSurvey& survey);
// The timesteps on record that are not whole, and that holders have blocks of.
std::vector<TimestepKey> open_timesteps(const Replica& replica, const HolderSurvey& survey);

// For a person.
std::string names_of(const Roster& roster, std::span<const HolderId> holders);

bool is_absent(const Context& context, HolderId holder, const RecoveryReport& report);
void note_absent(const Context& context, HolderId holder, RecoveryReport& report);

}  // namespace dlvr
