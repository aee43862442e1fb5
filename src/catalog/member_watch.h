#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/member_client.h"

namespace dlvr {

// Asks each of the catalog's members how it is, for operators. No decision depends on it.
class MemberWatch {
 public:
  MemberWatch(asio::io_context& loop, const std::vector<std::string>& addresses, const CredentialFiles& files,
              Link& link);

  // By address: "up" for a voter that has a leader, "joining" for any other that answers, or "down".
  const std::map<std::string, std::string>& states() const { return states_; }
  size_t count_up() const;

 private:
  Async<> keep_asking(std::string address, std::unique_ptr<MemberClient> member);

  std::map<std::string, std::string> states_;
};

}  // namespace dlvr
