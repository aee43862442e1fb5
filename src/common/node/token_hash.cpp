#include "common/node/token_hash.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>
#include <sstream>

#include "common/base/fault.h"
#include "common/base/text_file.h"

namespace dlvr {

std::string hash_of_token(const std::string& token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string hash_of_token_in(const std::filesystem::path& file) {
  std::string token, more;
  std::istringstream(read_text(file)) >> token >> more;
  if (token.empty()) throw Fault(FaultKind::bad_input, "bad_config", "there is no token in " + file.string());
  if (!more.empty())
    throw Fault(FaultKind::bad_input, "bad_config",
                "the token in " + file.string() + " must be one word, with no spaces");
  return hash_of_token(token);
}

}  // namespace dlvr
