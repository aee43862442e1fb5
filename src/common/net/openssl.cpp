#include "common/net/openssl.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>
#include <ctime>

#include "common/base/fault.h"

namespace dlvr::openssl {
namespace {

using Bio = Owned<BIO, BIO_free>;

Bio reader(const std::string& text) { return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))); }

template <class Write>
std::string written_by(Write write) {
  const Bio bio(BIO_new(BIO_s_mem()));
  require(write(bio.get()) == 1, "writing PEM");
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &text);
  return {text, size};
}

// Without it, OpenSSL would ask on the terminal whenever PEM text claims to be encrypted.
int no_password(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*user*/) { return -1; }

std::string subject_field(const X509& certificate, int field) {
  std::array<char, 256> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field, text.data(), text.size());
  return text.data();
}

void add_subject_field(X509& certificate, int field, std::string_view text) {
  if (text.empty()) return;
  require(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(text.data()), text.size(), -1, 0) == 1,
          "naming a certificate");
}

}  // namespace

void require(bool succeeded, const char* doing) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  throw Fault(FaultKind::bad_input, "bad_keys",
              fmt::format("{} failed: {}", doing, reason ? reason : "no reason given"));
}

Certificate parse_certificate(const std::string& pem) {
  Certificate certificate(PEM_read_bio_X509(reader(pem).get(), nullptr, no_password, nullptr));
  require(certificate != nullptr, "reading a certificate");
  return certificate;
}

Key parse_key(const std::string& pem) {
  Key key(PEM_read_bio_PrivateKey(reader(pem).get(), nullptr, no_password, nullptr));
  require(key != nullptr, "reading a key");
  return key;
}

std::string to_pem(const X509& certificate) {
  return written_by([&](BIO* bio) { return PEM_write_bio_X509(bio, &certificate); });
}

std::string to_pem(const EVP_PKEY& key) {
  return written_by(
      [&](BIO* bio) { return PEM_write_bio_PrivateKey(bio, &key, nullptr, nullptr, 0, nullptr, nullptr); });
}

int64_t expiry_of(const X509& certificate) {
  std::tm time{};
  require(ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time) == 1, "reading a certificate's dates");
  return timegm(&time);
}

Identity identity_of(const X509& certificate) {
  return {subject_field(certificate, NID_commonName),
          parse_role(subject_field(certificate, NID_organizationalUnitName)),
          subject_field(certificate, NID_organizationName), expiry_of(certificate)};
}

void set_identity(X509& certificate, const Identity& identity) {
  add_subject_field(certificate, NID_organizationName, identity.group);
  add_subject_field(certificate, NID_organizationalUnitName, to_string(identity.role));
  add_subject_field(certificate, NID_commonName, identity.name);
}

}  // namespace dlvr::openssl
