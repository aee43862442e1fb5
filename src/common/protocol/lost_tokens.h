#pragma once

#include "common/base/hash.h"
#include "common/protocol/lost_tokens.pb.h"

namespace dlvr {

// The digest of a set of hashes is the sum of this over them.
inline uint64_t digest_of_lost_token(const std::string& hash) { return checksum(std::as_bytes(std::span(hash))); }

}  // namespace dlvr
