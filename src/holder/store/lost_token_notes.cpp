#include "holder/store/lost_token_notes.h"

#include "holder/store/evidence_service.h"
#include "holder/store/note_file.h"

namespace dlvr {

constexpr const char* kFileName = "lost-tokens";

template <class Message>
void LostTokenNotes::add(const Message& message) {
  for (const std::string& hash : message.hashes()) {
    if (!hashes_.insert(hash).second) continue;
    digest_ += digest_of_lost_token(hash);
    writers_.note_lost(hash);
    ++version_;
  }
  for (const auto& [name, revocation] : message.revoked_holders()) {
    if (std::exchange(revoked_holders_[name], revocation) != revocation) ++version_;
  }
}

LostTokenNotes::LostTokenNotes(Node& node, StorageWorkers& workers, WriterLists& writers, FolderNote& folder)
    : workers_(workers), writers_(writers), folder_(folder) {
  wire::LostTokens note;
  const NoteState state = load_note(workers.store.disk(), kFileName, note);
  if (state == NoteState::damaged || state == NoteState::unreadable) folder.set_gaps(true);
  is_unread_ = state == NoteState::unreadable;
  add(note);
  distrusted_ = {note.distrusted().begin(), note.distrusted().end()};
  saved_version_ = version_;
  node.router().serve<wire::AskLostTokens, wire::LostTokens>(Role::gateway,
                                                             [this](auto call) { return answer(std::move(call)); });
  node.router().serve<wire::KeepLostTokens, wire::LostTokens>(Role::gateway,
                                                              [this](auto call) { return keep(std::move(call)); });
}

wire::LostTokens LostTokenNotes::all() const {
  wire::LostTokens tokens;
  tokens.mutable_hashes()->Add(hashes_.begin(), hashes_.end());
  tokens.mutable_revoked_holders()->insert(revoked_holders_.begin(), revoked_holders_.end());
  tokens.mutable_distrusted()->Add(distrusted_.begin(), distrusted_.end());
  return tokens;
}

Async<Parcel<wire::LostTokens>> LostTokenNotes::answer(Incoming<wire::AskLostTokens> call) {
  co_await require_admitted(folder_);
  if (is_unread_) co_await read_again();
  Parcel<wire::LostTokens> reply;
  reply.message = all();
  reply.message.set_has_gaps(folder_.has_gaps());
  if (call.message.digest() == digest_) {
    reply.message.clear_hashes();
    reply.message.set_are_the_same(true);
  }
  co_return reply;
}

Async<Parcel<wire::LostTokens>> LostTokenNotes::keep(Incoming<wire::KeepLostTokens> call) {
  add(call.message);
  for (const auto& [name, revocation] : call.message.revoked_holders()) distrusted_.insert(name);
  for (const std::string& name : call.message.drained()) distrusted_.erase(name);
  writers_.learn(call.message);
  const std::function save_all = [this] { return save(); };
  for (const uint64_t wanted = version_; saved_version_ < wanted;) co_await saving_.run_or_join(0, save_all);
  Parcel<wire::LostTokens> reply;
  co_return reply;
}

Async<> LostTokenNotes::read_again() {
  wire::LostTokens note;
  const auto read = [&] { return read_note(workers_.store.disk(), kFileName, note); };
  const bool is_read = co_await workers_.write_note(read);
  if (is_read) is_unread_ = false;
  add(note);
}

Async<> LostTokenNotes::save() {
  if (is_unread_) co_await read_again();
  const wire::LostTokens note = all();
  const uint64_t version = version_;
  const auto write = [&] { write_note(workers_.store.disk(), kFileName, note); };
  co_await workers_.write_note(write);
  saved_version_ = version;
}

}  // namespace dlvr
