#include "common/net/credentials.h"

#include <ctime>

#include "common/base/text_file.h"
#include "common/net/openssl.h"

namespace dlvr {

Identity Credentials::identity() const {
  return certificate.empty() ? Identity() : openssl::identity_of(*openssl::parse_certificate(certificate));
}

int64_t certificate_expiry(const std::string& pem) { return openssl::expiry_of(*openssl::parse_certificate(pem)); }

bool is_due_for_renewal(int64_t expires_s) {
  constexpr int64_t kNoticeS = int64_t{90} * 24 * 3600;
  return expires_s - std::time(nullptr) < kNoticeS;
}

CredentialFiles CredentialFiles::of_cluster(const std::filesystem::path& keys_dir) {
  return {keys_dir / "cluster-ca.pem", keys_dir / "cluster.pem", keys_dir / "cluster.key"};
}

CredentialFiles CredentialFiles::of_catalog(const std::filesystem::path& keys_dir) {
  return {keys_dir / "catalog-ca.pem", keys_dir / "catalog.pem", keys_dir / "catalog.key"};
}

Credentials CredentialFiles::load() const { return {read_text(authority), read_text(certificate), read_text(key)}; }

void CredentialFiles::save(const Credentials& credentials) const {
  write_private_text(certificate, credentials.certificate);
  write_private_text(key, credentials.key);
  write_private_text(authority, credentials.authority);  // Last, since it tells whose keys these are.
}

}  // namespace dlvr
