#pragma once

#include <map>

#include "common/net/concurrency.h"
#include "common/net/router.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// What each gateway has last said of the tokens that may write. In memory only: gateways say it again on connecting.
class WriterLists {
 public:
  explicit WriterLists(Router& router);

  // Throws a Fault if the grant's token has been revoked. Just after a start, it waits for a gateway's word.
  Async<> require_writer(wire::StorageGrant grant);

 private:
  std::map<ConnectionPtr, wire::Writers> lists_;
  Signal told_;
};

}  // namespace dlvr
