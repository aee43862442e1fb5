#pragma once

#include <string>

#include "common/node/config.h"

namespace dlvr {

// Tokens are random and long, so a plain hash is enough, and comparing hashes leaks nothing through its timing.
std::string hash_of_token(const std::string& token);

// Empty if this gateway has no admin token. Throws a Fault if its file has none.
std::string hash_of_admin_token(const NodeConfig& config);

}  // namespace dlvr
