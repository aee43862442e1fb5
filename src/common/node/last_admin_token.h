// A gateway's note of the admin token that it last started with. See gateway/access/admin_token.h.
#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <string>

#include "common/base/hash.h"
#include "common/node/config.h"

namespace dlvr {

inline std::filesystem::path last_admin_token_file(const NodeConfig& gateway) {
  return gateway.data_dir / "seen-1" / "admin-token" / "admin-token";
}

// The hash is empty for no token.
inline std::string note_of_admin_token(const std::string& hash) {
  return fmt::format("{} {:016x}\n", hash, checksum(std::as_bytes(std::span(hash))));
}

}  // namespace dlvr
