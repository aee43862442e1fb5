#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "gateway/access/catalog_memory.h"
#include "gateway/access/roll_call.h"
#include "gateway/access/run_identity.h"

namespace dlvr {

// This process's record in the catalog. It serves only while it has one, and revocations wait for every session on
// record. So two gateways with one name cannot answer for each other.
//
// The record names its witnesses: the holders that may renew its lease. Others go by that list, whatever they think of
// those holders themselves.
//
// Another's session is taken off the record by a revocation that `ends` it. A gateway that is alive then begins a new
// one, as soon as it reaches the catalog, and serves out its lease meanwhile.
class Session {
 public:
  Session(Context& context, CatalogMemory& memory);

  const std::string& id() const { return id_; }
  // Of the admin token that the catalog's authority was made for.
  const std::string& admin_hash() const { return admin_hash_; }
  // Known once it has begun.
  ClusterId catalog_id() const { return catalog_id_; }

  // Whether it has had a session, and has not been retired since.
  bool has_begun() const { return has_begun_ && !is_retired_; }
  bool is_on_record() const { return is_on_record_ && !is_retired_ && !has_lost_catalog(); }
  // While it is off the record: when it last read the catalog before its session was to be ended, or else zero. That
  // takes a whole term of the lease, and until then revocations wait for it.
  BootTime last_read_on_record() const { return is_retired_ || has_lost_catalog() ? BootTime() : last_read_on_record_; }
  // Whether its catalog has been restored or founded again. Only a restart helps.
  bool has_lost_catalog() const { return context_.catalog.was_replaced(); }

  // Each list that the catalog may have for this session: there are several while a change is in doubt.
  std::vector<Witnesses> possible_witnesses() const;
  // The holders that are neither draining, nor absent beyond the grace period.
  Witnesses present_holders() const;

  // From a holder, ahead of the catalog.
  void learn(const record::Revocation& revocation);

 private:
  Async<> keep();
  Async<> keep_asking_who_lives();
  Witnesses fillable_holders() const;
  void follow_directory();
  void heed(const record::Revocation& revocation);
  void begin_anew();
  bool is_roll_call_due() const;
  bool is_as_wanted() const;
  void plan(const Directory& directory, Txn& txn);
  void plan_start(const Directory& directory, Txn& txn) const;
  void plan_roll_call(const Directory& directory, Txn& txn) const;
  bool is_from_this_place(const record::Session& session) const;

  Context& context_;
  CatalogMemory& memory_;
  const RunIdentity identity_;
  const std::string admin_hash_;
  std::string id_;
  ClusterId catalog_id_ = 0;
  bool has_begun_ = false, is_on_record_ = false, is_retired_ = false;
  std::set<Witnesses> in_doubt_;  // Sent to the catalog, and planned on `doubt_edition_`.
  Revision doubt_edition_ = 0;
  BootTime last_read_on_record_;
  RollCall roll_call_;
};

}  // namespace dlvr
