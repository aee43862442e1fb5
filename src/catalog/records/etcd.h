#pragma once

#include <boost/asio/thread_pool.hpp>

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "catalog/records/etcd_json.h"
#include "catalog/records/member_client.h"
#include "common/base/fault.h"

namespace dlvr {

// A client of an etcd cluster. A call goes to the member that answered last, and also to the next ones if that one
// fails or is silent. It throws an unavailable Fault, "catalog_down", when all have been silent for too long. Reads and
// watches throw "catalog_restored" if the cluster is not the one that answered first, or has gone back in time.
//
// etcd does not check what it reads from its disk. So every value carries a checksum, which callers never see, and no
// single member is believed.
class Etcd {
 public:
  static constexpr const char* kRestored = "catalog_restored";
  static Fault restored();

  // Long answers are decoded on `workers`.
  Etcd(const std::vector<std::string>& addresses, const CredentialFiles& files, Link& link, asio::thread_pool& workers);

  asio::thread_pool& workers() const { return workers_; }

  // Sees every write that had been acknowledged when it began, and the mark of any cold start. Two members agree on
  // the answer.
  Async<Snapshot> read(std::vector<KeyRange> ranges);
  // keys::kBeacon, likewise, but from one member. Empty if there is none.
  Async<KeyValue> beacon();

  // Reads from this member, and has others check its answer. Gives the records with their checksums.
  Async<std::vector<KeyValue>> check_member(std::string address, KeyRange range);
  // Takes it out of the cluster, through another member. Its process ends, and it joins afresh at its next start.
  Async<> remove_member(std::string address, MemberId id);

  // Adds an observer of members that others have contradicted.
  using DamageObserver = std::function<void(const std::string& address, MemberId id)>;
  void on_damaged(DamageObserver observer) { observers_.push_back(std::move(observer)); }
  // For a caller that has found out by itself. Makes every read throw "catalog_restored".
  void note_restored() { restored_ = true; }
  bool was_restored() const { return restored_; }

  // Gives the new revision, or nothing if a key had changed. The request may reach several members, and arbitrarily
  // late, so neither "nothing" nor a Fault means that it did not happen. Hence every Txn must compare a key that it
  // changes and that never returns to an earlier revision, and its caller must recognise its own work when it retries.
  Async<std::optional<Revision>> commit(Txn txn);

  Async<GrantedLease> grant_lease(int64_t seconds);
  // False if the lease has ended.
  Async<bool> renew_lease(LeaseId lease);

  // Reports changes from revision `from` on. Returns if they have been compacted away, if one lacks a right checksum,
  // or if `on_changes` gives false. Throws if the member fails. One that merely stalls goes unnoticed: see
  // restart_watch().
  Async<> watch(KeyRange range, Revision from, std::function<bool(std::vector<KeyValue>)> on_changes);
  bool watches_answering_member() const { return watched_ == order_.front(); }
  // When bytes last came of changes that are too many to come at once.
  Time watch_heard() const { return members_[watched_]->stream_heard(); }
  // When bytes last came of an answer that takes a majority. A leader renews leases without one.
  Time heard() const { return heard_; }
  // Whether so many members fail to say a word by then that the rest could elect no leader. It gives false for members
  // that are too far away to tell.
  Async<bool> is_majority_silent(Time deadline);
  // Makes watch() throw.
  void restart_watch() { members_[watched_]->stop_stream(); }

 private:
  struct Reply {
    size_t member = 0;
    std::string text;
  };
  struct Opinion {
    size_t member = 0;
    Snapshot snapshot;
  };

  Async<Reply> ask(std::string path, std::string request, std::set<size_t> except);
  Async<Opinion> ask_opinion(std::string request, std::set<size_t> except);
  template <class Answer>
  Async<Answer> call(std::string path, std::string request, Answer (*decode)(const std::string&));
  template <class Answer>
  Async<Answer> decoded(std::string text, Answer (*decode)(const std::string&));

  Async<Opinion> read_from_one(std::vector<KeyRange> ranges);
  Async<bool> is_seconded(std::vector<KeyRange> ranges, const Opinion& first);
  Async<> ask_the_log();
  Async<> hear_majority(const Opinion& first);
  Async<> mark_era(const Snapshot& answer, size_t majority);
  void ask_last(size_t member);
  void report_damaged(const Opinion& opinion);
  size_t index_of(const std::string& address) const;
  void note(ClusterId cluster, Revision revision);

  std::vector<std::string> addresses_;
  std::vector<std::unique_ptr<MemberClient>> members_;
  std::vector<size_t> order_;  // In which the members are asked.
  std::vector<DamageObserver> observers_;
  asio::thread_pool& workers_;
  ClusterId cluster_ = 0;
  Revision newest_ = 0;  // That a read or a watch has shown.
  Time read_at_;         // When the latest read that worked began.
  Time heard_;
  int64_t vouched_term_ = 0;
  Duration quickest_answer_ = Duration::max();
  bool restored_ = false;
  size_t watched_ = 0;
};

}  // namespace dlvr
