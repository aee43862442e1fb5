#include "holder/store/lost_token_notes.h"

#include "holder/store/note_file.h"

namespace dlvr {

constexpr const char* kFileName = "lost-tokens";

LostTokenNotes::LostTokenNotes(Node& node, StorageWorkers& workers) : workers_(workers) {
  if (wire::LostTokens note; read_note(workers.store.disk(), kFileName, note)) add(note.hashes());
  saved_ = hashes_.size();
  node.router().serve<wire::AskLostTokens, wire::LostTokens>(Role::gateway,
                                                             [this](auto call) { return answer(std::move(call)); });
  node.router().serve<wire::KeepLostTokens, wire::LostTokens>(Role::gateway,
                                                              [this](auto call) { return keep(std::move(call)); });
}

void LostTokenNotes::add(const google::protobuf::RepeatedPtrField<std::string>& hashes) {
  for (const std::string& hash : hashes) {
    if (hashes_.insert(hash).second) digest_ += digest_of_lost_token(hash);
  }
}

wire::LostTokens LostTokenNotes::all() const {
  wire::LostTokens tokens;
  tokens.mutable_hashes()->Add(hashes_.begin(), hashes_.end());
  return tokens;
}

Async<Parcel<wire::LostTokens>> LostTokenNotes::answer(Incoming<wire::AskLostTokens> call) const {
  Parcel<wire::LostTokens> reply;
  if (call.message.digest() == digest_) {
    reply.message.set_are_the_same(true);
  } else {
    reply.message = all();
  }
  co_return reply;
}

Async<Parcel<wire::LostTokens>> LostTokenNotes::keep(Incoming<wire::KeepLostTokens> call) {
  add(call.message.hashes());
  const std::function save_all = [this] { return save(); };
  for (const size_t wanted = hashes_.size(); saved_ < wanted;) co_await saving_.run_or_join(0, save_all);
  Parcel<wire::LostTokens> reply;
  co_return reply;
}

Async<> LostTokenNotes::save() {
  const wire::LostTokens note = all();
  const auto write = [&] { write_note(workers_.store.disk(), kFileName, note); };
  co_await workers_.write(write);
  saved_ = note.hashes_size();
}

}  // namespace dlvr
