#pragma once

#include <boost/asio/thread_pool.hpp>

#include <functional>
#include <memory>
#include <vector>

#include "base/fault.h"
#include "catalog/etcd_json.h"
#include "catalog/member_client.h"

namespace dlvr {

// A client of an etcd cluster. A call goes to the member that answered last, and also to the next ones if that one
// fails or dawdles. It throws an unavailable Fault, "catalog_down", when none has answered in time. Reads and watches
// throw "catalog_restored" if the cluster is not the one that answered first, or has gone back in time.
class Etcd {
 public:
  // Long answers are decoded on `workers`.
  Etcd(const std::vector<std::string>& addresses, const CredentialFiles& files, Link& link, asio::thread_pool& workers);

  // Sees every write that had been acknowledged when it began.
  Async<Snapshot> read(std::vector<KeyRange> ranges);

  // Gives the new revision, or nothing if a key had changed. The request may reach several members, and arbitrarily
  // late, so neither "nothing" nor a Fault means that it did not happen. Hence every Txn must compare a key that it
  // changes and that never returns to an earlier revision, and its caller must recognise its own work when it retries.
  Async<std::optional<Revision>> commit(Txn txn);

  Async<LeaseId> grant_lease(int64_t seconds);
  // False if the lease has ended.
  Async<bool> renew_lease(LeaseId lease);

  // Reports changes from revision `from` on. Returns if they have been compacted away, and throws if the member fails.
  // A member that merely stalls goes unnoticed: see restart_watch().
  Async<> watch(KeyRange range, Revision from, std::function<void(std::vector<KeyValue>)> on_changes);
  bool watches_answering_member() const { return watched_ == preferred_; }
  // Makes watch() throw.
  void restart_watch() { members_[watched_]->stop_stream(); }

 private:
  template <class Answer>
  Async<Answer> call(std::string path, std::string request, Answer (*decode)(const std::string&));
  template <class Answer>
  Async<Answer> decoded(std::string text, Answer (*decode)(const std::string&));

  Async<> ask_the_log();
  void note(ClusterId cluster, Revision revision);

  std::vector<std::unique_ptr<MemberClient>> members_;
  asio::thread_pool& workers_;
  ClusterId cluster_ = 0;
  Revision newest_ = 0;  // That a read or a watch has shown.
  Time read_at_;         // When the latest read that worked began.
  bool restored_ = false;
  size_t preferred_, watched_ = 0;
};

}  // namespace dlvr
