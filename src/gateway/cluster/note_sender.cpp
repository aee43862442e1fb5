#include "gateway/cluster/note_sender.h"

#include <spdlog/spdlog.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 500ms;
constexpr Duration kSpreadPatience = 2s;
constexpr Duration kCallTimeout = 30s;
constexpr int kNotesForEachCall = 32;
constexpr size_t kBytesForEachCall = 1 << 20;
constexpr size_t kMaxControlBytes = 16 << 10;

}  // namespace

bool NoteSender::Noted::describes(const DatasetEntry& dataset) const {
  const auto found = described.find(dataset.id);
  return found != described.end() && found->second >= dataset.description.timesteps;
}

NoteSender::NoteSender(Node& node, Catalog& catalog, Roster& roster, std::function<bool()> is_in_charge)
    : node_(node), catalog_(catalog), roster_(roster) {
  node.fleet().on_connect([this](const FleetMember& member) { noted_.erase(member.id); });
  spawn(node.loop(), run(std::move(is_in_charge)));
}

Async<bool> NoteSender::describe(HolderId holder, DatasetId dataset) {
  const std::function send = [&] { return send_missing(holder); };
  // Blocks of a dataset that has been deleted meanwhile are refused by the catalog.
  const auto must_send = [&] {
    const DatasetPtr entry = catalog_.directory().find(dataset);
    return entry && !(noted_.contains(holder) && noted_.at(holder).describes(*entry));
  };
  try {
    while (must_send()) {
      if (is_up_to_date(holder, catalog_.directory().edition)) co_return false;  // The holder knows it as deleted.
      co_await sending_.run_or_join(holder, send);
    }
    co_return true;
  } catch (const Fault&) {
    co_return false;
  }
}

Async<> NoteSender::spread() {
  const Revision edition = catalog_.directory().edition;
  start_updates();
  for (const Time deadline = Clock::now() + kSpreadPatience; !updating_.empty() && Clock::now() < deadline;) {
    co_await updated_.wait(deadline);
    std::set<int> groups;
    for (const auto& [id, member] : roster_.members()) {
      if (is_up_to_date(id, edition)) groups.insert(member.group);
    }
    if (groups.size() >= kCopies) co_return;
  }
}

uint32_t NoteSender::most_timesteps(DatasetId dataset) const {
  uint32_t most = 0;
  for (const auto& [holder, noted] : noted_) {
    const auto found = noted.described.find(dataset);
    if (found != noted.described.end()) most = std::max(most, found->second);
  }
  return most;
}

bool NoteSender::is_up_to_date(HolderId holder, Revision edition) const {
  const auto noted = noted_.find(holder);
  return noted != noted_.end() && noted->second.edition >= edition;
}

// Some of the notes that the holder lacks, if it lacks any.
wire::KeepDatasetNotes NoteSender::missing(const Noted& noted) const {
  wire::KeepDatasetNotes request;
  const auto has_room = [&] {
    return request.notes_size() < kNotesForEachCall && request.ByteSizeLong() < kBytesForEachCall;
  };
  for (const auto& [name, dataset] : catalog_.directory().datasets) {
    if (noted.describes(*dataset) || noted.deleted.contains(dataset->id) || !has_room()) continue;
    wire::DatasetNote& note = *request.add_notes();
    note.set_id(dataset->id);
    note.set_name(name);
    note.set_record(dataset->record);
    note.set_version(dataset->description.timesteps);
  }
  for (const DatasetId dataset : catalog_.directory().deleted) {
    if (noted.deleted.contains(dataset) || !has_room()) continue;
    wire::DatasetNote& note = *request.add_notes();
    note.set_id(dataset);
    note.set_deleted(true);
  }
  return request;
}

// The first call on a connection sends nothing, and learns what the holder has.
Async<> NoteSender::send_missing(HolderId holder) {
  const bool is_known = noted_.contains(holder);
  wire::KeepDatasetNotes request = is_known ? missing(noted_.at(holder)) : wire::KeepDatasetNotes();
  if (!is_known || !request.notes().empty()) {
    const Lane lane = request.ByteSizeLong() <= kMaxControlBytes ? Lane::control : Lane::bulk;
    const auto reply = co_await roster_.call<wire::NotedDatasets>(holder, std::move(request), lane, kCallTimeout);
    noted_[holder] = {{reply.message.described().begin(), reply.message.described().end()},
                      {reply.message.deleted().begin(), reply.message.deleted().end()}};
  }
  if (Noted& noted = noted_.at(holder); missing(noted).notes().empty()) noted.edition = catalog_.directory().edition;
}

void NoteSender::start_updates() {
  for (const auto& [id, member] : roster_.members()) {
    if (member.has_failed() || is_up_to_date(id, catalog_.directory().edition)) continue;
    if (updating_.insert(id).second) spawn(node_.loop(), update(id));
  }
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
