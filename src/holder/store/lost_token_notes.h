#pragma once

#include <set>

#include "common/net/concurrency.h"
#include "common/protocol/lost_tokens.h"
#include "holder/store/workers.h"

namespace dlvr {

// Serves the calls of common/protocol/lost_tokens.proto. A question never waits for the disk.
class LostTokenNotes {
 public:
  LostTokenNotes(Node& node, StorageWorkers& workers);

 private:
  void add(const google::protobuf::RepeatedPtrField<std::string>& hashes);
  wire::LostTokens all() const;
  Async<Parcel<wire::LostTokens>> answer(Incoming<wire::AskLostTokens> call) const;
  Async<Parcel<wire::LostTokens>> keep(Incoming<wire::KeepLostTokens> call);
  Async<> save();

  StorageWorkers& workers_;
  std::set<std::string> hashes_;
  uint64_t digest_ = 0;
  size_t saved_ = 0;  // How many of them.
  SingleFlight<int> saving_;
};

}  // namespace dlvr
