#include "common/net/grant.h"

#include <openssl/err.h>

#include "common/base/fault.h"
#include "common/net/openssl.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace openssl;
using Digest = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

// Keeps a grant's signature from standing for anything else that the same key signs.
constexpr std::string_view kSignedPrefix = "dlvr grant 1\n";
constexpr size_t kRememberedGrants = 64;

const unsigned char* raw(const std::string& text) { return reinterpret_cast<const unsigned char*>(text.data()); }

void require_grant(bool holds, const char* otherwise) {
  if (holds) return;
  ERR_clear_error();
  throw Fault(FaultKind::forbidden, "bad_grant", otherwise);
}

std::string sign(const std::string& terms, EVP_PKEY& key) {
  const std::string text = std::string(kSignedPrefix) + terms;
  const Digest digest(EVP_MD_CTX_new());
  size_t size = EVP_PKEY_get_size(&key);
  std::string signature(size, '\0');
  require(EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, &key) == 1 &&
              EVP_DigestSign(digest.get(), reinterpret_cast<unsigned char*>(signature.data()), &size, raw(text),
                             text.size()) == 1,
          "signing a grant");
  signature.resize(size);
  return signature;
}

bool is_signed_by(const wire::SignedGrant& grant, const X509& signer) {
  const std::string text = std::string(kSignedPrefix) + grant.terms();
  const Digest digest(EVP_MD_CTX_new());
  return EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr, X509_get0_pubkey(&signer)) == 1 &&
         EVP_DigestVerify(digest.get(), raw(grant.signature()), grant.signature().size(), raw(text), text.size()) == 1;
}

bool is_issued_by(X509& certificate, X509& authority, bool heeds_dates) {
  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  return X509_STORE_add_cert(trusted.get(), &authority) == 1 &&
         X509_STORE_set_flags(trusted.get(), heeds_dates ? 0 : X509_V_FLAG_NO_CHECK_TIME) == 1 &&
         X509_STORE_CTX_init(check.get(), trusted.get(), &certificate, nullptr) == 1 &&
         X509_verify_cert(check.get()) == 1;
}

// Gives the name of the gateway that signed it.
std::string check_signature(const wire::SignedGrant& grant, const std::string& authority, bool heeds_dates) {
  Certificate signer;
  try {
    signer = parse_certificate(grant.certificate());
  } catch (const Fault& fault) {
    require_grant(false, fault.what());
  }
  require_grant(is_issued_by(*signer, *parse_certificate(authority), heeds_dates), "the grant is from another cluster");
  Identity identity = identity_of(*signer);
  require_grant(identity.role == Role::gateway, "only gateways give grants");
  require_grant(is_signed_by(grant, *signer), "the grant's signature is wrong");
  return std::move(identity.name);
}

}  // namespace

std::string sign_grant(const Credentials& gateway, const Protobuf& payload, Duration lifetime) {
  wire::GrantTerms terms;
  terms.set_payload_type(payload.GetTypeName());
  terms.set_payload(payload.SerializeAsString());
  terms.set_expires_unix_s(grant_clock_s() + std::chrono::floor<std::chrono::seconds>(lifetime).count());
  wire::SignedGrant grant;
  grant.set_terms(terms.SerializeAsString());
  grant.set_certificate(gateway.certificate);
  grant.set_signature(sign(grant.terms(), *parse_key(gateway.key)));
  return grant.SerializeAsString();
}

void GrantChecker::open_into(const std::string& grant, Protobuf& payload) {
  wire::SignedGrant parsed;
  require_grant(parsed.ParseFromString(grant), "the grant is malformed");
  auto signer = signers_.find(grant);
  if (signer == signers_.end()) {
    if (signers_.size() == kRememberedGrants) signers_.clear();
    signer = signers_.emplace(grant, check_signature(parsed, endpoint_.credentials().authority, heeds_dates_)).first;
  }
  require_grant(!endpoint_.is_revoked(signer->second), "the grant's gateway is revoked");
  wire::GrantTerms terms;
  require_grant(terms.ParseFromString(parsed.terms()) && terms.payload_type() == payload.GetTypeName() &&
                    payload.ParseFromString(terms.payload()),
                "the grant is for something else");
  if (heeds_dates_ && endpoint_.grant_clocks().has_passed(signer->second, terms.expires_unix_s())) {
    throw Fault(FaultKind::forbidden, "expired_grant", "the grant has expired");
  }
}

}  // namespace dlvr
