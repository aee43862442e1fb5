// What a revocation writes to the catalog. See gateway/access/revocations.h.
#pragma once

#include <string>

#include "catalog/records/replica.h"

namespace dlvr {

// Each adds the change to `txn`, and gives its revocation. The holder need not have joined.
record::Revocation shut_out_holder(const Directory& directory, const std::string& name, Txn& txn);
record::Revocation remove_token(const std::string& hash, Txn& txn, const std::string& user = {});

// For a gateway that has reached the catalog, and whose admin token is therefore the present one
// (common/node/catalog_terms.h). Revokes every other: a gateway with old keys may still run on its holders' lease.
void record_admin_token(const Directory& directory, const std::string& gateway, const std::string& hash, Txn& txn);

// For a revocation that the catalog may have forgotten. If that only ended a drain, the holder may have been given
// copies since, so it is drained again first. If this gives true, it may have taken the next holder's id, so add no
// other.
bool revoke_holder_again(const Directory& directory, const std::string& name, bool was_drained, Txn& txn);
// Whether that would change nothing.
bool remembers_revocation(const Directory& directory, const std::string& name, bool was_drained);

// Gives it an id, and adds its record. `subject` names what is taken away, as in "dataset/nova".
void put_revocation(const std::string& subject, record::Revocation revocation, Txn& txn);

}  // namespace dlvr
