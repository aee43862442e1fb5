// A revocation takes something away that gateways serve from memory: a dataset, a token, a holder, or a gateway's own
// place. It is recorded together with that change, and its record is removed once it is settled, which means that no
// gateway can act as before:
//  - either every gateway has added its name to the record,
//  - or a majority of the holders has kept the revocation for a whole term of the lease (gateway/access/lease.h).
//  Leases from
//    before have then run out, and whoever renews one has asked the catalog or one of those holders.
// Every gateway works on every revocation, so it does not matter whether the one that made it lives.
#pragma once

#include <functional>
#include <optional>

#include "gateway/cluster/context.h"

namespace dlvr {

class Revocations {
 public:
  using Plan = std::function<std::optional<record::Revocation>(const Directory&, Txn&)>;

  explicit Revocations(Context& context);

  // Catalog::edit, for a plan that gives a revocation whenever it changes something. Then waits as settled() does.
  // `subject` names what is taken away, as in "dataset/nova".
  Async<> withdraw(std::string subject, Plan plan);

  bool is_pending(const std::string& subject) const;
  // Returns once the replica has no revocation of this subject. Throws an unavailable Fault, "unsettled", after a
  // while.
  Async<> settled(std::string subject);

 private:
  Async<> keep_acknowledging();
  Async<> keep_spreading();
  Async<> spread(std::map<std::string, record::Revocation> revocations);
  void acknowledge(const Directory& directory, const std::string& key, record::Revocation revocation, Txn& txn) const;

  Context& context_;
};

}  // namespace dlvr
