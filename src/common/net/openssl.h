// OpenSSL's objects, owned and converted.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>

#include "common/net/identity.h"

namespace dlvr::openssl {

template <class T, auto free_object>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(free_object), free_object>>;
using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;

// Throws a Fault with OpenSSL's last error, unless `succeeded`.
void require(bool succeeded, const char* doing);

Certificate parse_certificate(const std::string& pem);
Key parse_key(const std::string& pem);
std::string to_pem(const X509& certificate);
std::string to_pem(const EVP_PKEY& key);

// In seconds since 1970.
int64_t expiry_of(const X509& certificate);

// An Identity lives in a certificate's subject: CN is the name, OU the role and O the group.
Identity identity_of(const X509& certificate);
void set_identity(X509& certificate, const Identity& identity);

}  // namespace dlvr::openssl
