#pragma once

#include <map>
#include <set>

#include "common/net/concurrency.h"
#include "common/net/endpoint.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// What gateways have said of lost tokens, and of revoked holders. It hangs up on those that lose their right.
// In memory only: gateways say it again on connecting.
class WriterLists {
 public:
  explicit WriterLists(Endpoint& endpoint);

  // Throws a Fault if the grant's token, or the holder that shows it, has been revoked. Just after a start, it waits
  // for a gateway's word.
  Async<> require_unrevoked(ConnectionPtr bearer, wire::StorageGrant grant);

 private:
  bool is_void(const wire::StorageGrant& grant) const { return lost_.contains(grant.writer()); }

  bool was_told_ = false;
  std::set<uint64_t> lost_;
  std::map<ConnectionPtr, wire::StorageGrant> loaders_;  // With the last grant that each has shown.
  Signal told_;
};

}  // namespace dlvr
