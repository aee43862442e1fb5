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
  explicit GrantChecker(const Endpoint& endpoint) : endpoint_(endpoint) {}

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
  std::map<std::string, std::string> signers_;  // By grant.
};

}  // namespace dlvr
