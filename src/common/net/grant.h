// A grant is a gateway's signed, expiring permission: opaque bytes around a protobuf payload. Whoever has the bytes
// can use them, so the payload should say exactly what is allowed, and where.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "common/net/endpoint.h"

namespace dlvr {

// `gateway` must be a gateway's credentials. Costs about 1 ms, so make one grant cover a batch.
std::string sign_grant(const Credentials& gateway, const Protobuf& payload, Duration lifetime);

// Remembers the grants that it has checked lately, so that showing one again costs no signature check.
class GrantChecker {
 public:
  // A permission ends with its lifetime or its signer's certificate. The proof of something final, such as a deletion,
  // outlasts both.
  enum class Of { permissions, proofs };

  explicit GrantChecker(const Endpoint& endpoint, Of kind = Of::permissions)
      : endpoint_(endpoint), heeds_dates_(kind == Of::permissions) {}

  // Throws a forbidden Fault ("bad_grant", "expired_grant") unless a gateway of this cluster signed a payload of this
  // type.
  template <class Payload>
  Payload open(const std::string& grant) {
    Payload payload;
    open_into(grant, payload);
    return payload;
  }

 private:
  void open_into(const std::string& grant, Protobuf& payload);

  const Endpoint& endpoint_;
  const bool heeds_dates_;
  std::map<std::string, std::string> signers_;  // By grant.
};

}  // namespace dlvr
