// A revocation takes something away that gateways serve from memory: a dataset, a token, a holder, or a gateway's own
// place. It is recorded together with that change, and its record is removed once it is settled, which means that no
// gateway can act as before. For each session on record (gateway/access/session.h):
//  - either it has added its id to the record,
//  - or a majority of its witnesses has kept the revocation for a whole term of the lease (gateway/access/lease.h).
//    Leases from before have then run out, and whoever renews one has asked the catalog or one of those holders.
// Every gateway works on every revocation, so it does not matter whether the one that made it lives.
#pragma once

#include <functional>
#include <optional>

#include "gateway/access/session.h"

namespace dlvr {

class Revocations {
 public:
  using Plan = std::function<std::optional<record::Revocation>(const Directory&, Txn&)>;

  Revocations(Context& context, const Session& session);

  // Catalog::edit, for a plan that gives a revocation whenever it changes something. Then waits as settled() does.
  // `subject` names what is taken away, as in "dataset/nova".
  Async<> withdraw(std::string subject, Plan plan);

  bool is_pending(const std::string& subject) const;
  // Returns once the replica has no revocation of this subject. Throws an unavailable Fault, "unsettled", after a
  // while.
  Async<> settled(std::string subject);

  const Session& session() const { return session_; }

 private:
  struct Pending {
    wire::SignedRevocation post;
    Time since = Clock::now();
    bool has_been_kept = false;  // For long enough, by enough witnesses.
  };

  Async<> keep_settling();
  void plan_settling(const Directory& directory, Txn& txn) const;
  Async<> keep_spreading();
  void spread();
  std::vector<Witnesses> witnesses_for(const record::Revocation& revocation) const;
  wire::SignedRevocation sign(record::Revocation revocation) const;
  void greet(HolderId holder);

  Context& context_;
  const Session& session_;
  std::map<std::string, Pending> pending_;  // By key. Those that are being spread.
  std::optional<wire::SignedRevocation> greeting_;
};

}  // namespace dlvr
