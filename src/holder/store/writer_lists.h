#pragma once

#include <map>

#include "common/net/concurrency.h"
#include "common/net/endpoint.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// What each gateway has last said of the tokens that may write, and of revoked holders. It hangs up on those that lose
// their right. In memory only: gateways say it again on connecting.
class WriterLists {
 public:
  explicit WriterLists(Endpoint& endpoint);

  // Throws a Fault if the grant's token, or the holder that shows it, has been revoked. Just after a start, it waits
  // for a gateway's word.
  Async<> require_unrevoked(ConnectionPtr bearer, wire::StorageGrant grant);

 private:
  bool is_void(const wire::StorageGrant& grant) const;

  std::map<ConnectionPtr, wire::Writers> lists_;
  std::map<ConnectionPtr, wire::StorageGrant> loaders_;  // With the last grant that each has shown.
  Signal told_;
};

}  // namespace dlvr
