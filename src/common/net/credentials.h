#pragma once

#include <filesystem>
#include <string>

#include "common/net/identity.h"

namespace dlvr {

// What one party needs for TLS, as PEM text.
struct Credentials {
  std::string authority;    // The certificate of the CA that peers must be signed by. Public.
  std::string certificate;  // Empty for an anonymous client.
  std::string key;          // Likewise. Secret.

  static Credentials anonymous(std::string authority) { return {.authority = std::move(authority)}; }

  Identity identity() const;
};

// When the first certificate in this PEM text expires, in seconds since 1970.
int64_t certificate_expiry(const std::string& pem);

// Whether a certificate that expires then should be renewed now.
bool is_due_for_renewal(int64_t expires_s);

// Where Credentials lie on disk.
struct CredentialFiles {
  // For talking to holders and gateways.
  static CredentialFiles of_cluster(const std::filesystem::path& keys_dir);
  // For talking to etcd, under a CA of its own. Only gateways, catalog members and admins have them.
  static CredentialFiles of_catalog(const std::filesystem::path& keys_dir);

  Credentials load() const;
  void save(const Credentials& credentials) const;

  std::filesystem::path authority, certificate, key;
};

}  // namespace dlvr
