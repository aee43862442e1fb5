#include "gateway/access/token_hash.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>
#include <fstream>

#include "common/base/fault.h"

namespace dlvr {

std::string hash_of_token(const std::string& token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string hash_of_admin_token(const NodeConfig& config) {
  const std::filesystem::path& file = config.gateway.admin_token_file;
  if (file.empty()) return "";
  std::string token;
  if (!(std::ifstream(file) >> token)) {
    throw Fault(FaultKind::bad_input, "bad_config", "gateway.admin_token_file: no token in " + file.string());
  }
  return hash_of_token(token);
}

}  // namespace dlvr
