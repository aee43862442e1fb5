#pragma once

#include <string>

#include "catalog/records/replica.h"
#include "common/node/node.h"
#include "gateway/access/kept_file.h"

namespace dlvr {

// The token in this gateway's file. A cluster has one valid admin token, so of two, one replaces the other: that with
// which a gateway restarts in place of the one that its own disk has noted, or else that which was written later.
class AdminToken {
 public:
  explicit AdminToken(Node& node);

  // At the gateway's start. Records it, and revokes whichever is replaced. If the catalog remembers the gateway's last
  // run, a token that has been written since needs no holder's word (gateway/access/admin_probation.h).
  void plan(const Directory& directory, bool remembers_last_run, Txn& txn) const;
  // Once the catalog has that plan. Until then the next start must still see the change.
  void note_recorded();

 private:
  const std::string gateway_, hash_;
  const int64_t written_;  // In nanoseconds since 1970, as in keys::kAdminWritten.
  KeptFile note_;
  const bool is_changed_;  // Since the last run with this data_dir that the catalog recorded.
};

}  // namespace dlvr
