#include "gateway/recovery/recover_datasets.h"

#include <fmt/format.h>

#include <ranges>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/protocol/convert.h"
#include "gateway/cluster/stand_in_name.h"
#include "gateway/recovery/guesses.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_deletions.h"

namespace dlvr {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(60);

// Only a recovery can have put a dataset's random id in its name.
std::optional<std::string> name_yielded_by(const DatasetEntry& dataset) {
  const std::string& present = dataset.description.name;
  std::string name = present.substr(0, present.rfind('-'));
  const bool is_whole = name != kUnknownName && name.size() < kKeptNameLength;
  if (!is_whole || stand_in_name(name, dataset.id) != present) return std::nullopt;
  return name;
}

// Throws unless every gateway could read it.
DatasetPtr dataset_of(const wire::DatasetNote& note, DatasetId id) {
  Directory directory;
  directory.apply({keys::kDatasets + note.name(), note.record()});
  DatasetPtr dataset = directory.find(id);
  require_wire(dataset && note.id() == id && note.version() == dataset->description.timesteps, "note of a dataset");
  validate(dataset->description);
  return dataset;
}

// The note that three holders agree on, or else most of those that answer. Null if none does.
Async<DatasetPtr> read_note(Context& context, DatasetId id, const std::vector<HolderId>& holders,
                            RecoveryReport& report) {
  wire::ReadDatasetNote request;
  request.set_id(id);
  std::map<std::pair<std::string, std::string>, size_t> votes;
  DatasetPtr best;
  size_t most_votes = 0;
  for (auto holder = holders.begin(); holder != holders.end() && most_votes < kCopies; ++holder) {
    try {
      const auto reply = co_await context.roster.call<wire::DatasetNote>(*holder, request, Lane::bulk, kCallTimeout);
      const DatasetPtr noted = dataset_of(reply.message, id);
      const size_t count = ++votes[{reply.message.name(), reply.message.record()}];
      if (count <= most_votes) continue;
      most_votes = count;
      best = noted;
    } catch (const Fault&) {
      note_absent(context, *holder, report);
    }
  }
  co_return best;
}

// The first timestep that has another time in each, if there is one.
std::optional<uint32_t> first_other_time(const Dataset& a, const Dataset& b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a.times, b.times);
  if (in_a == a.times.end() || in_b == b.times.end()) return std::nullopt;
  return in_a - a.times.begin();
}

Async<bool> may_have_receipts(Roster& roster, HolderId holder, TimestepKey timestep) {
  try {
    const std::set<BlockKey> receipts = co_await read_receipts(roster, holder, timestep);
    co_return !receipts.empty();
  } catch (const Fault&) {
    co_return true;
  }
}

// Up to which timestep some holders have blocks.
struct Reach {
  uint32_t with_receipts = 0, with_copies = 0;
  auto operator<=>(const Reach&) const = default;
};

Async<Reach> reach_of(Roster& roster, DatasetId id, const HolderSurvey::OfDataset& found,
                      const std::vector<HolderId>& holders) {
  const std::set<HolderId> asked(holders.begin(), holders.end());
  Reach reach;
  for (const auto& [timestep, with_copies] : std::views::reverse(found.timesteps)) {
    const TimestepKey key{id, timestep};
    for (const HolderId holder : with_copies) {
      if (!asked.contains(holder)) continue;
      reach.with_copies = std::max(reach.with_copies, timestep + 1);
      const bool may_be_saved = co_await may_have_receipts(roster, holder, key);
      if (!may_be_saved) continue;
      reach.with_receipts = timestep + 1;
      co_return reach;
    }
  }
  co_return reach;
}

// The longer ones come first, unless their times may part: a refused append can leave a long note with no saved block
// behind it. Then those come first whose holders reach further.
Async<std::vector<HolderSurvey::Version>> versions_by_weight(Roster& roster, DatasetId id,
                                                             const HolderSurvey::OfDataset& found) {
  std::vector<HolderSurvey::Version> versions;
  std::set<uint64_t> times;
  for (const auto& [version, holders] : std::views::reverse(found.described)) {
    if (version.is_guessed && found.is_truly_described(version.growth.timesteps)) continue;
    versions.push_back(version);
    times.insert(version.times_digest);
  }
  if (times.size() < 2) co_return versions;
  std::map<HolderSurvey::Version, Reach> weights;
  for (const HolderSurvey::Version& version : versions) {
    const Reach reach = co_await reach_of(roster, id, found, found.described.at(version));
    weights[version] = reach;
  }
  std::ranges::stable_sort(versions, std::greater(), [&](const auto& version) { return weights.at(version); });
  co_return versions;
}

// The longest note that continues the record, or else the record, which may be null. A restored catalog may have given
// a timestep another time than some holders know it by. Their blocks are taken out of `found` from there on.
Async<DatasetPtr> newest_description(Context& context, DatasetId id, HolderSurvey::OfDataset& found,
                                     RecoveryReport& report) {
  DatasetPtr newest = context.catalog.directory().find(id);
  const std::vector<HolderSurvey::Version> versions = co_await versions_by_weight(context.roster, id, found);
  for (const HolderSurvey::Version& version : versions) {
    const std::vector<HolderId>& holders = found.described.at(version);
    if (newest && !version.growth.prevails_over(growth_of(*newest)) &&
        version.times_digest == times_digest(newest->description, version.growth.timesteps)) {
      continue;
    }
    const DatasetPtr noted = co_await read_note(context, id, holders, report);
    if (!noted) {
      throw Fault(FaultKind::unavailable, "holder_down", "the holders of a dataset's description do not answer");
    }
    const std::optional<uint32_t> parting =
        newest ? first_other_time(newest->description, noted->description) : std::nullopt;
    if (!parting) {
      if (!newest || growth_of(*noted).prevails_over(growth_of(*newest))) newest = noted;
      continue;
    }
    report.warnings.push_back(
        fmt::format("{}: timestep {} has the time {}, but {} holders know it as {}, from before a restore. Their "
                    "blocks are left out "
                    "from there on. Load that time into another dataset",
                    newest->description.name, *parting, newest->description.times[*parting], holders.size(),
                    noted->description.times[*parting]));
    for (auto later = found.timesteps.lower_bound(*parting); later != found.timesteps.end(); ++later) {
      for (const HolderId holder : holders) std::erase(later->second, holder);
    }
  }
  co_return newest;
}

// For blocks that 0.2.0 stored, if its catalog was lost before any gateway of a later release had read it.
Async<wire::DatasetNote> guess_note(Context& context, DatasetId id, const HolderSurvey::OfDataset& found) {
  wire::AskGeometry request;
  request.set_dataset(id);
  const auto& [last_timestep, holders] = *found.timesteps.rbegin();
  const auto reply = co_await context.roster.call<wire::Geometry>(holders.front(), request, Lane::bulk, kCallTimeout);
  const Dataset description{stand_in_name(kUnknownName, id), from_wire(reply.message), last_timestep + 1};
  validate(description);
  const int edge = automatic_cluster_edge(description.geometry, context.roster.members().size());
  wire::DatasetNote note;
  note.set_id(id);
  note.set_name(description.name);
  note.set_record(DatasetEntry{description, id, edge}.encode());
  co_return note;
}

// An absent holder may have the true description.
Async<> put_off_guess(Catalog& catalog, const HolderSurvey::OfDataset& found, HolderSurvey& survey) {
  for (const auto& [timestep, holders] : found.timesteps) survey.put_off.insert(holders.begin(), holders.end());
  const std::function mark = [](const Directory& directory, Txn& txn) {
    if (!directory.is_lost) plan_loss(txn);
  };
  co_await catalog.edit(mark);
}

Async<std::vector<wire::DatasetNote>> missing_notes(Context& context, HolderSurvey& survey, RecoveryReport& report) {
  std::vector<wire::DatasetNote> notes;
  for (auto& [id, found] : survey.datasets) {
    const Directory& directory = context.catalog.directory();
    if (directory.deleted.contains(id) && directory.deleted.at(id).covers(found.merged_stamp())) continue;
    const DatasetPtr on_record = directory.find(id);
    if (!on_record && found.described.empty() && found.timesteps.empty()) continue;
    const DatasetPtr newest = co_await newest_description(context, id, found, report);
    if (!newest) {
      if (missed_holders(directory, report).names.empty() && !needs_accepting(context, survey, report)) {
        notes.push_back(co_await guess_note(context, id, found));
      } else {
        co_await put_off_guess(context.catalog, found, survey);
      }
      continue;
    }
    DatasetEntry merged = *newest;
    merged.stamp.merge(found.merged_stamp());
    if (on_record) merged.stamp.merge(on_record->stamp);
    if (merged.stamp != newest->stamp) merged.record = merged.encode();
    if (!on_record || growth_of(merged).is_ahead_of(growth_of(*on_record))) notes.push_back(note_of(merged));
  }
  co_return notes;
}

// Its blocks come later, and no upload may take their places meanwhile.
void put_back(const Directory& directory, const std::string& name, const wire::DatasetNote& note, Txn& txn) {
  txn.puts.push_back({keys::kDatasets + name, note.record()});
  if (directory.deleted.contains(note.id())) {
    txn.deletes.push_back({keys::of(keys::kDeleted, note.id())});
    txn.puts.push_back({keys::of(keys::kKept, note.id())});
  }
  if (!directory.is_lost) return plan_loss(txn);
  if (!directory.datasets.contains(name)) plan_closing(directory, txn);
}

void warn_of_names(const Directory& directory, RecoveryReport& report) {
  for (const auto& [present, dataset] : directory.datasets) {
    const std::string name = present.substr(0, present.rfind('-'));
    if (stand_in_name(name, dataset->id) != present) continue;
    report.warnings.push_back(
        name == kUnknownName
            ? present + ": no holder has its description, so it has lost its name, origin, spacing and labels"
            : fmt::format("{}: it was named {}, as another dataset is. To give it that name, delete the other and run "
                          "this again",
                          present, name));
  }
}

}  // namespace

Async<> give_names_back(Context& context, Revocations& revocations, const Permit& permit,
                        const std::optional<std::set<std::string>>& only, RecoveryReport& report) {
  std::map<std::string, std::vector<DatasetId>> claims;
  for (const auto& [present, dataset] : context.catalog.directory().datasets) {
    const std::optional<std::string> name = name_yielded_by(*dataset);
    if (name && (!only || only->contains(*name))) claims[*name].push_back(dataset->id);
  }
  for (const auto& claim : claims) {
    const std::string& name = claim.first;
    if (claim.second.size() > 1 || context.catalog.directory().datasets.contains(name)) continue;
    co_await revocations.settled("dataset/" + name);
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      const DatasetPtr dataset = directory.find(claim.second[0]);
      if (!dataset || directory.datasets.contains(name) || revocations.is_pending("dataset/" + name)) return;
      txn.puts.push_back({keys::kDatasets + name, dataset->record});
      if (is_closed(directory, *dataset)) plan_closing(directory, txn);
      txn.deletes.push_back(
          {keys::kDatasets + dataset->description.name});  // After the put, so replicas keep its blocks.
    };
    co_await context.catalog.edit(plan);
    const DatasetPtr renamed = context.catalog.directory().find(claim.second[0]);
    if (renamed && renamed->description.name == name) report.datasets.push_back(name);
  }
  if (!only) warn_of_names(context.catalog.directory(), report);
  if (!claims.empty()) co_await context.notes.spread();
}

Async<> recover_datasets(Context& context, Revocations& revocations, const Permit& permit, HolderSurvey& survey,
                         RecoveryReport& report) {
  const auto deleted_before = std::ssize(report.deleted);
  co_await recover_deletions(context, revocations, permit, survey, report);
  const std::optional freed = std::set(report.deleted.begin() + deleted_before, report.deleted.end());
  co_await forget_outdated_guesses(context.catalog, permit, survey);
  const std::vector<wire::DatasetNote> notes = co_await missing_notes(context, survey, report);
  for (const wire::DatasetNote& note : notes) {
    // Of two that claim a name, the one that more holders know as deleted yields it.
    const bool is_contested = std::ranges::any_of(notes, [&](const wire::DatasetNote& other) {
      return &other != &note && other.name() == note.name() &&
             survey.datasets.at(other.id()).deleted.size() <= survey.datasets.at(note.id()).deleted.size();
    });
    co_await revocations.settled("dataset/" + note.name());
    std::string name;
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      const DatasetStamp noted = from_wire(note.stamp());
      if (directory.deleted.contains(note.id()) && directory.deleted.at(note.id()).covers(noted)) return;
      if (const DatasetPtr shorter = directory.find(note.id())) {
        if (!growth_of(note).is_ahead_of(growth_of(*shorter))) return;
        if (!noted.covers(shorter->stamp) ||
            first_other_time(shorter->description, dataset_of(note, note.id())->description)) {
          throw Fault(FaultKind::conflict, "dataset_exists", shorter->description.name + " has grown meanwhile");
        }
        return put_back(directory, shorter->description.name, note, txn);
      }
      if (revocations.is_pending("dataset/" + note.name())) {
        throw Fault(FaultKind::unavailable, "unsettled", note.name() + " is being deleted: try again");
      }
      const bool is_free = !is_contested && !directory.datasets.contains(note.name());
      name = is_free ? note.name() : stand_in_name(note.name(), note.id());
      if (directory.datasets.contains(name)) throw Fault(FaultKind::conflict, "dataset_exists", name + " is taken");
      put_back(directory, name, note, txn);
    };
    co_await context.catalog.edit(plan);
    if (!name.empty()) report.datasets.push_back(name);
  }
  co_await keep_undeleted(context, survey, report);
  co_await give_names_back(context, revocations, permit, freed, report);
  co_await settle_names(context, survey, report);
  if (!notes.empty() || !freed->empty()) co_await context.notes.spread();
}

Async<> settle_names(Context& context, const HolderSurvey& survey, const RecoveryReport& report) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    if (!directory.recovering || !directory.has_names_in_doubt || directory.generation != survey.generation) return;
    record::Recovering state = dated(*directory.recovering, Clock::now());
    for (const HolderId holder : survey.answered) {
      if (!is_absent(context, holder, report)) state.add_put_off(holder);
    }
    state.mutable_with_gaps()->Add(survey.with_gaps.begin(), survey.with_gaps.end());
    if (verdict_on(context, state).knows_deletions) txn.deletes.push_back({keys::kNamesInDoubt});
  };
  if (context.catalog.directory().has_names_in_doubt) co_await context.catalog.edit(plan);
}

}  // namespace dlvr
