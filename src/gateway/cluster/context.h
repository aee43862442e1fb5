#pragma once

#include <boost/asio/thread_pool.hpp>

#include "catalog/records/block_writer.h"
#include "catalog/records/catalog.h"
#include "catalog/records/member_watch.h"
#include "catalog/records/room.h"
#include "common/node/node.h"
#include "gateway/cluster/note_sender.h"
#include "gateway/cluster/roster.h"
#include "gateway/placement/census.h"

namespace dlvr {

// What all parts of the DataService work with.
struct Context {
  // Frames can wait for `prompt_workers`, so long jobs go to `workers`.
  Context(Node& node, asio::thread_pool& prompt_workers, asio::thread_pool& workers);

  // Catches up with the catalog before it throws a not_found Fault.
  Async<DatasetPtr> find_dataset(std::string name);
  // The same, and the dataset must have this timestep.
  Async<DatasetPtr> find_dataset(std::string name, uint32_t timestep);
  // The same, from the replica as it is. Every call finds its datasets through this, which refuses a name in doubt,
  // and denies a hidden one.
  DatasetPtr known_dataset(const std::string& name, uint32_t timestep) const;
  // Whether it may have been deleted, and its name given to another.
  bool is_in_doubt(const DatasetEntry& dataset) const;
  // A gateway that starts after a cold start has nothing but the holders to tell it that the catalog has gone back.
  // So it serves only once a recovery has heard them, or they have had a few seconds.
  bool is_hearing_deletions() const;
  void begin_hearing_deletions();  // Those seconds begin anew, unless it has heard them.
  void note_deletions_heard() { hears_deletions_until_ = Time::min(); }
  // These throw "not_recovered". The second is for a call on a loaded dataset's first ready timestep, or on all of
  // them.
  void require_known_names() const;
  void require_ready_known(const DatasetEntry& dataset, bool needs_all) const;
  // What to answer in place of `absence`, which says that the replica lacks a dataset, or something of this one.
  Fault denial(const Fault& absence, const DatasetPtr& dataset = nullptr) const;
  // Before an answer that must lack nothing. Catches up, or throws a Fault like from_memory()'s.
  Async<> require_current();
  // Loads the timestep first, if need be.
  Async<BlockTable> block_table(DatasetPtr dataset, uint32_t timestep);
  // Its tree. If a refined timestep has none yet, throws a Fault of this kind.
  Async<BlockTree> tree(DatasetPtr dataset, uint32_t timestep, FaultKind if_absent = FaultKind::conflict);

  // Whether this gateway directs repair, as far as it knows. None does while a recovery awaits the holders.
  bool directs() const;

  Duration repair_grace() const { return from_seconds(node.config().policy.repair_grace_s); }
  GracePeriods grace_periods() const { return {repair_grace(), from_seconds(node.config().policy.part_time_grace_s)}; }

  // Lets its bearer do this on any holder, for at least kGrantLifetime, or until the token `writer` is revoked.
  std::string grant(const TimestepKey& timestep, wire::StorageGrant::Right right, std::optional<uint64_t> writer = {});
  static constexpr Duration kGrantLifetime = std::chrono::hours(1);

  Node& node;
  asio::thread_pool& workers;
  Etcd etcd;
  Catalog catalog;
  MemberWatch members;
  CatalogRoom room;
  const int64_t certificate_expiry;  // Of the files as they were at the start.
  BlockWriter writer;
  Roster roster;
  NoteSender notes;
  // Its disk was empty, and it has seen no sound catalog since. So nothing here would show that one has gone back.
  bool is_blank = false;
  // Before a change is confirmed. Returns once this gateway's disk has the present holders, revocations and deletions.
  std::function<Async<>()> await_memory;
  std::function<double()> link_bytes_per_s;  // What this gateway can take in, as measured.
  bool has_reminded_catalog = false;         // Until then a restored catalog may lack drains that this gateway saw.
  size_t batches_being_saved = 0;            // Of uploads through this gateway.

 private:
  // Signing takes a millisecond of the loop, so grants are used again for a while.
  std::map<std::tuple<TimestepKey, int, std::optional<uint64_t>>, std::string> grants_;
  Time grants_expire_;
  Time hears_deletions_until_ = Time::max();
};

// What a gateway that could not ask the catalog says in place of a denial. Clients then try another.
Fault from_memory(const Fault& absence);

int64_t unix_ms(Time time);

// Throws a not_found Fault.
void require_block(const BlockTree& tree, BlockId block);

// How long to allow for moving so many bytes over the slowest link that a holder may have, shared with frames.
Duration transfer_time(uint64_t bytes);

}  // namespace dlvr
