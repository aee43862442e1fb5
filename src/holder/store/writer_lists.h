#pragma once

#include <map>
#include <set>

#include "common/net/concurrency.h"
#include "common/net/endpoint.h"
#include "common/protocol/lost_tokens.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// What gateways have said of lost tokens, and of revoked holders. It hangs up on those that lose their right.
// Gateways name the revoked holders again on connecting, since a new site may use their names.
class WriterLists {
 public:
  explicit WriterLists(Endpoint& endpoint) : endpoint_(endpoint) {}

  void note_lost(const std::string& token_hash) { lost_.insert(digest_of_lost_token(token_hash)); }
  // A gateway's word, once its tokens have been noted.
  void learn(const wire::KeepLostTokens& list);

  // Throws a Fault if the grant's token, or the holder that shows it, has been revoked. Just after a start, it waits
  // for a gateway's word.
  Async<> require_unrevoked(ConnectionPtr bearer, wire::StorageGrant grant);

 private:
  bool is_void(const wire::StorageGrant& grant) const { return lost_.contains(grant.writer()); }

  Endpoint& endpoint_;
  bool was_told_ = false;
  std::set<uint64_t> lost_;
  std::set<std::string> drained_;                        // Unlike other revoked holders, they can be let in again.
  std::map<ConnectionPtr, wire::StorageGrant> loaders_;  // With the last grant that each has shown.
  Signal told_;
};

}  // namespace dlvr
