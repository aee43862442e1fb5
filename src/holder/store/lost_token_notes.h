#pragma once

#include <map>
#include <set>

#include "common/net/concurrency.h"
#include "common/protocol/lost_tokens.h"
#include "holder/store/workers.h"
#include "holder/store/writer_lists.h"

namespace dlvr {

// Serves the calls of common/protocol/lost_tokens.proto. A question never waits for the disk.
class LostTokenNotes {
 public:
  LostTokenNotes(Node& node, StorageWorkers& workers, WriterLists& writers);

 private:
  template <class Message>
  void add(const Message& message);
  wire::LostTokens all() const;
  Async<Parcel<wire::LostTokens>> answer(Incoming<wire::AskLostTokens> call) const;
  Async<Parcel<wire::LostTokens>> keep(Incoming<wire::KeepLostTokens> call);
  Async<> save();

  StorageWorkers& workers_;
  WriterLists& writers_;
  std::set<std::string> hashes_;
  uint64_t digest_ = 0;
  std::map<std::string, std::string> revoked_holders_;
  uint64_t version_ = 0, saved_version_ = 0;
  SingleFlight<int> saving_;
};

}  // namespace dlvr
