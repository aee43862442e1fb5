#pragma once

#include <boost/container/flat_set.hpp>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "catalog/records/replica.h"
#include "common/base/time.h"

namespace dlvr {

using Witnesses = boost::container::flat_set<HolderId>;  // Whole ones are made at each change of the catalog.

Witnesses witnesses_of(const record::Session& session);

// A gateway needs half of its witnesses to renew its lease, and others need a majority of them to settle a revocation
// without it. Any two such sets share a holder.
bool is_half_of(const Witnesses& witnesses, const std::set<HolderId>& holders);
bool is_majority_of(const Witnesses& witnesses, const std::set<HolderId>& holders);

// A gateway that is gone keeps its witnesses, and its session can be ended only while most of those are there. So once
// the holders have changed, each session is looked at, and ended if it has not followed. This says when.
//
// A list that only lacks holders does no harm while its gateway lives, until blocks move to those. So long, each sign
// of life puts that one's turn off.
class RollCall {
 public:
  // By then a gateway that is well has followed.
  static constexpr Duration kDelay = std::chrono::seconds(10);

  // Call it often. The first call counts as a change.
  void follow(const Directory& directory, const Witnesses& present, Time now);

  // The witnesses of the sessions that a sign of life would help.
  Witnesses holders_to_ask() const;
  // Blocks may soon move to those that are `fillable`.
  void note_alive(const std::string& session, const Witnesses& fillable, Time now);

  bool is_due(Time now) const;
  bool is_due(const std::string& session, Time now) const;
  // Those that were due then have been looked at.
  void note_held(Time began);

 private:
  struct Awaited {
    Witnesses listed;
    Time due;  // Further changes do not put it off, unless it has followed those before.
  };

  bool only_lacks_holders(const Witnesses& listed) const;

  std::optional<Witnesses> present_;
  std::map<std::string, Awaited> awaited_;  // By session.
};

}  // namespace dlvr
