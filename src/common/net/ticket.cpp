#include "common/net/ticket.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/net/openssl.h"

namespace dlvr {
namespace {

constexpr size_t kCodeBytes = 32;

std::string code_of(const std::string& key, const std::string& bearer, std::string_view terms) {
  const std::string text = std::to_string(bearer.size()) + ':' + bearer + std::string(terms);
  std::string code(kCodeBytes, '\0');
  openssl::require(
      HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), reinterpret_cast<const unsigned char*>(text.data()),
           text.size(), reinterpret_cast<unsigned char*>(code.data()), nullptr) != nullptr,
      "signing a ticket");
  return code;
}

}  // namespace

std::string make_ticket(const std::string& key, const std::string& bearer, const Protobuf& terms) {
  const std::string bytes = terms.SerializeAsString();
  return code_of(key, bearer, bytes) + bytes;
}

TicketChecker::TicketChecker() : keys_{random_secret(), random_secret()} {}

void TicketChecker::renew_key() { keys_ = {random_secret(), keys_[0]}; }

void TicketChecker::open(const std::string& ticket, const std::string& bearer, Protobuf& terms) const {
  const auto is_made_with = [&](const std::string& key) {
    const std::string code = code_of(key, bearer, std::string_view(ticket).substr(kCodeBytes));
    return CRYPTO_memcmp(code.data(), ticket.data(), kCodeBytes) == 0;
  };
  if (ticket.size() < kCodeBytes || std::ranges::none_of(keys_, is_made_with) ||
      !terms.ParseFromString(ticket.substr(kCodeBytes))) {
    throw Fault(FaultKind::forbidden, "bad_ticket", "the ticket is for another node, or has expired");
  }
}

}  // namespace dlvr
