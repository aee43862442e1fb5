#include "common/node/catalog_terms.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "common/base/fault.h"
#include "common/base/text_file.h"
#include "common/net/authority.h"
#include "common/node/token_hash.h"

namespace dlvr {

std::string catalog_member_name(size_t number) { return fmt::format("cat{}", number); }

std::string catalog_terms(const std::filesystem::path& admin_token_file, const NodeConfig& shared) {
  const std::string nodes = fmt::format("{};{}", fmt::join(shared.catalog.peers, ","), fmt::join(shared.revoked, ","));
  return hash_of_token_in(admin_token_file) + " " + hash_of_token(nodes);
}

std::string admin_token_hash(const NodeConfig& gateway) {
  const std::string terms = comment_in(read_text(CredentialFiles::of_catalog(gateway.keys_dir).authority));
  if (terms.empty()) {
    throw Fault(FaultKind::bad_input, "bad_keys",
                "these keys are of release 0.3.0 or earlier. Run `dlvr keys renew`, and install on every machine. On "
                "one machine, run `dlvr down` and `dlvr up`");
  }
  std::string hash = terms.substr(0, terms.find(' '));
  const std::filesystem::path& file = gateway.gateway.admin_token_file;
  if (!file.empty() && hash_of_token_in(file) != hash) {
    throw Fault(FaultKind::bad_input, "bad_keys",
                file.string() +
                    " is not the admin token that these keys were issued with. To replace that, write the new one to "
                    "the site's admin-token, run `dlvr keys renew`, and install on every catalog member and gateway. "
                    "On one machine, run `dlvr down` and `dlvr up`");
  }
  return hash;
}

}  // namespace dlvr
