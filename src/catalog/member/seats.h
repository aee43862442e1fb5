// etcd's own list of its members. See journal/bugs/dead-member-keeps-its-vote.md.
//
// There are never more seats than a config has members, or each would raise the quorum for good. A config may be out of
// date, so a seat that it lacks is no proof of anything: a seat goes only to make room, and only if it is silent.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "common/node/config.h"

namespace dlvr {

struct Seat {
  std::string id, name, peer_url;  // It has no name until its member has run in this catalog.
  bool learner = false;

  std::string peer_address() const { return peer_url.substr(peer_url.rfind('/') + 1); }
};

// Every call throws an unavailable Fault if the member that is asked fails.
class Seats {
 public:
  Seats(const NodeConfig& config, std::string client_address) : config_(config), address_(std::move(client_address)) {}

  void ask_another_member();
  nlohmann::json call(const std::string& verb, nlohmann::json request = nlohmann::json::object()) const;
  std::vector<Seat> list() const;

  // Whether this member's config has nobody at its address.
  bool is_unlisted(const Seat& seat) const;

  // Removes unlisted seats that are silent, until at most so many are left. Gives whether that was enough.
  bool reduce_to(size_t most) const;

 private:
  const NodeConfig& config_;
  std::string address_;
  size_t failures_ = 0;
};

}  // namespace dlvr
