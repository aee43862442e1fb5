#pragma once

#include <map>
#include <set>

#include "common/net/concurrency.h"
#include "common/protocol/lost_tokens.h"
#include "holder/store/folder_note.h"
#include "holder/store/workers.h"
#include "holder/store/writer_lists.h"

namespace dlvr {

// Serves the calls of common/protocol/lost_tokens.proto. A question waits for the disk only after an error.
class LostTokenNotes {
 public:
  LostTokenNotes(Node& node, StorageWorkers& workers, WriterLists& writers, FolderNote& folder);

 private:
  template <class Message>
  void add(const Message& message);
  wire::LostTokens all() const;
  Async<Parcel<wire::LostTokens>> answer(Incoming<wire::AskLostTokens> call);
  Async<Parcel<wire::LostTokens>> keep(Incoming<wire::KeepLostTokens> call);
  Async<> read_again();
  Async<> save();

  StorageWorkers& workers_;
  WriterLists& writers_;
  FolderNote& folder_;
  bool is_unread_ = false;  // The file gave an error.
  std::set<std::string> hashes_;
  uint64_t digest_ = 0;
  std::map<std::string, std::string> revoked_holders_;
  std::set<std::string> distrusted_;
  uint64_t version_ = 0, saved_version_ = 0;
  SingleFlight<int> saving_;
};

}  // namespace dlvr
