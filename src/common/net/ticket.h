// A ticket lets one named node do one thing at another, which gave the key for it to the gateways. Unlike a grant, it
// takes microseconds to make and to check, so each task can have its own.
#pragma once

#include <array>
#include <string>

#include "common/net/connection.h"

namespace dlvr {

std::string make_ticket(const std::string& key, const std::string& bearer, const Protobuf& terms);

// A ticket holds until the key has been renewed twice.
class TicketChecker {
 public:
  TicketChecker();

  const std::string& key() const { return keys_[0]; }
  void renew_key();

  // Throws a forbidden Fault, "bad_ticket", unless it was made for this bearer with one of the last two keys.
  void open(const std::string& ticket, const std::string& bearer, Protobuf& terms) const;

 private:
  std::array<std::string, 2> keys_;
};

}  // namespace dlvr
