#include "gateway/cluster/note_sender.h"

#include <spdlog/spdlog.h>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/hash.h"
#include "common/net/time_slice.h"
#include "gateway/cluster/newcomers.h"
#include "gateway/cluster/noted_times.h"
#include "gateway/cluster/stand_in_name.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 500ms;
constexpr Duration kSpreadPatience = 2s, kIntroductionPatience = 15s, kLookAgain = 100ms;
constexpr Duration kCallTimeout = 30s;
constexpr int kNotesForEachCall = 32;
constexpr size_t kBytesForEachCall = 1 << 20;
constexpr size_t kMaxControlBytes = 16 << 10;

uint64_t checksum_of(const std::string& text) { return checksum(std::as_bytes(std::span(text))); }

// A plain write-off risks no block, so that holder may yet return with an older catalog.
bool is_loss_accepted(const Directory& directory, HolderId holder) {
  return is_written_off(directory, holder) && directory.write_offs.holders().at(holder).loss_accepted();
}

template <class Value>
Value value_or_zero(const google::protobuf::Map<uint64_t, Value>& values, DatasetId dataset) {
  return values.contains(dataset) ? values.at(dataset) : Value();
}

// Such a catalog may be a lost one's successor that has yet to hear of its data.
bool is_unused(const Directory& directory) { return directory.datasets.empty() && directory.deleted.empty(); }

bool knows_as_overruled(const NotedDatasets& noted, DatasetId dataset, uint64_t deletion) {
  return noted.overruled.contains(dataset) && noted.overruled.at(dataset).contains(deletion);
}

bool has_outlived(const NotedDatasets& noted, const Directory& directory, const record::Deletion& deletion) {
  const auto described = noted.described.find(deletion.dataset());
  return knows_as_overruled(noted, deletion.dataset(), deletion.id()) ||
         (described != noted.described.end() && may_predate(directory, deletion, described->second.generation));
}

// A holder that knows of another deletion, and that this one was overruled, knows of a later one. That must stay.
bool knows(const NotedDatasets& noted, const record::Deletion& deletion) {
  const auto found = noted.deletions.find(deletion.dataset());
  return found != noted.deletions.end() &&
         (found->second == deletion.id() || knows_as_overruled(noted, deletion.dataset(), deletion.id()));
}

void add_deletion(const record::Deletion& deletion, bool is_final, wire::DatasetNote& note) {
  note.set_id(deletion.dataset());
  note.set_deleted(true);
  note.set_deletion(deletion.id());
  note.set_only_hides(!is_final);
}

}  // namespace

uint64_t times_digest(const Dataset& dataset, uint32_t timesteps) {
  return dataset.times.empty() ? 0 : checksum(std::as_bytes(std::span(dataset.times).first(timesteps)));
}

Growth growth_of(const DatasetEntry& dataset) {
  const std::optional<Conversion>& conversion = dataset.description.conversion;
  std::set<double> fills;
  if (conversion && conversion->fills) fills.insert(conversion->fills->begin(), conversion->fills->end());
  return {dataset.description.timesteps, dataset.edits, static_cast<uint32_t>(fills.size())};
}

NotedDatasets NotedDatasets::of(const wire::NotedDatasets& noted) {
  NotedDatasets all{.unreadable = {noted.unreadable().begin(), noted.unreadable().end()},
                    .has_gaps = noted.has_gaps(),
                    .is_refilling = noted.is_refilling()};
  for (const auto& [dataset, deletion] : noted.deletions()) all.deletions[dataset] = deletion;
  all.deleted = {noted.deleted().begin(), noted.deleted().end()};
  for (const auto& [dataset, ids] : noted.overruled()) all.overruled[dataset] = {ids.ids().begin(), ids.ids().end()};
  for (const auto& [dataset, version] : noted.described()) {
    all.described[dataset] = {{version, value_or_zero(noted.edits(), dataset), value_or_zero(noted.fills(), dataset)},
                              value_or_zero(noted.times_digests(), dataset),
                              value_or_zero(noted.name_checksums(), dataset),
                              value_or_zero(noted.generations(), dataset)};
  }
  return all;
}

wire::DatasetNote note_of(const DatasetEntry& dataset) {
  wire::DatasetNote note;
  note.set_id(dataset.id);
  note.set_name(own_name(dataset));
  note.set_record(dataset.record);
  note.set_version(dataset.description.timesteps);
  note.set_fills(growth_of(dataset).fills);
  note.mutable_edits()->add_counts(dataset.edits);
  note.set_times_digest(times_digest(dataset.description, dataset.description.timesteps));
  return note;
}

NoteSender::NoteSender(Node& node, Catalog& catalog, Roster& roster, std::function<bool()> is_in_charge,
                       std::function<bool()> is_sound)
    : node_(node), catalog_(catalog), roster_(roster), is_sound_(std::move(is_sound)) {
  node.fleet().on_connect([this](const FleetMember& member) {
    noted_.erase(member.id);
    filling_in_.insert(member.id);
    spawn(node_.loop(), fill_in(member.id, member.connection));
  });
  catalog.on_edition([this] { follow_directory(); });
  spawn(node.loop(), run(std::move(is_in_charge)));
}

void NoteSender::follow_directory() {
  const Directory& directory = catalog_.directory();
  times_digests_.clear();
  generations_seen_.insert(generation_to_note(directory));
  if (directory.recovering) {
    for (auto& [id, noted] : noted_) noted.is_refilled = false;
  }
  wire::HolderList list;
  for (const auto& [name, record] : directory.holders) {
    wire::HolderList::Holder& holder = *list.add_holders();
    holder.set_name(name);
    holder.set_group(record.group());
    holder.set_address(record.address());
    holder.set_draining(record.draining());
    holder.set_emptying(record.draining() && !is_released(record));
    holder.set_newcomer(record.newcomer());
    holder.set_replaced(is_replaced(record));
  }
  holder_lists_.set(list);
}

// Its note is then all that tells its blocks from those of the same timesteps in the catalog, so it must stay.
bool NoteSender::has_other_times(const Noted::Description& noted, const DatasetEntry& dataset) {
  if (noted.times_digest == 0 || noted.growth.timesteps > dataset.description.timesteps) return false;
  const auto [digest, is_new] = times_digests_.try_emplace({dataset.id, noted.growth.timesteps});
  if (is_new) digest->second = times_digest(dataset.description, noted.growth.timesteps);
  return digest->second != noted.times_digest;
}

bool NoteSender::describes(const NotedDatasets& noted, const DatasetEntry& dataset) {
  const auto found = noted.described.find(dataset.id);
  return found != noted.described.end() && !growth_of(dataset).is_ahead_of(found->second.growth) &&
         !has_other_times(found->second, dataset);
}

bool NoteSender::is_ready_for_blocks(const NotedDatasets& noted, const DatasetEntry& dataset) {
  const uint64_t generation = generation_to_note(catalog_.directory());
  return describes(noted, dataset) && (generation == 0 || noted.described.at(dataset.id).generation == generation);
}

bool NoteSender::needs(const Noted& noted, const DatasetEntry& dataset) {
  const auto found = noted.described.find(dataset.id);
  if (found == noted.described.end()) return true;
  const Noted::Description& has = found->second;
  const Growth growth = growth_of(dataset);
  if (Growth{has.growth.timesteps, has.growth.edits} > growth || has_other_times(has, dataset)) return false;
  const bool is_renamed = has.name_checksum != 0 && has.name_checksum != checksum_of(own_name(dataset));
  const bool knows_better = is_renamed && is_guessed(dataset) && !is_guessed(dataset.id, has.name_checksum) &&
                            has.growth.timesteps == dataset.description.timesteps;
  return !knows_better && (growth > has.growth || is_renamed);
}

// What the holder lacks of a dataset that is on record.
std::optional<wire::DatasetNote> NoteSender::note_for(const Noted& noted, const DatasetEntry& dataset) {
  const Directory& directory = catalog_.directory();
  const auto hidden = directory.hidden.find(dataset.id);
  const auto kept = directory.kept.find(dataset.id);
  const bool is_marked = noted.deletions.contains(dataset.id);
  bool lacks_decision = false;
  if (hidden != directory.hidden.end()) {
    lacks_decision = !knows(noted, hidden->second);
  } else if (is_marked && (kept == directory.kept.end() || !kept->second.contains(noted.deletions.at(dataset.id)))) {
    return std::nullopt;  // A recovery has yet to hear of that deletion.
  } else if (kept != directory.kept.end()) {
    const auto is_known = [&](uint64_t deletion) { return knows_as_overruled(noted, dataset.id, deletion); };
    lacks_decision = is_marked || !std::ranges::all_of(kept->second, is_known);
  }
  const bool needs_description = needs(noted, dataset);
  if (!needs_description && !lacks_decision) return std::nullopt;
  wire::DatasetNote note = needs_description ? note_of(dataset) : wire::DatasetNote();
  note.set_id(dataset.id);
  if (!noted.described.contains(dataset.id)) note.set_generation(generation_to_note(directory));
  if (hidden != directory.hidden.end()) {
    const uint64_t id = lacks_decision ? hidden->second.id() : noted.deletions.at(dataset.id);
    add_deletion(deletion_of(dataset.id, id), /*is_final=*/false, note);
  }
  if (kept != directory.kept.end()) note.mutable_overruled()->Add(kept->second.begin(), kept->second.end());
  return note;
}

// Sends the generation, and replaces a note of other times if the holder has no block of those.
Async<bool> NoteSender::make_ready_for_blocks(HolderId holder, DatasetPtr dataset) {
  wire::KeepDatasetNotes request;
  wire::DatasetNote& note = *request.add_notes();
  if (!describes(noted_.at(holder), *dataset)) {
    const std::optional<uint32_t> timestep = co_await first_other_time(roster_, holder, dataset);
    if (!timestep || !is_sound_()) co_return false;
    note = note_of(*dataset);
    (*request.mutable_other_times_from())[dataset->id] = *timestep;
  }
  note.set_id(dataset->id);
  note.set_generation(generation_to_note(catalog_.directory()));
  const NotedDatasets noted = NotedDatasets::of(co_await send(holder, std::move(request)));
  if (!is_ready_for_blocks(noted, *dataset)) co_return false;
  if (noted_.contains(holder)) noted_.at(holder).described[dataset->id] = noted.described.at(dataset->id);
  co_return true;
}

Async<bool> NoteSender::describe(HolderId holder, DatasetId dataset) {
  const std::function send_all = [&] { return send_missing(holder); };
  // Blocks of a dataset that has been deleted meanwhile are refused by the catalog.
  const auto must_send = [&] {
    const DatasetPtr entry = catalog_.directory().find(dataset);
    return entry && !(noted_.contains(holder) && describes(noted_.at(holder), *entry));
  };
  try {
    while (must_send() && !is_up_to_date(holder, catalog_.directory().edition))
      co_await sending_.run_or_join(holder, send_all);
    const DatasetPtr entry = catalog_.directory().find(dataset);
    if (!entry || is_ready_for_blocks(noted_.at(holder), *entry)) co_return true;
    co_return co_await make_ready_for_blocks(holder, entry);
  } catch (const Fault&) {
    co_return false;
  }
}

Async<bool> NoteSender::spread(bool is_needed) {
  const Revision edition = catalog_.directory().edition;
  const Time began = Clock::now();
  start_updates();
  while (true) {
    std::set<int> groups, possible;
    bool awaits_live = false;
    for (const auto& [id, member] : roster_.members()) {
      if (is_up_to_date(id, edition) || (updating_.contains(id) && !member.has_failed())) possible.insert(member.group);
      if (is_up_to_date(id, edition)) {
        groups.insert(member.group);
      } else if (member.is_live() && updating_.contains(id)) {
        awaits_live = true;
      }
    }
    const bool is_spread = groups.size() >= kCopies;
    const bool awaits_busy = is_needed && !is_spread && possible.size() >= kCopies;
    const Time deadline = awaits_busy ? Time::max() : began + kSpreadPatience;
    if ((is_spread && !awaits_live) || updating_.empty() || Clock::now() >= deadline) co_return is_spread;
    co_await updated_.wait(std::min(deadline, Clock::now() + kLookAgain));
  }
}

std::set<HolderId> NoteSender::holders_with(Revision edition) const {
  std::set<HolderId> holders;
  for (const auto& [id, noted] : noted_) {
    if (noted.edition >= edition) holders.insert(id);
  }
  return holders;
}

void NoteSender::note_refilled(HolderId holder) {
  const auto noted = noted_.find(holder);
  if (noted == noted_.end() || !noted->second.is_refilling || noted->second.is_refilled || !is_sound_()) return;
  // A recovery leaves the places of lost copies vacant, so any of those may be this holder's.
  if (!roster_.find(holder)->newcomer &&
      std::ranges::any_of(catalog_.replica().all_block_tables(), &BlockTable::has_vacancies))
    return;
  noted->second.is_refilled = true;
  noted->second.edition = 0;
}

Async<> NoteSender::spare_kept(HolderId holder, std::set<DatasetId>& deleted) {
  if (deleted.empty()) co_return;
  const wire::KeepDatasetNotes no_notes;
  const NotedDatasets noted = NotedDatasets::of(co_await send(holder, no_notes));
  const Directory& directory = catalog_.directory();
  std::erase_if(deleted, [&](DatasetId id) {
    return !is_deleted_for_good(directory, id) || noted.unreadable.contains(id) ||
           has_outlived(noted, directory, directory.deleted.at(id));
  });
}

bool NoteSender::is_up_to_date(HolderId holder, Revision edition) const {
  const auto noted = noted_.find(holder);
  return noted != noted_.end() && noted->second.edition >= edition;
}

// Some of the notes that the holder lacks, if it lacks any.
wire::KeepDatasetNotes NoteSender::missing(const Noted& noted) {
  wire::KeepDatasetNotes request;
  if (may_be_foreign(catalog_.directory())) return request;
  const bool is_sound = is_sound_();
  const auto may_add = [&](DatasetId dataset) {
    return (is_sound || !noted.unreadable.contains(dataset)) && request.notes_size() < kNotesForEachCall &&
           request.ByteSizeLong() < kBytesForEachCall;
  };
  for (const auto& [name, dataset] : catalog_.directory().datasets) {
    std::optional<wire::DatasetNote> note = note_for(noted, *dataset);
    if (note && may_add(dataset->id)) *request.add_notes() = std::move(*note);
  }
  for (const auto& [dataset, deletion] : catalog_.directory().deleted) {
    // A catalog that was just restored may have yet to begin its epoch.
    const bool is_final = is_sound && is_deleted_for_good(catalog_.directory(), dataset) &&
                          !has_outlived(noted, catalog_.directory(), deletion);
    const bool is_known = knows(noted, deletion) && (!is_final || noted.deleted.contains(dataset));
    if (!is_known && may_add(dataset)) add_deletion(deletion, is_final, *request.add_notes());
  }
  if (is_sound && !request.notes().empty()) request.set_is_sound(true);
  if (is_sound && request.notes().empty()) request.set_closes_gaps(noted.has_gaps);
  if (is_sound && noted.is_refilled && !is_unused(catalog_.directory())) request.set_is_refilled(noted.is_refilling);
  // While holders first join there is nothing to recover.
  if (!catalog_.directory().datasets.empty()) holder_lists_.add_to(request, noted.holders_digest);
  return request;
}

Async<wire::NotedDatasets> NoteSender::send(HolderId holder, wire::KeepDatasetNotes request) {
  const Lane lane = request.ByteSizeLong() <= kMaxControlBytes ? Lane::control : Lane::bulk;
  auto reply = co_await roster_.call<wire::NotedDatasets>(holder, std::move(request), lane, kCallTimeout);
  for (const auto& [dataset, generation] : reply.message.generations()) generations_seen_.insert(generation);
  co_return std::move(reply.message);
}

// The first call on a connection sends nothing, and learns what the holder has.
Async<> NoteSender::send_missing(HolderId holder) {
  const bool is_known = noted_.contains(holder);
  const auto note_if_it_had_nothing = [&] {
    const Roster::Member* member = roster_.find(holder);
    if (member && (member->newcomer || catalog_.directory().datasets.empty())) note_refilled(holder);
  };
  note_if_it_had_nothing();
  wire::KeepDatasetNotes request = is_known ? missing(noted_.at(holder)) : wire::KeepDatasetNotes();
  if (!is_known || request.ByteSizeLong() > 0) {
    // The holder has merged a whole list, whatever another gateway has sent since. Changes it may have ignored.
    const uint64_t holders_sent = request.holders_since() == 0 ? request.holders().digest() : 0;
    const wire::NotedDatasets reply = co_await send(holder, std::move(request));
    noted_[holder] = {NotedDatasets::of(reply), holders_sent != 0 ? holders_sent : reply.holders_digest()};
    note_if_it_had_nothing();
  }
  if (Noted& noted = noted_.at(holder); missing(noted).ByteSizeLong() == 0)
    noted.edition = catalog_.directory().edition;
}

void NoteSender::start_updates() {
  if (!std::exchange(was_sound_, is_sound_()) && was_sound_) {
    for (auto& [id, noted] : noted_) noted.edition = 0;
  }
  std::vector<HolderId> holders;
  for (const auto& [id, member] : roster_.members()) {
    if (member.has_failed() || is_up_to_date(id, catalog_.directory().edition)) continue;
    if (updating_.insert(id).second) holders.push_back(id);
  }
  spawn_each(node_.loop(), std::move(holders), std::bind_front(&NoteSender::update, this));
}

Async<> NoteSender::update(HolderId holder) {
  const std::function send_all = [&] { return send_missing(holder); };
  try {
    while (!is_up_to_date(holder, catalog_.directory().edition)) co_await sending_.run_or_join(holder, send_all);
  } catch (const Fault& fault) {
    spdlog::debug("sending notes of datasets: {}", fault.what());
  }
  updating_.erase(holder);
  updated_.notify_all();
}

bool NoteSender::is_known_by(const std::set<HolderId>& holders) const {
  std::vector<OlderHolder> older;
  for (const auto& [id, member] : roster_.members()) {
    if (!member.newcomer && !member.released && !is_loss_accepted(catalog_.directory(), id))
      older.push_back({member.group, holders.contains(id)});
  }
  return is_newcomer_known(older);
}

bool NoteSender::can_introduce() const {
  std::set<HolderId> up;
  for (const auto& [id, member] : roster_.members()) {
    if (!member.has_failed()) up.insert(id);
  }
  return is_known_by(up);
}

// One try, for as many as a transaction takes.
Async<> NoteSender::introduce_newcomers() {
  const Revision edition = catalog_.directory().edition;
  const size_t listed = catalog_.directory().holders.size();
  co_await spread();
  if (!is_known_by(holders_with(edition))) co_return co_await sleep_for(kLookAgain);
  const std::function plan = [listed](const Directory& directory, Txn& txn) {
    for (auto [name, holder] : directory.holders) {
      if (!holder.newcomer() || holder.id() >= listed || txn.puts.size() == kMaxTxnOperations - 2) continue;
      holder.set_newcomer(false);
      txn.puts.push_back({keys::kHolders + name, holder.SerializeAsString()});
    }
  };
  co_await catalog_.edit(plan);
  co_await spread();
}

Async<> NoteSender::introduce(HolderId holder) {
  const std::function attempt = [this] { return introduce_newcomers(); };
  const Roster::Member* member = roster_.find(holder);
  for (const Time deadline = Clock::now() + kIntroductionPatience; member && member->newcomer;) {
    if (!can_introduce() || Clock::now() >= deadline) {
      throw Fault(FaultKind::unavailable, too_few_holders().reason,
                  "too few older holders have noted the new holder " + member->link->name +
                      " for its blocks to outlast a loss of the catalog: start them or write them off (`dlvr recover "
                      "--write-off NAMES --power-cut`)");
    }
    co_await introducing_.run_or_join(0, attempt);
  }
}

// After a failure it is left to run().
Async<> NoteSender::fill_in(HolderId holder, ConnectionPtr connection) {
  const std::function send_all = [&] { return send_missing(holder); };
  try {
    while (connection->is_open() && (!noted_.contains(holder) || noted_.at(holder).has_gaps)) {
      if (roster_.find(holder)->has_failed() || (noted_.contains(holder) && !is_sound_())) {
        co_await sleep_for(kLookAgain);
      } else {
        co_await sending_.run_or_join(holder, send_all);
      }
    }
    if (is_sound_()) co_await introduce(holder);
  } catch (const Fault& fault) {
    spdlog::debug("filling in a holder's notes: {}", fault.what());
  }
  filling_in_.erase(filling_in_.find(holder));
  updated_.notify_all();
}

Async<> NoteSender::await_filled_in(Time deadline) {
  const auto is_awaited = [this](HolderId holder) { return is_sound_() && roster_.find(holder)->is_live(); };
  while (Clock::now() < deadline && std::ranges::any_of(filling_in_, is_awaited))
    co_await updated_.wait(Clock::now() + kLookAgain);
}

Async<> NoteSender::run(std::function<bool()> is_in_charge) {
  while (true) {
    co_await sleep_for(kTurn);
    if (!is_in_charge()) continue;
    start_updates();
    const auto is_new = [](const auto& entry) { return entry.second.newcomer; };
    if (!is_sound_() || std::ranges::none_of(roster_.members(), is_new) || !can_introduce()) continue;
    try {
      co_await introduce_newcomers();
    } catch (const Fault& fault) {
      spdlog::debug("introducing new holders: {}", fault.what());
    }
  }
}

}  // namespace dlvr
