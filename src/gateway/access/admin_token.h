#pragma once

#include <string>

#include "catalog/records/replica.h"
#include "common/node/config.h"

namespace dlvr {

// The token in this gateway's file. A cluster has one valid admin token, so of two, one replaces the other: that with
// which a gateway restarts in place of its last, or else that whose file was written later.
class AdminToken {
 public:
  explicit AdminToken(const NodeConfig& config);

  // At the gateway's start. Records it, and revokes whichever is replaced.
  void plan(const Directory& directory, Txn& txn) const;

 private:
  const std::string gateway_, hash_;
  const int64_t written_;  // In nanoseconds since 1970, as in keys::kAdminWritten.
};

}  // namespace dlvr
