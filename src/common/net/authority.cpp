#include "common/net/authority.h"

#include <boost/asio/ip/address.hpp>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>

#include "common/net/openssl.h"

namespace dlvr {
namespace {

using namespace openssl;

constexpr long kDayS = 24L * 3600;
constexpr long kAuthorityValidS = 3650 * kDayS;
constexpr long kIssuedValidS = 823 * kDayS;  // Apple's systems refuse more than 825 days, counted from yesterday.
// A certificate with no host counts as a server of its own name. No name server can answer for this one.
constexpr const char* kNoHost = "DNS:no-host.invalid";

Key make_key() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  require(key != nullptr, "making a key");
  return key;
}

Certificate begin_certificate(const Identity& identity, EVP_PKEY& key, long valid_s) {
  Certificate certificate(X509_new());
  const Owned<BIGNUM, BN_free> serial(BN_new());
  require(BN_rand(serial.get(), 127, BN_RAND_TOP_ANY, BN_RAND_BOTTOM_ANY) == 1, "drawing a serial number");
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate.get()));
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kDayS);  // Machines' clocks differ.
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), valid_s);
  X509_set_pubkey(certificate.get(), &key);
  set_identity(*certificate, identity);
  return certificate;
}

void add_extension(X509& certificate, X509& issuer, int kind, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
  require(extension && X509_add_ext(&certificate, extension.get(), -1) == 1, "extending a certificate");
}

std::string sign(X509& certificate, X509& issuer, EVP_PKEY& issuer_key) {
  X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer));
  add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
  require(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0, "signing a certificate");
  return to_pem(certificate);
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    boost::system::error_code not_an_ip;
    boost::asio::ip::make_address(host, not_an_ip);
    names += (names.empty() ? "" : ",") + std::string(not_an_ip ? "DNS:" : "IP:") + host;
  }
  return names;
}

}  // namespace

Authority Authority::create(const std::string& name, const std::string& comment) {
  const Key key = make_key();
  const Certificate own = begin_certificate({.name = name}, *key, kAuthorityValidS);
  add_extension(*own, *own, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*own, *own, NID_key_usage, "critical,keyCertSign");
  if (!comment.empty()) add_extension(*own, *own, NID_netscape_comment, comment);
  return {sign(*own, *own, *key), to_pem(*key)};
}

Credentials Authority::issue(const Identity& identity, const std::vector<std::string>& hosts) const {
  const Certificate issuer = parse_certificate(certificate);
  const Key new_key = make_key();
  const long valid_s = std::min(kIssuedValidS, expiry_of(*issuer) - std::time(nullptr));
  const Certificate issued = begin_certificate(identity, *new_key, valid_s);
  add_extension(*issued, *issuer, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(*issued, *issuer, NID_key_usage, "critical,digitalSignature");
  add_extension(*issued, *issuer, NID_ext_key_usage, "serverAuth,clientAuth");
  add_extension(*issued, *issuer, NID_subject_alt_name, hosts.empty() ? kNoHost : alternative_names(hosts));
  return {certificate, sign(*issued, *issuer, *parse_key(key)), to_pem(*new_key)};
}

std::string comment_in(const std::string& pem) {
  const Owned<ASN1_STRING, ASN1_STRING_free> comment(static_cast<ASN1_STRING*>(
      X509_get_ext_d2i(parse_certificate(pem).get(), NID_netscape_comment, nullptr, nullptr)));
  return comment ? std::string(comment->data, comment->data + comment->length) : "";
}

}  // namespace dlvr
