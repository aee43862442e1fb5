#include "gateway/cluster/note_sender.h"

#include <spdlog/spdlog.h>

#include "common/base/hash.h"
#include "common/net/time_slice.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 500ms;
constexpr Duration kSpreadPatience = 2s, kLookAgain = 100ms;
constexpr Duration kCallTimeout = 30s;
constexpr int kNotesForEachCall = 32;
constexpr size_t kBytesForEachCall = 1 << 20;
constexpr size_t kMaxControlBytes = 16 << 10;

uint64_t checksum_of(const std::string& text) { return checksum(std::as_bytes(std::span(text))); }

template <class Value>
Value value_or_zero(const google::protobuf::Map<uint64_t, Value>& values, DatasetId dataset) {
  return values.contains(dataset) ? values.at(dataset) : 0;
}

}  // namespace

uint64_t times_digest(const Dataset& dataset, uint32_t timesteps) {
  return dataset.times.empty() ? 0 : checksum(std::as_bytes(std::span(dataset.times).first(timesteps)));
}

Growth growth_of(const Dataset& dataset) {
  const bool has_fills = dataset.conversion && dataset.conversion->fills;
  return {dataset.timesteps, has_fills ? dataset.conversion->fills->size() : 0};
}

wire::DatasetNote note_of(const DatasetEntry& dataset) {
  wire::DatasetNote note;
  note.set_id(dataset.id);
  note.set_name(dataset.description.name);
  note.set_record(dataset.record);
  note.set_version(dataset.description.timesteps);
  note.set_fills(growth_of(dataset.description).second);
  note.set_times_digest(times_digest(dataset.description, dataset.description.timesteps));
  return note;
}

NoteSender::NoteSender(Node& node, Catalog& catalog, Roster& roster, std::function<bool()> is_in_charge)
    : node_(node), catalog_(catalog), roster_(roster) {
  node.fleet().on_connect([this](const FleetMember& member) { noted_.erase(member.id); });
  catalog.on_edition([this] { follow_directory(); });
  spawn(node.loop(), run(std::move(is_in_charge)));
}

void NoteSender::follow_directory() {
  const Directory& directory = catalog_.directory();
  // A recovery may have revived a dataset.
  if (std::exchange(recovered_, directory.recovered_revision) != recovered_) noted_.clear();
  times_digests_.clear();
  // Encoded lists can be joined, so one entry serves for all.
  wire::HolderList one;
  wire::HolderList::Holder& holder = *one.add_holders();
  holders_.clear();
  for (const auto& [name, record] : directory.holders) {
    holder.set_name(name);
    holder.set_group(record.group());
    holder.set_address(record.address());
    holder.set_draining(record.draining());
    holder.set_emptying(record.draining() && !is_released(record));
    one.AppendToString(&holders_);
  }
  holders_digest_ = checksum_of(holders_);
}

// Its note is then all that tells its blocks from those of the same timesteps in the catalog, so it must stay.
bool NoteSender::has_other_times(const Noted::Description& noted, const DatasetEntry& dataset) {
  if (noted.times_digest == 0 || noted.version > dataset.description.timesteps) return false;
  const auto [digest, is_new] = times_digests_.try_emplace({dataset.id, noted.version});
  if (is_new) digest->second = times_digest(dataset.description, noted.version);
  return digest->second != noted.times_digest;
}

bool NoteSender::describes(const Noted& noted, const DatasetEntry& dataset) {
  const auto found = noted.described.find(dataset.id);
  return found != noted.described.end() &&
         Growth(found->second.version, found->second.fills) >= growth_of(dataset.description) &&
         !has_other_times(found->second, dataset);
}

bool NoteSender::needs(const Noted& noted, const DatasetEntry& dataset) {
  const auto found = noted.described.find(dataset.id);
  if (found == noted.described.end()) return !noted.deleted.contains(dataset.id);
  const Noted::Description& has = found->second;
  if (has.version > dataset.description.timesteps || has_other_times(has, dataset)) return false;
  const bool is_renamed = has.name_checksum != 0 && has.name_checksum != checksum_of(dataset.description.name);
  return Growth(has.version, has.fills) < growth_of(dataset.description) || is_renamed;
}

Async<bool> NoteSender::describe(HolderId holder, DatasetId dataset) {
  const std::function send = [&] { return send_missing(holder); };
  // Blocks of a dataset that has been deleted meanwhile are refused by the catalog.
  const auto must_send = [&] {
    const DatasetPtr entry = catalog_.directory().find(dataset);
    return entry && !(noted_.contains(holder) && describes(noted_.at(holder), *entry));
  };
  try {
    while (must_send()) {
      if (is_up_to_date(holder, catalog_.directory().edition)) co_return false;  // Its note is at odds.
      co_await sending_.run_or_join(holder, send);
    }
    co_return true;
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

bool NoteSender::is_up_to_date(HolderId holder, Revision edition) const {
  const auto noted = noted_.find(holder);
  return noted != noted_.end() && noted->second.edition >= edition;
}

// Some of the notes that the holder lacks, if it lacks any.
wire::KeepDatasetNotes NoteSender::missing(const Noted& noted) {
  wire::KeepDatasetNotes request;
  const auto has_room = [&] {
    return request.notes_size() < kNotesForEachCall && request.ByteSizeLong() < kBytesForEachCall;
  };
  for (const auto& [name, dataset] : catalog_.directory().datasets) {
    if (needs(noted, *dataset) && has_room()) *request.add_notes() = note_of(*dataset);
  }
  for (const DatasetId dataset : catalog_.directory().deleted) {
    if (noted.deleted.contains(dataset) || !has_room()) continue;
    wire::DatasetNote& note = *request.add_notes();
    note.set_id(dataset);
    note.set_deleted(true);
  }
  // While holders first join there is nothing to recover.
  if (noted.holders_digest != holders_digest_ && !catalog_.directory().datasets.empty()) {
    // Parsing merges the two parts of the field.
    request.mutable_holders()->set_digest(holders_digest_);
    wire::KeepDatasetNotes::GetReflection()->MutableUnknownFields(&request)->AddLengthDelimited(
        wire::KeepDatasetNotes::kHoldersFieldNumber, holders_);
  }
  return request;
}

// The first call on a connection sends nothing, and learns what the holder has.
Async<> NoteSender::send_missing(HolderId holder) {
  const bool is_known = noted_.contains(holder);
  wire::KeepDatasetNotes request = is_known ? missing(noted_.at(holder)) : wire::KeepDatasetNotes();
  if (!is_known || request.ByteSizeLong() > 0) {
    const Lane lane = request.ByteSizeLong() <= kMaxControlBytes ? Lane::control : Lane::bulk;
    const uint64_t holders_sent = request.holders().digest();
    const auto reply = co_await roster_.call<wire::NotedDatasets>(holder, std::move(request), lane, kCallTimeout);
    const wire::NotedDatasets& has = reply.message;
    Noted& noted = noted_[holder] = {.deleted = {has.deleted().begin(), has.deleted().end()},
                                     .holders_digest = holders_sent != 0 ? holders_sent : has.holders_digest()};
    for (const auto& [dataset, version] : has.described()) {
      noted.described[dataset] = {version, value_or_zero(has.fills(), dataset),
                                  value_or_zero(has.times_digests(), dataset),
                                  value_or_zero(has.name_checksums(), dataset)};
    }
  }
  if (Noted& noted = noted_.at(holder); missing(noted).ByteSizeLong() == 0)
    noted.edition = catalog_.directory().edition;
}

void NoteSender::start_updates() {
  std::vector<HolderId> holders;
  for (const auto& [id, member] : roster_.members()) {
    if (member.has_failed() || is_up_to_date(id, catalog_.directory().edition)) continue;
    if (updating_.insert(id).second) holders.push_back(id);
  }
  spawn_each(node_.loop(), std::move(holders), std::bind_front(&NoteSender::update, this));
}

Async<> NoteSender::update(HolderId holder) {
  const std::function send = [&] { return send_missing(holder); };
  try {
    while (!is_up_to_date(holder, catalog_.directory().edition)) co_await sending_.run_or_join(holder, send);
  } catch (const Fault& fault) {
    spdlog::debug("sending notes of datasets: {}", fault.what());
  }
  updating_.erase(holder);
  updated_.notify_all();
}

Async<> NoteSender::run(std::function<bool()> is_in_charge) {
  while (true) {
    co_await sleep_for(kTurn);
    if (is_in_charge()) start_updates();
  }
}

}  // namespace dlvr
